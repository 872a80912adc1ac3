package mesh

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/record"
)

const (
	membersPrefix = "/members/" // + group/name: the member's address
	loadPrefix    = "/load/"    // + group/name: its calls a second
	retryPeriod   = 200 * time.Millisecond
)

// register keeps the member listed, under a lease, until ctx ends.
func register(ctx context.Context, etcd *clientv3.Client, m *member.Member) {
	for {
		if lease, err := etcd.Grant(ctx, int64(m.Lease.Seconds())); err == nil {
			holdLease(ctx, etcd, m, lease.ID)
		}
		if !member.Sleep(ctx, retryPeriod) {
			return
		}
	}
}

// holdLease returns when the lease is lost or given up.
func holdLease(ctx context.Context, etcd *clientv3.Client, m *member.Member, lease clientv3.LeaseID) {
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retryPeriod)
		defer cancel()
		_, _ = etcd.Revoke(ctx, lease) // otherwise it expires
	}()
	renewals, err := etcd.KeepAlive(ctx, lease)
	if err != nil {
		return
	}
	key := m.Group + "/" + m.Name
	if _, err := etcd.Put(ctx, membersPrefix+key, m.Address, clientv3.WithLease(lease)); err != nil {
		return
	}
	calls, since := m.Record.Calls(), time.Now()
	for range renewals {
		if elapsed := time.Since(since); elapsed > 2*m.Lease {
			rate := int(float64(m.Record.Calls()-calls) / elapsed.Seconds())
			calls, since = m.Record.Calls(), time.Now()
			// A report that fails is replaced by the next one.
			_, _ = etcd.Put(ctx, loadPrefix+key, strconv.Itoa(rate), clientv3.WithLease(lease))
		}
	}
	if ctx.Err() == nil {
		m.Record.Incident(record.LeaseExpired, "lost its etcd lease of %v", m.Lease)
	}
}

// Loads returns, for each group, the calls a second that each member last reported.
func Loads(ctx context.Context, etcd *clientv3.Client) (map[string][]int, error) {
	reports, err := etcd.Get(ctx, loadPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	loads := map[string][]int{}
	for _, report := range reports.Kvs {
		rate, err := strconv.Atoi(string(report.Value))
		if err != nil {
			return nil, err
		}
		group := path.Base(path.Dir(string(report.Key)))
		loads[group] = append(loads[group], rate)
	}
	return loads, nil
}

// FirstMember returns the address of one member of a group.
func FirstMember(ctx context.Context, etcd *clientv3.Client, group string) (string, error) {
	listing, err := etcd.Get(ctx, membersPrefix+group+"/", clientv3.WithFirstKey()...)
	if err != nil {
		return "", err
	}
	if len(listing.Kvs) == 0 {
		return "", fmt.Errorf("%s has no members", group)
	}
	return string(listing.Kvs[0].Value), nil
}

// watchGroup calls changed with a group's addresses, by key, whenever they change.
func watchGroup(ctx context.Context, etcd *clientv3.Client, group string, changed func(map[string]string)) {
	prefix := membersPrefix + group + "/"
	for live := true; live; live = member.Sleep(ctx, retryPeriod) {
		listing, err := etcd.Get(ctx, prefix, clientv3.WithPrefix())
		if err != nil {
			continue
		}
		addresses := map[string]string{}
		for _, entry := range listing.Kvs {
			addresses[string(entry.Key)] = string(entry.Value)
		}
		changed(addresses)
		for batch := range etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(listing.Header.Revision+1)) {
			for _, event := range batch.Events {
				if event.Type == clientv3.EventTypeDelete {
					delete(addresses, string(event.Kv.Key))
				} else {
					addresses[string(event.Kv.Key)] = string(event.Kv.Value)
				}
			}
			changed(addresses)
		}
	}
}
