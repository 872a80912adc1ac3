package agent

import "time"

// holdStill freezes one member, with the host's clock held, so that a reader can read it
// while the fleet runs. Other hosts wait at the horizon. In a pause it stops a member that runs alone.
func (a *agent) holdStill(m *member) (release func()) {
	a.stills.Add(1) // before the hold, or a scan of the rings could end that
	a.page.Hold()
	a.freezing.Lock()
	defer a.freezing.Unlock()
	if m.stills++; !a.frozen || m.alone {
		a.freezeProcesses(m.PID)
	}
	return func() {
		a.freezing.Lock()
		defer a.freezing.Unlock()
		if m.stills--; m.stills == 0 && (!a.frozen || m.alone) {
			a.freezer.Thaw(m.PID)
		}
		a.stills.Add(-1)
		a.page.Ring()
	}
}

// letRunAlone thaws one member in a pause, with the clock held.
func (a *agent) letRunAlone(m *member) {
	a.freezing.Lock()
	defer a.freezing.Unlock()
	if m.alone = true; m.stills == 0 {
		a.freezer.Thaw(m.PID)
	}
}

// refreeze stops a member that ran alone, unless the pause has ended meanwhile.
func (a *agent) refreeze(m *member) {
	a.freezing.Lock()
	defer a.freezing.Unlock()
	if m.alone = false; a.frozen {
		a.freezeProcesses(m.PID)
	}
}

// readerPatience is how long the fleet is kept waiting for a reader's answer.
const readerPatience = 8 * time.Second
