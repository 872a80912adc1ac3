package peers

import (
	"context"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

// A cutOffHost has some orders, and no coordinator.
type cutOffHost struct {
	Host
	orders hostapi.Orders
}

func (h cutOffHost) Place() (id int, key [32]byte)            { return 1, key }
func (h cutOffHost) Orders() *hostapi.Orders                  { return &h.orders }
func (h cutOffHost) Confirm(context.Context) bool             { return false }
func (h cutOffHost) Clock() (now hostapi.Time, isFleets bool) { return now, false }

func TestAHostThatMissedARestoreTeachesNoBreakpoints(t *testing.T) {
	restored, missed := cutOffHost{}, cutOffHost{}
	restored.orders.Intents, restored.orders.Commit.Era = restored.orders.Intents.With(1, hostapi.Intent{}), 5
	missed.orders.Intents = restored.orders.Intents.Without(1)
	teaches := func(teacher, asker cutOffHost) bool {
		question, _ := New(asker).question()
		return must.Get(New(teacher).answer(t.Context(), question)).Intents != nil
	}
	if teaches(missed, restored) || !teaches(restored, missed) {
		t.Error("breakpoints must pass only from the later era to the earlier")
	}
}
