package shipping

import (
	"context"
	"fmt"

	"lull.example/fernhill/internal/message"
)

// planFreight runs in freight, fifth on the freight route.
func (s *Service) planFreight(ctx context.Context, parcel message.Parcel) (message.Answer, error) {
	const handlingCents = 250
	answer, err := s.ask(ctx, "routing", "Route", parcel)
	if err != nil {
		return answer, fmt.Errorf("plan order %d: %w", parcel.Order, err)
	}
	answer.Cents += handlingCents
	return answer, nil
}

// chooseRoute runs in routing, sixth on the freight route.
func (s *Service) chooseRoute(ctx context.Context, parcel message.Parcel) (message.Answer, error) {
	const transferCents = 120
	transfers := parcel.Lane % 3
	answer, err := s.ask(ctx, "carriers", "Tender", parcel)
	if err != nil {
		return answer, fmt.Errorf("route order %d: %w", parcel.Order, err)
	}
	answer.Cents += transfers * transferCents
	return answer, nil
}

var carriers = []string{"Heron Haulage", "Otter Line", "Swift Air"}

// tenderToCarrier runs in carriers, seventh on the freight route.
func (s *Service) tenderToCarrier(ctx context.Context, parcel message.Parcel) (message.Answer, error) {
	carrier := carriers[uint(parcel.Lane)%uint(len(carriers))]
	answer, err := s.ask(ctx, "customs", "Clear", parcel)
	if err != nil {
		return answer, fmt.Errorf("tender order %d to %s: %w", parcel.Order, carrier, err)
	}
	return answer, nil
}

// clearCustoms runs in customs, eighth on the freight route.
func (s *Service) clearCustoms(ctx context.Context, parcel message.Parcel) (message.Answer, error) {
	const declarationCents = 900
	crossesBorder := parcel.Lane%4 == 0
	answer, err := s.ask(ctx, "tariffs", "Rate", parcel)
	if err != nil {
		return answer, fmt.Errorf("clear order %d: %w", parcel.Order, err)
	}
	if crossesBorder {
		answer.Cents += declarationCents
	}
	return answer, nil
}

// applyTariff runs in tariffs, ninth on the freight route.
func (s *Service) applyTariff(ctx context.Context, parcel message.Parcel) (message.Answer, error) {
	dutyPercent := 2 + parcel.Lane%5
	answer, err := s.ask(ctx, "pricing", "Freight", parcel)
	if err != nil {
		return answer, fmt.Errorf("rate order %d: %w", parcel.Order, err)
	}
	answer.Cents += answer.Cents * dutyPercent / 100
	return answer, nil
}
