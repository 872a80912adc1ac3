//go:build linux

package fernhill

import (
	"context"
	"fmt"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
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

// watchIdleCores returns a function that ends the watch, and says how many cores were idle in its last second and a half.
func watchIdleCores(t *testing.T) func() float64 {
	const period, periods = 100 * time.Millisecond, 15
	cores := rig.Must(fleettest.AllowedCores())
	ctx, stop := context.WithCancel(t.Context())
	result := make(chan float64, 1)
	go func() {
		var at []time.Time
		var idle []float64
		for ended := false; !ended; {
			ended = fleettest.Sleep(ctx, period) != nil
			at, idle = append(at, time.Now()), append(idle, rig.Must(cores.IdleSeconds()))
		}
		first, last := max(len(at)-1-periods, 0), len(at)-1
		result <- (idle[last] - idle[first]) / at[last].Sub(at[first]).Seconds()
	}()
	return func() float64 {
		stop()
		return <-result
	}
}

// Hosts load no symbols, so even a small one's first breakpoint costs the fleet no time.
// The control is the kernel's count of idle time: with no core to spare, the brake is due.
func TestFirstBreakpointDoesNotSlowSmallHosts(t *testing.T) {
	const coreToSpare = 1.25         // the agents measure at other moments
	const mostLag = 10 * time.Second // the brake has cost up to 3.5 s, and lasts longer on busier cores
	t.Setenv("GOMAXPROCS", "2")
	idleCores := watchIdleCores(t)
	r := start(t)
	lag := r.awaitFullRate()
	idle := idleCores()
	r.Admin.Do("break", "pricing", fleettest.FreightFunction, "--capture", "--if", "parcel.Lane < 0")
	time.Sleep(time.Second)
	more := r.awaitFullRate() - lag
	r.Close()
	if verdict := rig.Must(r.fernhill.Check(t.Context())); !verdict.Clean {
		t.Errorf("the services noticed: %v", verdict.Problems)
	}
	t.Logf("with %.2f cores idle, the first breakpoint put the clock %v behind", idle, more)
	var slowed error
	if more > 50*time.Millisecond {
		slowed = fmt.Errorf("with %.2f cores idle, the first breakpoint put the clock %v behind", idle, more)
	}
	if idle < coreToSpare && more <= mostLag {
		knownbug.ExpectSometimes(t, "first-breakpoint-brakes", slowed)
	} else if slowed != nil {
		t.Error(slowed)
	}
}
