package agent

import (
	"testing"

	"lull.example/lull/internal/agent/parked"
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
