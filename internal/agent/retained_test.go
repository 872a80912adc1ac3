package agent

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// The ring's first hit waits for a reader, so the ring stays long however many places are given up.
func TestARingsNewestHitsKeepTheirPlaces(t *testing.T) {
	const head = 6000
	var places []*place
	for seq := uint64(head); seq > 1; seq-- {
		places = append(places, &place{Thread: &parked.Thread{Hit: trap.Hit{Seq: seq}}})
	}
	for range 3 {
		places = places[sortOutOldest(places, head):]
	}
	if len(places) != 3072 || places[0].Seq != head-3071 {
		t.Errorf("%d places are left", len(places))
	}
}

// The agent is killed just after a save, and its disk is lost. One pass had left its ring, and a second was being stored.
func TestAPassThatJoinsTheReadersQueueHidesNoLoss(t *testing.T) {
	for _, isInBacklog := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			dir, orders := members.RunDir(filepath.Join(t.TempDir(), "run")), hostapi.Orders{Fleet: "ours"}
			orders.Intents = orders.Intents.With(1, hostapi.Intent{})
			a := &hitService{host: &host{losses: must.Get(losses.Open(dir, orders, func() {}, time.Now))}}
			a.losses.NoteBacklog(losses.Unread, losses.Backlog{Stored: 1, Waiting: map[int]int{1: 1}})
			a.retain(&parked.Thread{Member: new(members.Member), Hit: trap.Hit{Breakpoint: 1}}, losses.Unread, nil)()
			if isInBacklog {
				a.losses.NoteBacklog(losses.Unread, losses.Backlog{Stored: 2, Waiting: map[int]int{1: 2}})
			}
			a.losses.Flush()

			next := must.Get(losses.Open(dir, orders, func() {}, time.Now))
			next.NoteBacklog(losses.Unread, losses.Backlog{})
			if next.Flush(); next.At(1) != 1 {
				t.Errorf("with the second pass in the backlog: %v, %d count as lost, and not 1", isInBacklog, next.At(1))
			}
		})
	}
}
