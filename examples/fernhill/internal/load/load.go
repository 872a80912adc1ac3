// Package load plays Fernhill's customers. It runs inside the fleet, so it
// lives by the same clock as the services that it calls.
package load

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/mesh"
	"lull.example/fernhill/internal/message"
	"lull.example/fernhill/internal/record"
)

const (
	requestTimeout = time.Second
	lanes          = 100_000
	zipfExponent   = 1.1
	// settleTime is how long the fleet must go without an error to count as started.
	settleTime = 2 * time.Second
	// maxInFlight keeps an open loop against a dead fleet from using up memory.
	maxInFlight = 10_000
)

// A route is a front-door method.
type route struct {
	name     string
	perMille int    // its share of the requests
	store    string // where it writes, if anywhere
}

var routes = []route{
	{"Quote", 400, ""},
	{"Track", 300, ""},
	{"History", 215, ""},
	{"Book", 50, catalog.Store},
	{"Freight", 20, ""},
	{"Dispatch", 10, catalog.Ledger},
	{"Divert", 5, catalog.Metadata},
}

// stocktake runs back to back, so that some lock is held at almost any moment.
var stocktake = route{name: "Stocktake", store: catalog.Store}

// deliver crosses a queue, which only some fleets have.
var deliver = route{name: "Deliver"}

// A Generator sends one customer's requests.
type Generator struct {
	Delivers bool // the fleet has a queue

	member    *member.Member
	mesh      *mesh.Client
	auditor   *auditor
	customer  string
	lastOrder atomic.Uint64
	lastError atomic.Pointer[time.Time]
	streams   atomic.Uint64
}

// New returns a generator that has sent nothing yet.
func New(m *member.Member, etcd *clientv3.Client) *Generator {
	const spread = 64
	g := &Generator{
		member: m, mesh: mesh.NewClient(etcd, spread),
		customer: fmt.Sprintf("%s-%x", m.Name, time.Now().Unix()), // a restart is a new customer
	}
	g.auditor = newAuditor(g, etcd)
	return g
}

// Run sends requests until ctx ends. With no workers it sends rate requests a
// second, at random moments, whatever the fleet does. Otherwise each worker
// sends its next request when the last is answered.
func (g *Generator) Run(ctx context.Context, rate float64, workers int) {
	g.awaitRoutes(ctx)
	var loops sync.WaitGroup
	if workers == 0 {
		loops.Go(func() { g.openLoop(ctx, rate) })
	}
	for range workers {
		loops.Go(func() {
			for orders := g.newStream(); ctx.Err() == nil; {
				g.send(ctx, orders.route(), orders.next())
			}
		})
	}
	loops.Go(func() {
		for orders := g.newStream(); member.Sleep(ctx, time.Millisecond); {
			g.send(ctx, stocktake, orders.next())
		}
	})
	if g.Delivers {
		loops.Go(func() {
			for orders := g.newStream(); member.Sleep(ctx, time.Second/4); {
				g.send(ctx, deliver, orders.next())
			}
		})
	}
	loops.Go(func() { g.auditor.run(ctx) })

	g.lastError.Store(new(time.Now()))
	for member.Sleep(ctx, settleTime/20) {
		if time.Since(*g.lastError.Load()) > settleTime {
			g.member.Record.Add(record.Entry{Phase: record.Steady})
			break
		}
	}
	loops.Wait()
}

// awaitRoutes returns once every route has answered.
func (g *Generator) awaitRoutes(ctx context.Context) {
	orders := g.newStream()
	awaited := routes
	if g.Delivers {
		awaited = append([]route{deliver}, routes...)
	}
	for _, r := range awaited {
		for !g.send(ctx, r, orders.next()) && member.Sleep(ctx, 100*time.Millisecond) {
		}
	}
}

func (g *Generator) openLoop(ctx context.Context, rate float64) {
	orders := g.newStream()
	inFlight := make(chan struct{}, maxInFlight)
	for due := time.Now(); ctx.Err() == nil; {
		due = due.Add(time.Duration(orders.random.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		r, order := orders.route(), orders.next()
		select {
		case inFlight <- struct{}{}:
			go func() {
				g.send(ctx, r, order)
				<-inFlight
			}()
		default:
			g.failed(r.name, fmt.Errorf("not sent: %d requests are unanswered", maxInFlight))
		}
	}
}

// send makes one front-door request, and reports whether it was answered.
func (g *Generator) send(ctx context.Context, r route, order message.Order) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	var answer message.Answer
	if err := g.mesh.Call(ctx, "gateway", r.name, order, &answer); err != nil {
		g.failed(r.name, err)
		return false
	}
	g.member.Record.Answered(answer.Depth)
	if r.store != "" {
		g.auditor.acknowledged(r.store, order.ID)
	}
	return true
}

func (g *Generator) failed(what string, err error) {
	g.lastError.Store(new(time.Now()))
	kind := record.Failure
	if mesh.IsDeadline(err) {
		kind = record.Deadline
	}
	g.member.Record.Incident(kind, "%s: %v", what, err)
}

// A stream makes up orders for one goroutine.
type stream struct {
	*Generator
	random *rand.Rand
	lanes  *rand.Zipf
}

func (g *Generator) newStream() stream {
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(g.member.Name))), g.streams.Add(1)))
	return stream{g, random, rand.NewZipf(random, zipfExponent, 1, lanes-1)}
}

func (s stream) route() route {
	draw := s.random.IntN(1000)
	for _, r := range routes {
		if draw -= r.perMille; draw < 0 {
			return r
		}
	}
	return routes[0]
}

func (s stream) next() message.Order {
	order := message.Order{
		ID: s.lastOrder.Add(1), Customer: s.customer, Lane: int(s.lanes.Uint64()),
		Weight: 1 + s.random.IntN(400), Unit: "kg",
	}
	switch s.random.IntN(4) {
	case 0:
		order.Unit = "lb"
	case 1:
		order.Weight, order.Unit = 1100+10*order.Weight, "g"
	}
	return order
}
