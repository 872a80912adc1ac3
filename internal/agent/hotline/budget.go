package hotline

import (
	"sync"
	"time"
)

// The whole fleet waits while a burst is erased. So a host may take mostSaved at once, and after that one part in budgetShare of real time.
const (
	mostSaved   = 6 * time.Second
	budgetShare = 20
)

// A Budget is shared by a host's erasers. Its zero value is full.
type Budget struct {
	mu       sync.Mutex
	refilled time.Time // when it is full again
}

// spend takes some time, and reports whether any is left.
func (b *Budget) spend(held time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := max(0, time.Until(b.refilled)) + held*budgetShare
	b.refilled = time.Now().Add(owed)
	return owed < mostSaved*budgetShare
}
