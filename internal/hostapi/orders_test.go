package hostapi

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

// Merging any two moments of one history gives the later one, whichever is held by whom.
func TestMergeGivesTheLaterCopy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	history := []Orders{{}}
	for range 100 {
		next := history[len(history)-1]
		switch ids := next.Intents.IDs(); {
		case len(ids) > 0 && random.IntN(3) == 0:
			next.Intents = next.Intents.Without(ids[random.IntN(len(ids))])
		case random.IntN(4) == 0:
			next.Revocations = map[string]int{"ada": next.Revocations["ada"] + 1}
		default:
			next.Intents = next.Intents.With(next.Intents.LastID+1, Intent{Line: random.Int()})
		}
		history = append(history, next)
	}
	for i, x := range history {
		for j, y := range history {
			got, want := x.WithRevocations(y.Revocations), history[max(i, j)]
			got.Intents = MergeIntents(x.Intents, y.Intents)
			if !got.Intents.Equal(want.Intents) || got.Revocations["ada"] != want.Revocations["ada"] {
				t.Fatalf("merging moments %d and %d gave %v, want %v", i, j, got, want)
			}
		}
	}
}

func TestHostsOfOneMachineAreCounted(t *testing.T) {
	var o Orders
	o.Roster.ByID = map[int]Member{}
	for id, address := range []string{"10.0.0.1:1", "10.0.0.1:2", "10.0.0.2:1"} {
		o.Roster.ByID[id] = Member{Name: address, Address: netip.MustParseAddrPort(address)}
	}
	if two, one, none := o.OnMachineOf("10.0.0.1:2"), o.OnMachineOf("10.0.0.2:1"), o.OnMachineOf("stranger"); two != 2 || one != 1 || none != 0 {
		t.Errorf("they have %d, %d and %d", two, one, none)
	}
}

func TestHostsJoinForEver(t *testing.T) {
	orders := Orders{Roster: Registry[Member]{}.With(1, Member{Name: "old"}).With(2, Member{Name: "older"})}
	for range 2*MaxHosts + 10 {
		id := orders.NextHost()
		if id <= orders.Roster.LastID || ClockID(id) <= 2 {
			t.Fatalf("after %d comes %d, which the clock calls %d", orders.Roster.LastID, id, ClockID(id))
		}
		if orders.Roster = orders.Roster.With(id, Member{}); orders.HostWith(ClockID(id)) != id || len(orders.Addresses()) != 3 {
			t.Fatalf("host %d is not found", id)
		}
		orders.Roster = orders.Roster.Without(id)
	}
}

func TestAReservedHostIsApartFromThoseThatAreNotKnownYet(t *testing.T) {
	var earlier Orders
	for range 1000 {
		earlier.Roster = earlier.Roster.With(earlier.NextHost(), Member{})
	}
	for minutes := range 100 {
		var blank Orders
		for range 3 {
			roster, id := blank.ReserveHost(time.Unix(int64(minutes)*61, 0))
			if blank.Roster = roster.With(id, Member{}); blank.HostWith(ClockID(id)) != id {
				t.Fatalf("the clock's %d is host %d, not %d", ClockID(id), blank.HostWith(ClockID(id)), id)
			}
		}
		if merged := (Orders{Roster: blank.Roster.merge(earlier.Roster)}); len(merged.Addresses()) != 1003 {
			t.Fatalf("%d hosts have %d places", len(merged.Roster.ByID), len(merged.Addresses()))
		}
	}
}
