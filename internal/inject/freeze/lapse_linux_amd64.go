package freeze

import (
	"context"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/clock"
)

// The agent ends a pause whose hold has run out, and its watchdog replaces an agent that hangs.
// If a signal has stopped both, the holder continues the agent, or the services would stay frozen.

// lapseLimit is how long after the hold has run out it does so. That is well after the
// watchdog's turn, and with the hold's own length it is within the 10 s in which a lost pause must end.
const lapseLimit = 7500 * time.Millisecond

// watchForLapse returns a timer, which each pause must set to lapseLimit. The agent is connected until ctx ends.
func (h *holder) watchForLapse(ctx context.Context, agent int) *time.Timer {
	var timer *time.Timer
	timer = time.AfterFunc(math.MaxInt64, func() {
		h.mu.Lock()
		paused := h.paused
		h.mu.Unlock()
		if !paused || ctx.Err() != nil {
			return
		}
		end, _ := clock.HoldEnd(h.page) // a page that cannot be read holds nothing
		left := time.Until(end.Add(lapseLimit))
		if left <= 0 {
			_ = unix.Kill(agent, unix.SIGCONT) // this does nothing to one that runs
			left = lapseLimit
		}
		timer.Reset(min(left, lapseLimit))
	})
	return timer
}
