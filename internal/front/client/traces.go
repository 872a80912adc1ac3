package client

import (
	"context"
	"time"

	"lull.example/lull/internal/api"
)

// rounding is more than the times of one trap's hits differ by, and less than a trap takes.
const rounding = 500 * time.Nanosecond

// Traces has each process's last hit of one logpoint, in any of its versions.
// A logpoint is changed by setting a new one before the old is cleared, so a pass in between hits both.
type Traces map[string]api.Hit

// Repeats reports whether a hit is of the same pass as the last one from its process.
func (s *Session) Repeats(t Traces, hit api.Hit) bool {
	last, isKnown := t[hit.Process]
	if isKnown && last.Breakpoint != hit.Breakpoint && last.Goroutine == hit.Goroutine && hit.Time.Sub(last.Time).Abs() < rounding &&
		s.mayOverlap(last.Breakpoint, hit.Breakpoint) {
		delete(t, hit.Process)
		return true
	}
	t[hit.Process] = hit
	return false
}

// mayOverlap reports whether anything may have run while two versions of a logpoint were both set.
// Times alone cannot tell, since the clock stands still through the steps of a pause.
func (s *Session) mayOverlap(a, b int) bool {
	s.settings.mu.Lock()
	defer s.settings.mu.Unlock()
	cleared := s.settings.clearedAt[min(a, b)]
	return cleared == 0 || s.settings.setAt[max(a, b)] < cleared
}

// stopFor returns the number of the fleet's stop, or zero if it runs. It asks only for a logpoint.
func (s *Session) stopFor(ctx context.Context, spec api.BreakpointSpec) (uint64, error) {
	if spec.Log == "" {
		return 0, nil
	}
	state, err := s.State(ctx)
	if err != nil || state.State != api.Paused {
		return 0, err
	}
	return state.Stop, nil
}
