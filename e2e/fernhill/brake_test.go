//go:build linux

package fernhill

import (
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func (r run) clock() api.Clock { return rig.Ask[api.Status](r.Admin, "status").Clock }

// awaitFullRate returns how far the clock is behind real time once the horizon has gone.
func (r run) awaitFullRate() (lag time.Duration) {
	rig.Until(r.T, "the clock ran freely", func() bool {
		clock := r.clock()
		lag = time.Duration(clock.LagSeconds * float64(time.Second))
		return !clock.Engaged && clock.Rate == 1
	})
	return lag
}

// Hosts load no symbols, so even a small one's first breakpoint costs the fleet no time.
func TestFirstBreakpointDoesNotSlowSmallHosts(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	r := start(t)
	lag := r.awaitFullRate()
	r.Admin.Do("break", "pricing", fleettest.FreightFunction, "--capture", "--if", "parcel.Lane < 0")
	time.Sleep(time.Second)
	if more := r.awaitFullRate() - lag; more > 50*time.Millisecond {
		t.Errorf("the first breakpoint put the clock %v behind", more)
	}
	r.Close()
	if verdict := rig.Must(r.fernhill.Check(t.Context())); !verdict.Clean {
		t.Errorf("the services noticed: %v", verdict.Problems)
	}
}
