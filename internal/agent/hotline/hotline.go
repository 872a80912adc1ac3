// Package hotline erases the time that a process spends in a burst of traps. Each pass of a breakpoint
// takes some microseconds, even if its condition is false, so a loop of a millisecond can take a second.
package hotline

import (
	"context"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
)

const (
	// A burst is burstPasses within burstTime. That is a tenth of one thread's time on a fast machine.
	// One thread can still make a burst on a slow one, with traps of up to 19 µs.
	burstPasses = 4096
	burstTime   = 80 * time.Millisecond
	// lookPeriod is how long the clock stays held for a thread that has left the loop, or waits to read the clock.
	lookPeriod = 2 * time.Millisecond
	// mostPasses or longestBurst end the erasing for a line that is always hot. The fleet would otherwise never run.
	mostPasses   = 1_000_000
	longestBurst = 6 * time.Second
	// restTime is how long such a line must cool down before its bursts are erased again.
	restTime = 10 * time.Second
)

// A Process is one member, and its host's clock.
type Process interface {
	// Passes counts its traps.
	Passes() int64
	// Hold stops the fleet's clock until release is called. It returns nil if that cannot be done now.
	Hold() (release func())
	// Breakpoints returns those that are armed, by their ids.
	Breakpoints() map[int]Breakpoint
	// Suspend takes a breakpoint out of the host's processes, and tells its owner.
	Suspend(id int)
}

// An Eraser follows one process. Its zero value is ready for use.
type Eraser struct {
	isAtWork atomic.Bool // the rest then belongs to erase

	since     time.Time // of the count that follows
	passes    int64
	restUntil time.Time
}

// Look begins to erase if the process is in a burst. It is for one goroutine at a time, and does not wait.
func (e *Eraser) Look(ctx context.Context, p Process, budget *Budget) {
	if e.isAtWork.Load() || !e.isBursting(p.Passes()) {
		return
	}
	e.isAtWork.Store(true)
	go func() {
		defer e.isAtWork.Store(false)
		if time.Now().Before(e.restUntil) {
			watch := newWatch(p) // nothing is erased, but rationed breakpoints are still suspended
			notify.Sleep(ctx, burstTime/4)
			watch.look()
		} else if erase(ctx, p, budget) {
			return
		}
		e.restUntil = time.Now().Add(restTime)
	}()
}

func (e *Eraser) isBursting(passes int64) bool {
	if passes != e.passes && time.Since(e.since) > burstTime {
		e.since, e.passes = time.Now(), passes
	}
	return passes-e.passes >= burstPasses
}

// erase holds the clock whenever the process traps, and reports whether the burst has ended.
func erase(ctx context.Context, p Process, budget *Budget) (hasEnded bool) {
	var release func()
	letGo := func() {
		if release != nil {
			release()
			release = nil
		}
	}
	defer letGo()
	const busyPasses = int64(burstPasses * lookPeriod / burstTime)
	began, first := time.Now(), p.Passes()
	watch := newWatch(p)
	for lastBusy, lastLook, holds := began, began, watch.hasOnlyHolders(); time.Since(lastBusy) < burstTime; {
		if p.Passes()-first > mostPasses || time.Since(began) > longestBurst || !budget.spend(time.Since(lastLook)) || ctx.Err() != nil {
			return false
		}
		lastLook = time.Now()
		if !holds {
			letGo()
		} else if release == nil {
			release = p.Hold()
		}
		before := p.Passes()
		notify.Sleep(ctx, lookPeriod)
		isBusy := p.Passes()-before >= busyPasses
		if isBusy {
			lastBusy = time.Now()
		}
		holds = watch.look() >= busyPasses && isBusy
	}
	return true
}
