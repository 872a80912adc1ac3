package shipping

import (
	"context"
	"fmt"

	"lull.example/fernhill/internal/message"
)

// applyContract runs in contracts, fourth on the freight route. It turns the
// customer's order into the parcel that the services below work with.
func (s *Service) applyContract(ctx context.Context, order message.Order) (message.Answer, error) {
	gramsPerUnit := 1000
	if order.Unit == "lb" {
		gramsPerUnit = 454
	}
	parcel := message.Parcel{Order: order.ID, Lane: order.Lane, Grams: order.Weight * gramsPerUnit}
	answer, err := s.ask(ctx, "freight", "Plan", parcel)
	if err != nil {
		return answer, fmt.Errorf("order %d of %d %s, at %d g each: %w", order.ID, order.Weight, order.Unit, gramsPerUnit, err)
	}
	const discountPercent = 5
	answer.Cents -= answer.Cents * discountPercent / 100
	return answer, nil
}
