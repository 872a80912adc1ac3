package hotline

import (
	"sync"
	"time"

	"lull.example/lull/internal/base/ratelimit"
)

// The whole fleet waits while a burst is erased. So a host may take mostSaved at once, and after that one part in budgetShare of real time.
const (
	mostSaved   = 6 * time.Second
	budgetShare = 20
)

// A Budget is shared by a host's erasers. Its zero value is full.
type Budget struct {
	mu   sync.Mutex
	debt ratelimit.Debt
}

// spend takes some time, and reports whether any is left.
func (b *Budget) spend(held time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	const longestDebt = 30 * time.Minute
	b.debt.Add(time.Now(), held, 1.0/budgetShare, longestDebt)
	return b.debt.Owed(time.Now()) < mostSaved*budgetShare
}
