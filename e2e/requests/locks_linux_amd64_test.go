package requests

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestEachCycleIsFoundAndOnlyProvenHoldersAreCertain(t *testing.T) {
	o := threeDesks(t)
	for i, name := range []string{"linger", "browse", "post", "reread", "interrupt", "hand", "lend/via/via/borrow"} {
		o.send("/" + name + "/")
		rig.Until(t, name+" is listed", func() bool { return len(o.list().Requests) == i+1 })
	}
	var list api.RequestList
	names := map[string]string{}
	rig.Until(t, "each waiter has a holder", func() bool {
		list = o.list()
		return len(list.Requests) == 7 && !slices.ContainsFunc(list.Requests, func(r api.Request) bool {
			names[r.ID] = strings.Split(r.Operation, "/")[1]
			return names[r.ID] != "linger" && r.WaitsFor+r.MayWaitFor == ""
		})
	})
	spell := func(cycles [][]string) (spelt []string) {
		for _, ids := range cycles {
			var members []string
			for _, id := range ids {
				members = append(members, names[id])
			}
			spelt = append(spelt, strings.Join(slices.Sorted(slices.Values(members)), "+"))
		}
		slices.Sort(spelt)
		return spelt
	}
	if got, want := fmt.Sprint(spell(list.Cycles), spell(list.PossibleCycles)), "[] [browse+post hand interrupt+reread lend]"; got != want {
		t.Errorf("the proven and the possible cycles are %s, want %s", got, want)
	}
	for _, r := range list.Requests {
		proven := map[string]string{"reread": "interrupt"}[names[r.ID]] // a writer that waits for readers
		possible := map[string]string{"browse": "post", "post": "browse", "interrupt": "reread", "hand": "hand", "lend": "lend"}[names[r.ID]]
		if names[r.WaitsFor] != proven || names[r.MayWaitFor] != possible {
			t.Errorf("%s waits for %q and may wait for %q, want %q and %q", names[r.ID], names[r.WaitsFor], names[r.MayWaitFor], proven, possible)
		}
	}
}

// cycleOf sends a request that lets go of a lock and comes back for it, while another goroutine has it.
func cycleOf(t *testing.T, route string) (list api.RequestList) {
	o := threeDesks(t)
	o.send("/" + route + "/via/via/borrow/")
	rig.Until(t, "the request has come back for the lock", func() bool {
		list = o.list()
		return len(list.Cycles)+len(list.PossibleCycles) == 1
	})
	return list
}

func TestALockThatWasLetGoIsNoDeadlock(t *testing.T) {
	for way, route := range map[string]string{"by another package": "sublet", "through an interface": "lease"} {
		if list := cycleOf(t, route); len(list.Cycles) > 0 || list.Requests[0].WaitsFor != "" {
			t.Errorf("a request is said to hold the lock that was let go %s: %+v", way, list)
		}
	}
}
