package freeze

import (
	"slices"
	"time"

	"lull.example/lull/internal/inject/clock"
)

// Outside a pause, a process is frozen under a hold of its host's clock, and that hold runs out
// by itself. The agent thaws the process first. If the agent hangs, the holder does.

// expiryLead is how long before a hold runs out the holder thaws. The agent has had its turn by then.
const expiryLead = 20 * time.Millisecond

// guard notes that some processes are frozen, so that they thaw before the hold runs out. It needs h.mu.
func (h *holder) guard(pids []int) {
	if h.paused || len(pids) == 0 {
		return
	}
	h.loose = append(without(h.loose, pids), pids...)
	if !h.guarding {
		h.guarding = true
		go h.guardHold()
	}
}

// guardHold runs until no process is frozen outside a pause. Each grant makes the hold last longer.
func (h *holder) guardHold() {
	for {
		until, _ := clock.HeldUntil(h.page)
		left := time.Until(until) - expiryLead
		h.mu.Lock()
		if left <= 0 && !until.IsZero() {
			h.freezer.Thaw(h.loose...)
			h.loose = nil
		}
		h.guarding = left > 0 && len(h.loose) > 0
		goesOn := h.guarding
		h.mu.Unlock()
		if !goesOn {
			return
		}
		time.Sleep(left)
	}
}

func without(pids, removed []int) []int {
	return slices.DeleteFunc(pids, func(pid int) bool { return slices.Contains(removed, pid) })
}
