package arming

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lull.example/lull/internal/agent/counts"
	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/agent/plans"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

type idleHost struct{}

func (idleHost) Follow(hostapi.Orders, bool)                           {}
func (idleHost) Prepare(hostapi.ApplyRequest, []hostapi.Intent) func() { return func() {} }
func (idleHost) AllowHolds()                                           {}
func (idleHost) ExpectSnapshots()                                      {}
func (idleHost) FlushHits(context.Context, func(int) bool)             {}
func (idleHost) Describe(*hostapi.Inventory)                           {}

func newArmer(t *testing.T) *Armer {
	dir := members.RunDir(filepath.Join(t.TempDir(), "run"))
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	must.Succeed(t, db.Close()) // as on a full disk, and quick
	copied, _ := orders.Open(db, dir)
	return New(Config{
		Ctx: t.Context(), Orders: copied, Members: new(members.Table), Uplink: new(uplink.Link), Host: idleHost{},
		Counts: counts.New(counts.Config{Orders: copied}), Losses: must.Get(losses.Open(dir, hostapi.Orders{}, func() {}, time.Now)),
		Plans: &plans.Maker{Book: plans.Open(t.TempDir())},
	})
}

// Peers tell of any version, old or new, while the coordinator's patches skip some.
func TestHearsayNeverLeavesAStaleBreakpoint(t *testing.T) {
	a := newArmer(t)
	rapid.Check(t, func(rt *rapid.T) {
		versions := []hostapi.Registry[hostapi.Intent]{{}}
		a.TakeOrders(hostapi.Orders{}, 0)
		delivered, newest := 0, 0
		for range 30 {
			now := versions[len(versions)-1]
			id := rapid.IntRange(1, now.LastID+1).Draw(rt, "id")
			intent, stands := now.ByID[id]
			switch event := rapid.IntRange(0, 3).Draw(rt, "event"); {
			case event == 0 && (stands || id > now.LastID):
				intent.Owner, intent.Revision = "ada", intent.Revision+1
				versions = append(versions, now.With(id, intent))
			case event == 1:
				versions = append(versions, now.Without(id))
			case event == 2:
				heard := rapid.IntRange(0, len(versions)-1).Draw(rt, "heard")
				a.Learn("", versions[heard])
				newest = max(newest, heard)
			case event == 3:
				next := rapid.IntRange(delivered, len(versions)-1).Draw(rt, "delivered")
				must.Get(a.Apply(t.Context(), hostapi.ApplyRequest{Version: uint64(next), Intents: versions[next].PatchFrom(versions[delivered], false)}))
				delivered, newest = next, max(newest, next)
			}
			if got := a.config.Orders.Get().Intents; !got.Equal(versions[newest]) {
				rt.Fatalf("it has %v, and the newest version that it has heard of has %v", got.IDs(), versions[newest].IDs())
			}
		}
	})
}

func TestAnotherFleetsBreakpointsAreNotLearned(t *testing.T) {
	a := newArmer(t)
	own := hostapi.Registry[hostapi.Intent]{}.With(1, hostapi.Intent{Owner: "ada"})
	a.TakeOrders(hostapi.Orders{Fleet: "ours", Intents: own}, 1)
	if a.Learn("theirs", own.With(2, hostapi.Intent{})); !slices.Equal(a.config.Orders.Get().Intents.IDs(), []int{1}) {
		t.Error("they were")
	}
}
