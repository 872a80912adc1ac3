package governor

import (
	"os"

	"lull.example/lull/internal/base/proc"
)

const (
	// fullUse is the share of its cores above which a host has no room for the clock's rounds.
	fullUse = 0.7
	// With roomyCores for each agent, the rounds take too small a share to matter.
	roomyCores = 8
)

// A CoreWatch tells whether the agent competes with its services for cores. It is for one goroutine.
type CoreWatch struct {
	busy, total float64
	throttled   int
}

// Full reports whether the agent's cores were nearly full since the last call, or its
// quota ran out. The agents are those that share the machine.
func (w *CoreWatch) Full(agents int) bool {
	if proc.Cores >= roomyCores*max(agents, 1) {
		return false
	}
	last := *w
	w.busy, w.total = coreSeconds()
	w.throttled = throttlesOf(os.Getpid())
	return last.total > 0 && (w.throttled > last.throttled || w.busy-last.busy > fullUse*(w.total-last.total))
}
