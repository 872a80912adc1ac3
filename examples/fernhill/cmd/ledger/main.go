// Ledger is one member of Fernhill's hashicorp/raft group.
package main

import (
	"context"
	"flag"
	"strings"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/ledger"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/mesh"
)

func main() {
	data := flag.String("data", "data", "this member's data `folder`")
	peer := flag.String("peer", "", "the `host:port` at which the other members reach it")
	cluster := flag.String("cluster", "", "every member's --peer, with commas")
	member.Main(catalog.Ledger, func(ctx context.Context, m *member.Member) error {
		etcd, err := m.Etcd()
		if err != nil {
			return err
		}
		l, err := ledger.Open(*data, *peer, strings.Split(*cluster, ","), m.Record)
		if err != nil {
			return err
		}
		server := mesh.NewServer(m)
		mesh.Handle(server, "Append", l.Append)
		mesh.Handle(server, "List", l.List)
		return server.Serve(ctx, etcd)
	})
}
