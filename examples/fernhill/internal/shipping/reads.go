package shipping

import (
	"context"

	"lull.example/fernhill/internal/message"
)

// cachedLanes is how many of the busiest lanes every service knows by heart.
const cachedLanes = 64

// lookup returns a group's fee for a lane. Every group serves it.
func (s *Service) lookup(ctx context.Context, parcel message.Parcel) (message.Answer, error) {
	if parcel.Lane < cachedLanes || len(s.children) == 0 {
		return charge(parcel.Lane % 100), nil
	}
	return s.ask(ctx, s.children[parcel.Lane%len(s.children)], "Lookup", parcel)
}

func (s *Service) quote(ctx context.Context, order message.Order) (message.Answer, error) {
	return s.askAll(ctx, unweighed(order), question{"pricing", "Parcel"}, question{"tariffs", "Lookup"})
}

func (s *Service) track(ctx context.Context, order message.Order) (message.Answer, error) {
	return s.askAll(ctx, unweighed(order), question{"carriers", "Lookup"}, question{"routing", "Lookup"})
}

func (s *Service) history(ctx context.Context, order message.Order) (message.Answer, error) {
	return s.ask(ctx, "contracts", "Lookup", unweighed(order))
}

func unweighed(order message.Order) message.Parcel {
	return message.Parcel{Order: order.ID, Lane: order.Lane}
}
