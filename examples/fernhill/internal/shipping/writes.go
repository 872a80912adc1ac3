package shipping

import (
	"context"
	"time"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/message"
)

// DiversionsPrefix starts the etcd key of each diverted order.
const DiversionsPrefix = "/diversions/"

const (
	slotsPerLane  = 256
	stocktakeTime = 20 * time.Millisecond
)

// book reserves a slot in the store, and gets a quote while it holds the lock.
func (s *Service) book(ctx context.Context, order message.Order) (message.Answer, error) {
	return s.withSlot(ctx, order, func() (message.Answer, error) {
		return s.ask(ctx, "quotes", "Quote", order)
	})
}

// stocktake holds a slot's lock for as long as it takes to scan its contents.
func (s *Service) stocktake(ctx context.Context, order message.Order) (message.Answer, error) {
	return s.withSlot(ctx, order, func() (message.Answer, error) {
		time.Sleep(stocktakeTime)
		return stored, nil
	})
}

// withSlot does work inside a transaction that saves the order. If the work
// fails, the store's time limit frees the lock.
func (s *Service) withSlot(ctx context.Context, order message.Order, work func() (message.Answer, error)) (message.Answer, error) {
	slot := message.Slot{Number: order.Lane*slotsPerLane + int(order.ID%slotsPerLane)}
	commit := message.Commit{Write: writeOf(order)}
	if err := s.mesh.Call(ctx, catalog.Store, "Lock", slot, &commit.Transaction); err != nil {
		return message.Answer{}, err
	}
	answer, err := work()
	if err != nil {
		return answer, err
	}
	return answer, s.mesh.Call(ctx, catalog.Store, "Commit", commit, &message.Done{})
}

// dispatch enters an order in the ledger.
func (s *Service) dispatch(ctx context.Context, order message.Order) (message.Answer, error) {
	return stored, s.mesh.Call(ctx, catalog.Ledger, "Append", writeOf(order), &message.Done{})
}

// divert notes an order's new destination in etcd.
func (s *Service) divert(ctx context.Context, order message.Order) (message.Answer, error) {
	_, err := s.etcd.Put(ctx, DiversionsPrefix+writeOf(order).Key(), "depot")
	return stored, err
}

// stored is the answer of a service that called only a store.
var stored = message.Answer{Depth: 2}

func writeOf(order message.Order) message.Write {
	return message.Write{Customer: order.Customer, Order: order.ID}
}
