package load

import (
	"context"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/message"
	"lull.example/fernhill/internal/record"
	"lull.example/fernhill/internal/shipping"
)

const auditPeriod = 500 * time.Millisecond

// An auditor records the writes that were acknowledged, and what the stores say
// when asked for them. It leaves the comparison to the checker.
type auditor struct {
	*Generator
	etcd *clientv3.Client

	mu    sync.Mutex
	fresh map[string][]uint64 // by store; not recorded yet
}

func newAuditor(g *Generator, etcd *clientv3.Client) *auditor {
	return &auditor{Generator: g, etcd: etcd, fresh: map[string][]uint64{}}
}

func (a *auditor) acknowledged(store string, order uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.fresh[store] = append(a.fresh[store], order)
}

// run reads each batch of writes back soon after it is acknowledged. It also
// rereads older batches at random, to find writes that are lost later.
func (a *auditor) run(ctx context.Context) {
	random := a.newStream().random
	history := map[string][]message.Span{}
	for member.Sleep(ctx, auditPeriod) {
		a.mu.Lock()
		fresh := a.fresh
		a.fresh = map[string][]uint64{}
		a.mu.Unlock()
		for store, orders := range fresh {
			a.member.Record.Add(record.Entry{Acked: &record.Writes{Store: store, Numbers: orders}})
			span := message.Span{Customer: a.customer, From: slices.Min(orders), To: slices.Max(orders)}
			a.audit(ctx, store, span)
			if older := history[store]; len(older) > 0 {
				a.audit(ctx, store, older[random.IntN(len(older))])
			}
			history[store] = append(history[store], span)
		}
	}
}

func (a *auditor) audit(ctx context.Context, store string, span message.Span) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	found, err := a.list(ctx, store, span)
	if err != nil {
		a.failed("audit of "+store, err)
		return
	}
	audit := &record.Audit{Writes: record.Writes{Store: store, Numbers: found}, From: span.From, To: span.To}
	a.member.Record.Add(record.Entry{Audit: audit})
}

func (a *auditor) list(ctx context.Context, store string, span message.Span) ([]uint64, error) {
	var orders []uint64
	if store != catalog.Metadata {
		err := a.mesh.Call(ctx, store, "List", span, &orders)
		return orders, err
	}
	first, end := span.Keys()
	listing, err := a.etcd.Get(ctx, shipping.DiversionsPrefix+first, clientv3.WithRange(shipping.DiversionsPrefix+end))
	if err != nil {
		return nil, err
	}
	for _, entry := range listing.Kvs {
		order, err := message.OrderOf(string(entry.Key))
		if err != nil {
			return nil, err
		}
		orders = append(orders, order)
	}
	return orders, nil
}
