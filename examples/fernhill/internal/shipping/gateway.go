package shipping

import (
	"context"
	"fmt"

	"lull.example/fernhill/internal/message"
)

// backends names the group behind each route that the gateway only passes on.
var backends = map[string]string{
	"Quote":     "quotes",
	"Track":     "tracking",
	"Divert":    "tracking",
	"History":   "orders",
	"Book":      "booking",
	"Stocktake": "booking",
	"Dispatch":  "booking",
}

func (s *Service) forwardTo(group, method string) func(context.Context, message.Order) (message.Answer, error) {
	return func(ctx context.Context, order message.Order) (message.Answer, error) {
		return s.ask(ctx, group, method, order)
	}
}

// acceptFreight is the first of the freight route's ten services.
func (s *Service) acceptFreight(ctx context.Context, order message.Order) (message.Answer, error) {
	if order.Weight <= 0 {
		return message.Answer{}, fmt.Errorf("order %d has no weight", order.ID)
	}
	answer, err := s.ask(ctx, "orders", "Place", order)
	if err != nil {
		return answer, fmt.Errorf("accept order %d: %w", order.ID, err)
	}
	return answer, nil
}

// sideBackends is backends for the routes that are not in the load's mix.
var sideBackends = map[string]string{"Amend": "orders", "Refund": "orders", "Insure": "quotes", "Deliver": "deliveries"}
