package floor

import (
	"context"
	"slices"
	"strings"

	"lull.example/lull/internal/horizon/pacer"
)

// A snapshot keeps the fleet paused with no hold, for as long as its processes are being
// copied. A record then takes its turn like any hit, under a holder that nobody is shown.
// While only these keep the pause, everyone is told that the fleet runs.

// What a snapshot's maker reports.
type (
	// Copy keeps the pause for the copying of a record's step, if that is still the current hit.
	Copy struct{ Hit string }
	// Copied says that a hit's processes may run again.
	Copied struct{ Hit string }
	// Recorded ends a record's turn, or its wait for one.
	Recorded struct{ Holder }
)

const recorderPrefix = "the record of hit " // no user's name has a space

// Recorder returns the holder that records the steps from a hit.
func Recorder(hit string) Holder { return Holder{User: recorderPrefix + hit} }

func (h Holder) records() bool { return strings.HasPrefix(h.User, recorderPrefix) }

func (h *Hit) isShown() bool { return h != nil && !h.Holder.records() }

// holder is whoever has the stop while the hit is the current one.
func (h *Hit) holder() Holder {
	if h.Holder.records() {
		return h.Holder
	}
	return Holder{h.Owner, h.Holder.Session}
}

// isHeld reports whether some user holds the pause.
func (m *Machine) isHeld() bool {
	return slices.ContainsFunc(m.holds, func(h hold) bool { return !h.records() })
}

func (m *Machine) copy(hit string) {
	if m.current != nil && m.current.ID == hit {
		m.copying = append(m.copying, hit)
	}
}

func (m *Machine) copied(hit string) {
	if !slices.Contains(m.copying, hit) {
		return
	}
	m.copying = slices.DeleteFunc(m.copying, func(other string) bool { return other == hit })
	m.version++
	m.resumeIfFree()
}

func (m *Machine) recorded(by Holder) {
	m.dequeue(func(hit *Hit) bool { return hit.Holder == by })
	m.release(func(h hold) bool { return h.Holder == by }, m.notice)
}

func (m *Machine) resumeIfFree() {
	if len(m.holds) == 0 && len(m.copying) == 0 {
		m.emit(Resume{m.pause, pacer.Normal})
		m.clear()
	}
}

// AwaitCopies waits until no process is being copied, so that a step may let them run.
func (f *Floor) AwaitCopies(ctx context.Context) {
	_ = f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return len(f.machine.copying) == 0
	})
}

// AwaitTurn returns the hit from which a recorder may step. It is nil if its turn is lost, or ctx ends first.
func (f *Floor) AwaitTurn(ctx context.Context, recorder Holder) (turn *Hit) {
	_ = f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		m := f.machine
		if m.current == nil || m.current.Holder != recorder {
			return !slices.ContainsFunc(m.queue, func(hit *Hit) bool { return hit.Holder == recorder })
		}
		if m.stopped {
			turn = m.current
		}
		return m.stopped
	})
	return turn
}
