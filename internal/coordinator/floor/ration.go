package floor

import (
	"maps"
	"time"
)

// A user who may not hold the fleet can still take snapshots that pause it. Those of all such users get one share of real time.
const (
	// rationPeriods is the inverse of that share.
	rationPeriods = 10
	// rationBurst is how much a user may take at once, before the share applies.
	rationBurst = time.Second
	// sharedBurst is how much all of them may. It is larger, so that one user's burst leaves room for a colleague.
	sharedBurst = 2 * rationBurst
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

// chargeRation splits the share equally between the users who have yet to repay.
func (m *Machine) chargeRation(user string, lost time.Duration) {
	m.repaid[user] = later(m.repaid[user], m.now)
	m.repaid[user] = m.repaid[user].Add(lost * rationPeriods * time.Duration(len(m.repaid)))
	m.repaidByAll = later(m.repaidByAll, m.now).Add(lost * rationPeriods)
}

func (m *Machine) isOverRation(user string) bool { return m.Rest(user) > rationBurst*rationPeriods }

// Rest returns how long a user needs to repay all of their rationed pauses, and everyone's if those are over the share. A host that is refused
// waits that long, since each refusal costs the fleet a pause too.
func (m *Machine) Rest(user string) time.Duration {
	rest := max(m.repaid[user].Sub(m.now), 0)
	if shared := m.repaidByAll.Sub(m.now); shared > sharedBurst*rationPeriods {
		return max(rest, shared)
	}
	return rest
}

// Rest is the machine's.
func (f *Floor) Rest(user string) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Rest(user)
}
