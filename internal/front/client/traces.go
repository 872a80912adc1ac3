package client

import (
	"time"

	"lull.example/lull/internal/api"
)

// rounding is more than the times of one trap's hits differ by, and less than a trap takes.
const rounding = 500 * time.Nanosecond

// Traces has each process's last hit of one logpoint, in any of its versions.
// A logpoint is changed by setting a new one before the old is cleared, so a pass in between hits both.
type Traces map[string]api.Hit

// Repeats reports whether a hit is of the same pass as the last one from its process.
func (t Traces) Repeats(hit api.Hit) bool {
	last, isKnown := t[hit.Process]
	if isKnown && last.Breakpoint != hit.Breakpoint && last.Goroutine == hit.Goroutine && hit.Time.Sub(last.Time).Abs() < rounding {
		delete(t, hit.Process)
		return true
	}
	t[hit.Process] = hit
	return false
}
