package sim

import (
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

// lagging is a fleet that has had a pause of 35 s by its 40th second.
func lagging(length time.Duration, steps ...Step) Script {
	s := fleet(7, delayed(ms), length, append([]Step{{At: 5 * sec, Op: Pause}, {At: 40 * sec, Op: Resume}, {At: 40 * sec, Op: Disarm}}, steps...)...)
	s.Repayment = horizon.ByWallSteps
	return s
}

func TestALongPauseIsCaughtUpUnasked(t *testing.T) {
	t.Parallel()
	for resume, rate := range map[time.Duration]float64{20 * sec: 1, 40 * sec: 1.04} {
		script := fleet(3, Link{}, 65*sec, Step{At: 5 * sec, Op: Pause}, Step{At: resume, Op: Resume}, Step{At: resume, Op: Disarm})
		script.Links, script.Repayment = nil, horizon.ByRate
		if got := clean(t, script).Rate(60, 64); got < rate-0.001 || got > rate+0.001 {
			t.Errorf("after a pause until %v, the rate is %.3f", resume, got)
		}
	}
}

func TestLagIsRepaidByTheWallClockAlone(t *testing.T) {
	t.Parallel()
	r := clean(t, lagging(190*sec)) // 140 s would be four times the lag, as an hour is of 15 minutes
	atMost(t, "lag at the end", r.Status.Lag.Abs(), 4*ms)
	atMost(t, "skew of wall clocks", r.WorstWallSkew, 15*ms)
	atMost(t, "rate of fleet time", r.Rate(55, 150), 1.0001)
	if r.Status.Repaying {
		t.Error("it is still repaying")
	}
}

func TestAQuickFleetRepaysWhileItIsEngaged(t *testing.T) {
	t.Parallel()
	for _, way := range []horizon.Repayment{horizon.ByRate, horizon.ByWallSteps} {
		for _, op := range []Op{Crash, Stall, Isolate} {
			script := fleet(7, delayed(ms/4), 85*sec, Step{At: 5 * sec, Op: Pause}, Step{At: 40 * sec, Op: Resume}, Step{At: 56 * sec, Op: op, Host: int(way) - 1, For: 5 * sec})
			script.Repayment = way
			r := clean(t, script)
			if got := r.Rate(45, 55); got < 1.039 || got > 1.041 || !r.Status.Engaged {
				t.Errorf("the rate is %.3f, and the status %+v", got, r.Status)
			}
			atMost(t, "skew of wall clocks", r.WorstWallSkew, 15*ms)
		}
	}
}

func TestTheWallClockTakesNoStepWhileStopsAreWanted(t *testing.T) {
	t.Parallel()
	r := clean(t, lagging(70*sec, Step{At: 55 * sec, Op: Arm}))
	if !r.Status.Engaged || r.Status.Lag < 30*sec || r.Status.Lag > 34*sec {
		t.Errorf("after 15 s of repaying at most, the status is %+v", r.Status)
	}
}

func TestRepayingOutlastsFaults(t *testing.T) {
	for _, op := range []Op{Crash, Stall, Isolate, CutDown, CutUp, Amnesia} {
		for _, host := range []int{0, 2} {
			for _, at := range []time.Duration{52 * sec, 52*sec + 500*time.Microsecond} {
				t.Run(fmt.Sprint(op, host, at), func(t *testing.T) {
					t.Parallel()
					script := lagging(80*sec, Step{At: at, Op: op, Host: host, For: 8 * sec})
					script.Links[3] = Link{Down: ms, Up: ms, Loss: 0.05}
					r := clean(t, script)
					atMost(t, "skew of wall clocks", r.WorstWallSkew, 15*ms)
					atMost(t, "lag at the end", r.Status.Lag, 31*sec)
				})
			}
		}
	}
}
