package costs

import (
	"testing"
	"time"

	"lull.example/lull/internal/api"
)

func TestCostsAreSharedOutAndForgottenAfterAMinute(t *testing.T) {
	ada, bob := api.Cause{Kind: api.CauseBrake, User: "ada"}, api.Cause{Kind: api.CauseBrake, User: "bob"}
	var ledger Ledger
	var now time.Time
	for range 400 {
		now = now.Add(time.Second / 2)
		ledger.Charge(now, time.Second/4, Shares{ada: 1, bob: 3})
		ledger.Charge(now, -time.Second, Shares{ada: 1}) // lag that is repaid is nobody's gain
	}
	costs := ledger.Costs(now, Shares{ada: 1})
	if len(costs) != 2 || costs[0] != (api.Cost{Cause: bob, LostSeconds: 22.5, Share: 0.375}) || costs[1] != (api.Cost{Cause: ada, LostSeconds: 7.5, Share: 0.125, Now: true}) {
		t.Errorf("the costs are %+v", costs)
	}
	if later := ledger.Costs(now.Add(api.CostWindow), nil); len(later) > 0 {
		t.Errorf("a minute later they are %+v", later)
	}
}
