package agent

import (
	"context"
	"slices"
	"sync/atomic"

	"lull.example/lull/internal/agent/admission"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/clock"
)

// An admitHost is the agent as its gate and its peers see it: an admission.Host and a peers.Host.
type admitHost struct {
	*agent
	clockSet atomic.Bool // by SetClock
}

func (a *admitHost) Place() (id int, key [32]byte) { return a.session.Place() }

func (a *admitHost) Orders() *hostapi.Orders { return a.orders.Get() }

func (a *admitHost) Real() int64 { return a.page.Real() }

func (a *admitHost) Standing() admission.Standing {
	id, _ := a.Place()
	busy := len(a.members.Living()) > 0
	return admission.Standing{Busy: busy, Session: a.uplink.Connected(), Enrolled: a.orders.Get().Fleet != "" && (id != 0 || busy), HasClock: a.hasClock()}
}

func (a *admitHost) hasClock() bool {
	if host := a.clock.Load(); host != nil {
		select {
		case <-host.Synced():
			return true
		default:
		}
	}
	return a.clockSet.Load()
}

func (a *admitHost) isOnFleetTime() bool {
	return a.hasClock() || slices.ContainsFunc(a.members.Living(), func(m *members.Member) bool { return !m.Severed })
}

// knownTimeAt is fleetTimeAt, or 0 before the host has the fleet's clock. After a reboot its own is ahead by the fleet's whole lag.
func (a *admitHost) knownTimeAt(real int64) int64 {
	if !a.isOnFleetTime() {
		return 0
	}
	return min(a.fleetTimeAt(real), a.fleetNow().UnixNano()) // the clock may have been set since
}

func (a *admitHost) Clock() (now hostapi.Time, isFleets bool) {
	curve, real := a.page.Curve(), a.page.Real()
	fleet, held := a.page.Now()
	changes := slices.ContainsFunc(curve.Segments, func(s clock.Segment) bool { return s.Real > real })
	isFleets = a.isOnFleetTime()
	return hostapi.Time{Fleet: fleet, Repaid: a.page.Repaid(), Steady: isFleets && !held && !changes && curve.RateAt(real) == 1}, isFleets
}

func (a *admitHost) Confirm(ctx context.Context) bool {
	if !a.uplink.AwaitAttempt(ctx) {
		return false
	}
	orders := a.orders.Get()
	newer, err := uplink.Call(ctx, &a.uplink, hostapi.CatchUp, hostapi.Stamp(orders.Intents))
	if newer != nil {
		a.arming.Learn(orders.Fleet, *newer)
	}
	return err == nil
}

func (a *admitHost) Learn(intents hostapi.Registry[hostapi.Intent]) {
	a.arming.Learn(a.orders.Get().Fleet, intents)
}

func (a *admitHost) SetClock(lead, repaid int64) (set bool) {
	a.members.Edit(func(list []*members.Member) []*members.Member { // which keeps both a member and the pacer from starting
		if set = a.clock.Load() == nil && len(a.members.Living()) == 0; !set {
			return list
		}
		a.page.Set(a.page.Real() + lead)
		set = a.page.SetRepaid(repaid) == nil
		a.clockSet.Store(set)
		return list
	})
	return set
}

func (a *admitHost) AwaitChange(ctx context.Context) {
	if !a.uplink.Connected() {
		_ = a.uplink.AwaitSession(ctx) // the gate looks again either way
	} else if host := a.clock.Load(); host != nil && !a.hasClock() {
		_ = notify.Await(ctx, host.Synced())
	} else {
		notify.Sleep(ctx, uplink.RetryPause)
	}
}

// A memberClock is the host's clock as its processes' keeper sees it: a processes.Clock.
type memberClock struct{ *host }

func (a memberClock) SetMembers(list []*members.Member) {
	if host := a.clock.Load(); host != nil {
		host.SetBusy(usesClock(list))
		host.SetSevered(slices.ContainsFunc(list, members.IsSevered))
	}
}

// usesClock passes over members that have ended, which stay listed until their hits are safe.
func usesClock(list []*members.Member) bool {
	return slices.ContainsFunc(list, func(m *members.Member) bool { return !m.Exited.Load() })
}

func (a memberClock) Running() bool {
	host := a.clock.Load()
	return host == nil || host.Running()
}

func (a memberClock) AwaitTurn(ctx context.Context) error { return a.awaitTurnToStart(ctx) }
