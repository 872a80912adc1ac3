package dlv

import (
	"time"

	"lull.example/lull/internal/api"
)

// rounding is more than the times of one trap's hits differ by, and less than a trap takes.
const rounding = 500 * time.Nanosecond

// repeatsTrace reports whether a hit is of the same pass as the last one from its process.
// A tracepoint is changed by setting a new logpoint before the old is cleared, so a pass in between hits both.
func (b *breakpoint) repeatsTrace(hit api.Hit) bool {
	if len(b.fleetIDs) == 1 {
		return false
	}
	last, isKnown := b.lastTraces[hit.Process]
	if isKnown && last.Breakpoint != hit.Breakpoint && last.Goroutine == hit.Goroutine && hit.Time.Sub(last.Time).Abs() < rounding {
		delete(b.lastTraces, hit.Process)
		return true
	}
	b.lastTraces[hit.Process] = hit
	return false
}
