package floor

import "time"

// An allowance is the time that a step or a job has left. Time in which it waits for others does not count.
type allowance struct {
	end       time.Time
	suspended time.Time // since when, or zero
}

// suspend stops or starts the count.
func (a *allowance) suspend(waits bool, now time.Time) {
	a.end, a.suspended = a.endAsOf(now), time.Time{}
	if waits {
		a.suspended = now
	}
}

// endAsOf returns when it would run out with no more waiting.
func (a *allowance) endAsOf(now time.Time) time.Time {
	if a.suspended.IsZero() {
		return a.end
	}
	return a.end.Add(now.Sub(a.suspended))
}

// due returns the zero time while the count is stopped.
func (a *allowance) due() time.Time {
	if a.suspended.IsZero() {
		return a.end
	}
	return time.Time{}
}

// hasPassed is false of the zero time.
func (m *Machine) hasPassed(due time.Time) bool { return !due.IsZero() && !m.now.Before(due) }

// suspendAllowances follows each event.
func (m *Machine) suspendAllowances() {
	for _, s := range m.allSteps() {
		s.time.suspend(s.needsFleet && m.pause != 0, m.now)
	}
	for _, j := range m.jobs {
		waits := j.record != nil && !j.record.step.runsAlone() && (len(m.holds) > 0 || m.runsAlone())
		j.time.suspend(waits, m.now)
	}
}
