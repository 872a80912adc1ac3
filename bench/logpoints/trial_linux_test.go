package main

import (
	"os"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/fleettest"
)

// The rate leaves a ring room for several seconds with no agent, so that a slow machine loses nothing.
func TestAFloodsHitsAreEachListedOnceThoughAgentsAndLeadersAreKilled(t *testing.T) {
	dir := must.Get(fleettest.TempDir())
	defer os.RemoveAll(dir)
	flood := trial{dir: dir, role: "snapshot", hosts: 2, rate: 10_000, seconds: 8, logpoints: 20, users: 3, follows: true, faults: true}
	r := must.Get(flood.run(t.Context()))
	if r.read != r.expected || r.counted != r.expected || r.repeated+r.wrong+r.disordered+r.unread+r.undecided > 0 || r.kills < 3 {
		t.Errorf("of %d hits, %d have their values and %d are counted after %d kills; %d are repeated, %d wrong and %d out of order %s",
			r.expected, r.read, r.counted, r.kills, r.repeated, r.wrong, r.disordered, r.firstWrong)
	}
}
