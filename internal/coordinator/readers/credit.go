package readers

import (
	"sync"
	"time"

	"lull.example/lull/internal/hostapi"
)

// Credit bounds how long the fleet stands still for a reader that tests conditions and does not answer.
// All passes of a build share one deadline, so that they cannot hold the fleet in turn. Those that are
// refused are captured and tested later, and the first answer restores the credit. Its zero value is ready.
type Credit struct {
	mu     sync.Mutex
	endsAt map[string]time.Time // by build, while its reader owes an answer
}

// Deadline returns until when a pass may hold the fleet for its test. That may be past.
func (c *Credit) Deadline(build string, now time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.endsAt == nil {
		c.endsAt = map[string]time.Time{}
	}
	if c.endsAt[build].IsZero() {
		c.endsAt[build] = now.Add(hostapi.TestLimit)
	}
	return c.endsAt[build]
}

// Answered says that a build's reader has read a pass.
func (c *Credit) Answered(build string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.endsAt, build)
}
