// Package shipping is Fernhill's business: the methods of its API and pricing groups.
package shipping

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/mesh"
	"lull.example/fernhill/internal/message"
)

// spread is how many members of each other group a service calls.
const spread = 6

// A Service is one member of an API or pricing group.
type Service struct {
	mesh     *mesh.Client
	etcd     *clientv3.Client
	children []string // the groups that its lookups consult
}

// Register adds a group's methods to a server, in a fleet of the first n groups.
func Register(server *mesh.Server, etcd *clientv3.Client, group string, n int) {
	s := &Service{mesh: mesh.NewClient(etcd, spread), etcd: etcd, children: catalog.Children(group, n)}
	mesh.Handle(server, "Lookup", s.lookup)
	switch group {
	case "gateway":
		mesh.Handle(server, "Freight", s.acceptFreight)
		for _, routes := range []map[string]string{backends, sideBackends} {
			for route, backend := range routes {
				mesh.Handle(server, route, s.forwardTo(backend, route))
			}
		}
	case "orders":
		mesh.Handle(server, "Place", s.placeOrder)
		mesh.Handle(server, "History", s.history)
		mesh.Handle(server, "Amend", s.forwardTo("contracts", "Amend"))
		mesh.Handle(server, "Refund", s.forwardTo("checkout", "Refund"))
	case "checkout":
		mesh.Handle(server, "Total", s.totalOrder)
		mesh.Handle(server, "Refund", s.refund)
	case "contracts":
		mesh.Handle(server, "Apply", s.applyContract)
		mesh.Handle(server, "Amend", (&amendments{weights: map[uint64]int{}}).amend)
		mesh.Handle(server, "Credit", credit)
	case "freight":
		mesh.Handle(server, "Plan", s.planFreight)
	case "routing":
		mesh.Handle(server, "Route", s.chooseRoute)
	case "carriers":
		mesh.Handle(server, "Tender", s.tenderToCarrier)
		mesh.Handle(server, "Risk", assessRisk)
	case "customs":
		mesh.Handle(server, "Clear", s.clearCustoms)
	case "tariffs":
		mesh.Handle(server, "Rate", s.applyTariff)
	case "pricing":
		mesh.Handle(server, "Parcel", priceParcel)
		mesh.Handle(server, "Freight", priceFreight)
	case "quotes":
		mesh.Handle(server, "Quote", s.quote)
		mesh.Handle(server, "Insure", s.insure)
	case "booking":
		mesh.Handle(server, "Book", s.book)
		mesh.Handle(server, "Stocktake", s.stocktake)
		mesh.Handle(server, "Dispatch", s.dispatch)
	case "tracking":
		mesh.Handle(server, "Track", s.track)
		mesh.Handle(server, "Divert", s.divert)
	}
}

// ask calls another API or pricing group.
func (s *Service) ask(ctx context.Context, group, method string, request any) (message.Answer, error) {
	var answer message.Answer
	err := s.mesh.Call(ctx, group, method, request, &answer)
	answer.Depth++
	return answer, err
}

// A question is a group and one of its methods.
type question struct{ group, method string }

// askAll asks several groups at once, and adds up their answers.
func (s *Service) askAll(ctx context.Context, parcel message.Parcel, questions ...question) (message.Answer, error) {
	answers := make([]message.Answer, len(questions))
	calls, ctx := errgroup.WithContext(ctx)
	for i, q := range questions {
		calls.Go(func() (err error) {
			answers[i], err = s.ask(ctx, q.group, q.method, parcel)
			return err
		})
	}
	err := calls.Wait()
	var sum message.Answer
	for _, answer := range answers {
		sum.Cents += answer.Cents
		sum.Depth = max(sum.Depth, answer.Depth)
	}
	return sum, err
}

// charge is the answer of a service that called no other.
func charge(cents int) message.Answer { return message.Answer{Cents: cents, Depth: 1} }
