package shipping

import (
	"context"
	"fmt"
	"sync"

	"lull.example/fernhill/internal/message"
)

// amendments has the latest weight of each order that was changed.
type amendments struct {
	mu      sync.Mutex
	last    message.Order
	weights map[uint64]int
}

// amend runs in contracts. Customers say that it never answers.
func (a *amendments) amend(_ context.Context, order message.Order) (message.Answer, error) {
	const feeCents = 150
	a.mu.Lock()
	a.last = order
	if order.Weight <= 0 {
		return message.Answer{}, fmt.Errorf("order %d has no weight", order.ID)
	}
	a.weights[order.ID] = order.Weight
	a.mu.Unlock()
	return charge(feeCents), nil
}
