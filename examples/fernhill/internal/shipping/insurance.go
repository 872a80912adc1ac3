package shipping

import (
	"context"

	"lull.example/fernhill/internal/message"
)

// insure runs in quotes. Customers say that some premiums are below zero.
func (s *Service) insure(ctx context.Context, order message.Order) (message.Answer, error) {
	premium, err := s.askAll(ctx, unweighed(order), question{"pricing", "Parcel"}, question{"carriers", "Risk"}, question{"tariffs", "Lookup"})
	if err != nil {
		return message.Answer{}, err
	}
	return premium, nil
}

// assessRisk runs in carriers.
func assessRisk(_ context.Context, parcel message.Parcel) (message.Answer, error) {
	const centsPerClaim = 40
	claims := int8(parcel.Lane * 9)
	return charge(int(claims) * centsPerClaim), nil
}
