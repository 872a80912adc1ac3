package inquest

import "testing"

func TestHostsThatJoinedLaterCannotShowThatAnIdleHostIsGone(t *testing.T) {
	witnesses := witnessesWho(said{none, none, none})
	for i := range witnesses {
		witnesses[i].ID = 3 + i
	}
	for want, peers := range map[bool][]int{false: {1, 2, 3}, true: {1, 2, 3, 4, 5}} {
		q := busyHost()
		q.Inventory.Processes, q.Peers = nil, peers
		if gone, why := q.Hold(t.Context(), witnesses, 5); gone != want {
			t.Errorf("with the roster %v, gone is %v: %s", peers, gone, why)
		}
	}
}
