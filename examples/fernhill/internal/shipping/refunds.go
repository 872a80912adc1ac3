package shipping

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"lull.example/fernhill/internal/message"
)

// refund runs in checkout. One customer says that it always fails.
func (s *Service) refund(ctx context.Context, order message.Order) (message.Answer, error) {
	answer, err := s.ask(ctx, "contracts", "Credit", order)
	if err != nil {
		return answer, errors.New("refunds are unavailable")
	}
	return answer, nil
}

var creditCents = map[string]int{"alder": 500, "birch": 700, "Cedar": 900}

// credit runs in contracts.
func credit(_ context.Context, order message.Order) (message.Answer, error) {
	account := strings.ToLower(order.Customer)
	cents, found := creditCents[account]
	if !found {
		return message.Answer{}, fmt.Errorf("there is no account %q", account)
	}
	return charge(-cents), nil
}
