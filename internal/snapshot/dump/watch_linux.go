package dump

import (
	"cmp"
	"context"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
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
	isFatal    bool          // running out could kill the service too
	life       time.Duration // of the fork with no renewal, or zero for the longest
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
		notify.Sleep(ctx, min(w.periodWith(spare), cmp.Or(w.life, family.ForkLife)/4))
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

// A Guard keeps a process's forks from using up the memory of its cgroups. Each page that the process writes while it has a fork is charged twice.
//
// The agent ends a fork once less than LeastSpare is left. If the kernel might kill the process and not only the fork,
// nothing may depend on the agent. So the process also ends its forks by itself, and they last only a short time with no renewal.
type Guard struct {
	LeastSpare int64
	IsFatal    bool
}

// Headroom is how far a process's usage may rise while it has forks, given what its cgroups have to spare.
func (g Guard) Headroom(spare int64, of proc.Footprint) int64 {
	return spare - g.LeastSpare - of.BelowPeak - of.PageTables
}

// Life is how long a fork may last with no renewal. That covers what its parent cannot see: the growth of other processes in its cgroups.
func (g Guard) Life(headroom int64) time.Duration {
	const neighboursGrowth, least = 1 << 20, 250 * time.Millisecond // in a millisecond
	if !g.IsFatal {
		return family.ForkLife
	}
	return min(max(least, time.Duration(headroom/neighboursGrowth)*time.Millisecond), family.ForkLife)
}

// Renew gives a process a limit for its forks that fits the memory which is spare now, and returns that memory.
func (g Guard) Renew(pid int) (spare int64, _ error) {
	if !g.IsFatal {
		return proc.RecentSpareMemoryOf(pid), nil
	}
	footprint := proc.FootprintOf(pid) // first, so that growth between the two readings counts twice
	spare = proc.RecentSpareMemoryOf(pid)
	headroom := max(0, g.Headroom(spare, footprint))
	return spare, family.GuardForks(pid, footprint.Usage+headroom, min(forkPeriod, time.Duration(headroom/fastestGrowth/8)*time.Millisecond))
}
