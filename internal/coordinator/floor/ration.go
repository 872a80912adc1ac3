package floor

import (
	"maps"
	"time"
)

// A user who may not hold the fleet can still take snapshots that pause it. Together those get a share of real time.
const (
	// rationPeriods is the inverse of that share.
	rationPeriods = 10
	// rationBurst is how much a user may take at once, before the share applies.
	rationBurst = time.Second
	// resumeCost is about what the fleet loses after each pause, while its clock regains its speed.
	resumeCost = 100 * time.Millisecond
)

// chargeRations bills the time since the last event to each user whose rationed snapshot kept the pause, unless someone held it anyway.
func (m *Machine) chargeRations(now time.Time) {
	maps.DeleteFunc(m.repaid, func(_ string, at time.Time) bool { return at.Before(m.now) })
	if len(m.holds) > 0 {
		return
	}
	charged := map[string]bool{}
	for _, j := range m.jobs {
		if user := j.user.User; j.hit.IsRationed && j.copies() && !charged[user] {
			charged[user] = true
			m.chargeRation(user, now.Sub(m.now))
		}
	}
}

func (m *Machine) chargeRation(user string, lost time.Duration) {
	m.repaid[user] = later(m.repaid[user], m.now).Add(lost * rationPeriods)
}

func (m *Machine) isOverRation(user string) bool { return m.Rest(user) > rationBurst*rationPeriods }

// Rest returns how long a user needs to repay all of their rationed pauses. A host that is refused
// waits that long, since each refusal costs the fleet a pause too.
func (m *Machine) Rest(user string) time.Duration {
	return max(m.repaid[user].Sub(m.now), 0)
}

// Rest is the machine's.
func (f *Floor) Rest(user string) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Rest(user)
}
