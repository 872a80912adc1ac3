package freeze

import (
	"sync"
	"time"
)

// A sinceCache spares a trip to the holder for each check that a process is still frozen. It works
// only in a pause, since at other times the holder may thaw a process by itself.
type sinceCache struct {
	mu      sync.Mutex
	byPID   map[int]time.Time // nil outside a pause
	thawing int               // calls that are under way
	changes int               // counts pauses and thaws, so that an answer from before one is not kept
}

func (c *sinceCache) get(pid int, ask func() (time.Time, error)) (time.Time, error) {
	c.mu.Lock()
	since, isKnown := c.byPID[pid]
	changes := c.changes
	c.mu.Unlock()
	if isKnown {
		return since, nil
	}
	since, err := ask()
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.byPID != nil && c.changes == changes && c.thawing == 0 {
		c.byPID[pid] = since
	}
	return since, err
}

func (c *sinceCache) beginPause() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byPID = map[int]time.Time{}
	c.changes++
}

// beginThaw forgets every process, and learns of none until end is called.
func (c *sinceCache) beginThaw(endsPause bool) (end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.byPID)
	if endsPause {
		c.byPID = nil
	}
	c.thawing++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.thawing--
		c.changes++
	}
}
