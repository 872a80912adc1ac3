package horizon

import (
	"slices"
	"testing"
)

// A playedFleet is a coordinator whose hosts the test plays.
type playedFleet struct {
	*Coordinator
	now int64
}

func playFleet(repayment Repayment, hosts ...HostID) *playedFleet {
	f := &playedFleet{now: 1000 * second}
	read := func() int64 { return f.now }
	f.Coordinator = NewCoordinator(CoordinatorConfig{
		Session: 7, Tolerance: int64(DefaultTolerance), Hosts: hosts, Network: nowhere{}, Real: read, Wall: read, Repayment: repayment,
	})
	return f
}

func (f *playedFleet) probe(from HostID, p Probe) {
	p.Life, p.Sent = 1, f.now
	f.Receive(&Message{Kind: KindProbe, From: from, Session: 7, Probe: p})
}

// run lets time pass, and answers each grant with some reports.
func (f *playedFleet) run(length int64, reports ...Report) {
	for end := f.now + length; f.now < end; f.now += watchPeriod {
		f.Tick()
		for _, r := range reports {
			r.Echo = f.grant.Start
			f.Receive(&Message{Kind: KindReports, Session: 7, Reports: []Report{r}})
		}
	}
}

func (f *playedFleet) wantLag(t *testing.T, lag int64) {
	t.Helper()
	if s := f.Status(); s.Phase != Free || abs(int64(s.Lag)-lag) > millisecond {
		t.Errorf("want a lag of %d s, and it is %+v", lag/second, s)
	}
}

func TestAHostThatDiesInItsRampNeitherSetsTheClockNorHoldsItUp(t *testing.T) {
	f := playFleet(OnRequest, 1, 2)
	f.probe(1, Probe{Busy: true, Ahead: -9 * second})
	f.probe(2, Probe{Busy: true, Ramping: true, Ahead: -2 * second})
	if f.run(2 * second); f.Status().Phase != Recovering {
		t.Error("it did not wait for the ramp")
	}
	if f.run(second); !slices.Equal(f.Status().Silent, []HostID{2}) {
		t.Errorf("the silent hosts are %v", f.Status().Silent)
	}
	f.wantLag(t, 9*second)
}

func TestAnIdleHostsClockOutlivesItsCoordinator(t *testing.T) {
	f := playFleet(OnRequest, 1, 2)
	f.probe(1, Probe{Synced: true, Ahead: -9 * second, Repaid: 4 * second})
	f.probe(2, Probe{})
	f.run(second)
	f.wantLag(t, 5*second)
}

func TestTheReferenceGoesBackToAStalledHostOnlyIfNoOtherHasFollowedIt(t *testing.T) {
	for lag, hosts := range map[int64][]HostID{0: {1, 2}, 15 * second: {1}} {
		f := playFleet(OnRequest, hosts...)
		f.probe(1, Probe{Busy: true})
		f.probe(2, Probe{})
		f.run(3*second, Report{Host: 1, Busy: true}, Report{Host: 2})
		f.run(watchPeriod, Report{Host: 1, Count: 1, Busy: true, Gap: 15 * second})
		f.run(2 * second)
		f.wantLag(t, lag)
	}
}

func TestAMovedReferenceKeepsWhatHasBeenRepaidSinceTheLastProbe(t *testing.T) {
	f := playFleet(ByWallSteps, 1)
	f.probe(1, Probe{Busy: true, Ahead: -40 * second})
	f.run(second, Report{Host: 1, Busy: true})
	repaid := f.grant.Repaid
	f.run(watchPeriod, Report{Host: 1, Count: 1, Busy: true, Gap: second})
	if f.run(second); repaid == 0 || f.grant.Repaid < repaid {
		t.Errorf("%d ns had been repaid, and now %d have", repaid, f.grant.Repaid)
	}
}

func TestACatchUpCanBeDeclinedBeforeItBegins(t *testing.T) {
	for _, declined := range []bool{false, true} {
		f := playFleet(ByRate, 1)
		f.probe(1, Probe{Busy: true, Ahead: -40 * second})
		if declined {
			f.CatchUp(false)
		}
		if f.run(second, Report{Host: 1, Busy: true}); f.Status().CatchingUp == declined {
			t.Errorf("declined: %v, and it is %+v", declined, f.Status())
		}
	}
}
