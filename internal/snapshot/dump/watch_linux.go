package dump

import (
	"context"
	"time"

	"lull.example/lull/internal/base/notify"
)

const (
	// forkPeriod is how often a fork's spare memory is looked at, if the kernel would kill only the fork. With ampleMemory, longestPeriod will do.
	forkPeriod, ampleMemory = 100 * time.Millisecond, 2 << 30
	longestPeriod           = time.Second
	// fastestGrowth is the most bytes that a service is taken to touch for the first time in a millisecond, with several cores and huge pages.
	fastestGrowth = 16 << 20
)

// A memoryWatch follows how much the cgroups of a fork have to spare.
type memoryWatch struct {
	spare      func() int64
	leastSpare int64
	isFatal    bool // running out could kill the service too
}

// awaitShortage returns false if ctx ends first. It calls renew after each look that finds enough.
func (w memoryWatch) awaitShortage(ctx context.Context, renew func()) bool {
	if !w.isFatal {
		notify.Sleep(ctx, forkPeriod)
	}
	for ctx.Err() == nil {
		spare := w.spare()
		if spare < w.leastSpare {
			return true
		}
		renew()
		notify.Sleep(ctx, w.periodWith(spare))
	}
	return false
}

func (w memoryWatch) periodWith(spare int64) time.Duration {
	switch {
	case w.isFatal: // the next look comes before the service could have taken what is spare
		return min(time.Duration(1+(spare-w.leastSpare)/fastestGrowth)*time.Millisecond, longestPeriod)
	case spare > ampleMemory:
		return longestPeriod
	}
	return forkPeriod
}
