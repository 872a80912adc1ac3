package pause

import (
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/hostapi"
)

var errSlowReader = fmt.Errorf("the reader did not answer in %v", hostapi.ReaderLimit)

// A Lease keeps one process frozen for a reader, in a pause or not. It is a claim
// on the host's clock, so the other hosts wait at the horizon. Zero is none.
type Lease uint64

// NoProcess is for a lease that only holds the clock.
const NoProcess = 0

type lease struct {
	id       Lease
	pid      int
	deadline time.Time
}

// Lease has a process frozen until Return or Revoke. It is frozen once the machine is Settled.
func (m *Machine) Lease(pid int, now time.Time) (Lease, error) {
	if !m.Heard() {
		return 0, ErrUnheard
	}
	if !m.clock.Keep() {
		if !m.paused { // a pause holds the clock anyway, and Resume asks again
			return 0, ErrStopsOff
		}
		m.Refreeze(pid) // as RunAlone would refuse now
	}
	m.issued++
	m.leases = append(m.leases, lease{m.issued, pid, now.Add(hostapi.ReaderLimit)})
	return m.issued, nil
}

// Return ends a lease, unless it has ended.
func (m *Machine) Return(id Lease) {
	if i := slices.IndexFunc(m.leases, func(l lease) bool { return l.id == id }); i >= 0 {
		m.leases = slices.Delete(m.leases, i, i+1)
		m.rescanIfFree()
	}
}

func (m *Machine) revoke(match func(lease) bool, why error) (found bool) {
	for _, l := range slices.Clone(m.leases) {
		if match(l) {
			found = true
			m.emit(Revoke{l.id, why})
			m.Return(l.id)
		}
	}
	return found
}

// IsRunningOut reports whether a pause has too little of its hold left for a step, as after some daemon's stall.
func (m *Machine) IsRunningOut() bool { return m.paused && !m.clock.Keep() }

// RunAlone thaws one process in the pause, with the clock held, until Refreeze or the
// pause's end. It refuses if the hold is running out, since that process could then end it.
func (m *Machine) RunAlone(pid int) bool {
	if !m.paused || !m.clock.Keep() {
		return false
	}
	m.alone = append(m.alone, pid)
	return true
}

// Refreeze ends RunAlone.
func (m *Machine) Refreeze(pid int) {
	m.alone = slices.DeleteFunc(m.alone, func(other int) bool { return other == pid })
}
