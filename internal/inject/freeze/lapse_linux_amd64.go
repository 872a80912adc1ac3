package freeze

import (
	"context"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/clock"
)

// The agent ends a pause whose hold has run out, and its watchdog replaces an agent that hangs.
// If neither does so in time, the holder thaws the services, so that their clock goes on with the fleet's.
// It later continues an agent that a signal has stopped.

// lapseLimit is how long after the hold has run out it continues the agent. That is well after the
// watchdog's turn, and with the longest hold's 6.2 s it is within the 10 s in which a lost pause must end.
const lapseLimit = 3600 * time.Millisecond

// lapsePoll is how soon the holder finds that a grant has shortened the hold.
const lapsePoll = 250 * time.Millisecond

// watchForLapse returns a timer, which each pause must set off. The agent is connected until ctx ends.
func (h *holder) watchForLapse(ctx context.Context, agent int) *time.Timer {
	var timer *time.Timer
	timer = time.AfterFunc(math.MaxInt64, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if !h.paused || ctx.Err() != nil {
			return
		}
		end, err := clock.HoldEnd(h.page) // if the page has been removed, only the agent can tell
		if left := time.Until(end) - expiryLead; left > 0 {
			timer.Reset(min(left, lapsePoll))
			return
		}
		if err == nil {
			h.freezer.ThawAll()
		}
		left := time.Until(end.Add(lapseLimit))
		if left <= 0 {
			_ = unix.Kill(agent, unix.SIGCONT) // this does nothing to one that runs
			left = lapseLimit
		}
		timer.Reset(min(left, lapseLimit))
	})
	return timer
}
