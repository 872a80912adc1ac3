package agent

import (
	"context"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// holdStill freezes one member, with the host's clock held, so that a reader can read it
// while the fleet runs. Other hosts wait at the horizon. In a pause it stops a member that runs alone.
func (a *pauseService) holdStill(m *members.Member) (release func()) {
	a.holds.Add(1) // before the hold, or a scan of the rings could end that
	a.page.Hold()
	a.freezing.Lock()
	defer a.freezing.Unlock()
	if a.stills[m]++; !a.frozen || a.alone[m] {
		a.freezeProcesses(m.PID)
	}
	return func() {
		a.freezing.Lock()
		defer a.freezing.Unlock()
		if a.stills[m]--; a.stills[m] == 0 {
			if delete(a.stills, m); !a.frozen || a.alone[m] {
				a.freezer.Thaw(m.PID)
			}
		}
		a.holds.Add(-1)
		a.page.Ring()
	}
}

// letRunAlone thaws one member in a pause, with the clock held.
func (a *pauseService) letRunAlone(m *members.Member) {
	a.freezing.Lock()
	defer a.freezing.Unlock()
	if a.alone[m] = true; a.stills[m] == 0 {
		a.freezer.Thaw(m.PID)
	}
}

// refreeze stops a member that ran alone, unless the pause has ended meanwhile.
func (a *pauseService) refreeze(m *members.Member) {
	a.freezing.Lock()
	defer a.freezing.Unlock()
	if delete(a.alone, m); a.frozen {
		a.freezeProcesses(m.PID)
	}
}

// readerPatience is how long the fleet is kept waiting for a reader's answer.
const readerPatience = 8 * time.Second

func (a *pauseService) set(_ context.Context, request hostapi.SetRequest) (api.None, error) {
	return reading(a.host, request.Incarnation, func(m *members.Member) (api.None, error) {
		a.freezing.Lock()
		defer a.freezing.Unlock()
		if now, frozen := m.Local.Moment(); !a.frozen || !frozen {
			return api.None{}, errMomentOver
		} else if now != request.Number {
			return api.None{}, rpc.Errorf(rpc.Conflict, "%s changed while the assignment was worked out: try it again", m.Name)
		}
		defer m.Local.Changed()
		return api.None{}, m.Local.Apply(request.Change)
	})
}

// awaitFrozen lets a stack be read as soon as its own hosts have stopped, whatever the others do.
func (a *pauseService) awaitFrozen(ctx context.Context, m *members.Member) (moment uint64, err error) {
	for began, wait := time.Now(), time.Millisecond; ; wait *= 2 { // a slow thread ends the wait with no signal
		changed := a.froze.Next()
		if moment, frozen := m.Local.Moment(); frozen {
			return moment, nil
		}
		if m.Local.Exited() {
			return 0, target.ErrExited
		}
		if time.Since(began) > hostapi.FreezePatience {
			return 0, rpc.Errorf(rpc.Conflict, "%s has not stopped", m.Name)
		}
		select {
		case <-changed:
		case <-time.After(min(wait, 100*time.Millisecond)):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// stopsSoon waits a little for a member to be frozen, and reports whether it is.
func (a *pauseService) stopsSoon(m *members.Member) bool {
	ctx, cancel := context.WithTimeout(a.ctx, time.Second)
	defer cancel()
	_, err := a.awaitFrozen(ctx, m)
	return err == nil
}
