// Package ratelimit limits work whose cost is known only once it is done, such as CPU time.
package ratelimit

import (
	"math"
	"time"

	"golang.org/x/time/rate"
)

// A Debt is a rate.Limiter that is read the other way round: as how long it is until its bucket is full again.
// Its zero value owes nothing. It is for one goroutine at a time.
type Debt struct {
	limiter *rate.Limiter // of microseconds
	last    time.Time     // a Limiter must not be given an earlier time than before
}

// bucket is over half an hour of microseconds, which is more than any debt.
const bucket = math.MaxInt32

// Owed returns how long the debt takes to pay off.
func (d *Debt) Owed(now time.Time) time.Duration {
	if d.limiter == nil {
		return 0
	}
	return time.Duration(math.Round(bucket-d.limiter.TokensAt(now))) * time.Microsecond
}

// Add charges the cost of some work that may take a share of the time. The debt stops at most, and Add reports whether it has.
func (d *Debt) Add(now time.Time, cost time.Duration, share float64, most time.Duration) (isAtMost bool) {
	if d.limiter == nil {
		d.limiter = rate.NewLimiter(rate.Every(time.Microsecond), bucket)
	}
	if now.After(d.last) {
		d.last = now
	}
	room, added := most-d.Owed(d.last), time.Duration(min(float64(cost)/share, float64(most)))
	d.limiter.ReserveN(d.last, int(min(added, room).Round(time.Microsecond).Microseconds()))
	return added >= room
}
