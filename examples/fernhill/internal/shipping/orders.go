package shipping

import (
	"context"
	"fmt"

	"lull.example/fernhill/internal/message"
)

// placeOrder runs in orders, second on the freight route.
func (s *Service) placeOrder(ctx context.Context, order message.Order) (message.Answer, error) {
	answer, err := s.ask(ctx, "checkout", "Total", order)
	if err != nil {
		return answer, fmt.Errorf("place order %d for %s: %w", order.ID, order.Customer, err)
	}
	return answer, nil
}

// totalOrder runs in checkout, third on the freight route.
func (s *Service) totalOrder(ctx context.Context, order message.Order) (message.Answer, error) {
	const taxPercent = 20
	answer, err := s.ask(ctx, "contracts", "Apply", order)
	if err != nil {
		return answer, fmt.Errorf("total order %d: %w", order.ID, err)
	}
	answer.Cents += answer.Cents * taxPercent / 100
	return answer, nil
}
