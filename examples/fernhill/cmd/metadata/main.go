// Metadata is one member of Fernhill's etcd cluster.
package main

import (
	"context"
	"flag"
	"fmt"
	"net/url"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/record"
)

const (
	heartbeatMs = 10
	electionMs  = 100
)

var (
	data    = flag.String("data", "data", "this member's data `folder`")
	peer    = flag.String("peer", "", "the `host:port` at which the other members reach it")
	cluster = flag.String("cluster", "", "every member as name=http://host:port, with commas")
)

func main() { member.Main(catalog.Metadata, run) }

func run(ctx context.Context, m *member.Member) error {
	config := embed.NewConfig()
	config.Name, config.Dir, config.InitialCluster = m.Name, *data, *cluster
	config.TickMs, config.ElectionMs = heartbeatMs, electionMs
	config.AdvertiseClientUrls, config.ListenClientUrls = urls(m.Address), urls(member.Bind(m.Address))
	config.AdvertisePeerUrls, config.ListenPeerUrls = urls(*peer), urls(member.Bind(*peer))
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, "5m"
	config.LogOutputs = []string{*data + ".log"}
	if err := os.MkdirAll(*data, 0o755); err != nil {
		return err
	}
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	// The process ends without closing etcd, whose shutdown waits for peers
	// that are stopping too. Its log makes that safe.
	term, leader := etcd.Server.Term(), etcd.Server.Leader()
	for member.Sleep(ctx, 2*heartbeatMs*time.Millisecond) {
		select {
		case err := <-etcd.Err():
			return fmt.Errorf("etcd failed: %w", err)
		default:
		}
		if t, l := etcd.Server.Term(), etcd.Server.Leader(); t != term || l != leader {
			m.Record.Incident(record.Election, "etcd went from term %d under %v to term %d under %v", term, leader, t, l)
			term, leader = t, l
			if leader == etcd.Server.MemberID() {
				m.Record.Add(record.Entry{Phase: record.Leading})
			}
		}
	}
	time.Sleep(member.Drain)
	return nil
}

func urls(address string) []url.URL { return []url.URL{{Scheme: "http", Host: address}} }
