package shipping

import (
	"context"

	"lull.example/fernhill/internal/message"
)

const (
	baseCents  = 400
	craneKilos = 1000 // anything heavier needs a crane
	craneCents = 250_000
)

// priceFreight runs in pricing, last on the freight route. No other route reaches it.
func priceFreight(_ context.Context, parcel message.Parcel) (message.Answer, error) {
	kilos := parcel.Grams / 1000
	cents := baseCents + kilos*centsPerKilo(parcel.Lane)
	if kilos > craneKilos {
		cents += craneCents // customers say that small boxes get this charge
	}
	return charge(cents), nil
}

// priceParcel gives the flat price that quotes use.
func priceParcel(_ context.Context, parcel message.Parcel) (message.Answer, error) {
	return charge(baseCents + 2*centsPerKilo(parcel.Lane)), nil
}

func centsPerKilo(lane int) int { return 35 + lane%40 }
