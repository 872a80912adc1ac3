package agent

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/budget"
)

// Around the reading itself, a hit or a call costs a trap, wake-ups and system calls,
// and then about half as much again in collection, copies and storage.
const (
	fixedCost    = 200 * time.Microsecond
	costInHalves = 3
)

// spend does work on a loan, and repays that with the CPU time that it took.
func spend(loan *budget.Loan, work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	work()
	loan.Repay(fixedCost + (threadTime()-began)*costInHalves/2)
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // a known clock cannot fail
	return time.Duration(now.Nano())
}

// onBudget does work for a hit, unless the host can spare no more CPU for its breakpoint.
func (a *agent) onBudget(p *parkedHit, work func()) (done bool) {
	loan := a.budget.Begin(int(p.Breakpoint))
	if loan != nil {
		spend(loan, work)
	}
	a.passOnWait(p)
	return loan != nil
}

// passOnWait spares threads a wait at a breakpoint whose hits would not be read.
func (a *agent) passOnWait(p *parkedHit) {
	if wait := a.budget.Wait(int(p.Breakpoint)); wait > 0 {
		until := a.page.Real() + int64(wait)
		for _, m := range a.members.all() {
			if m.traps != nil && m.Group == p.member.Group {
				m.traps.Postpone(p.Breakpoint, until)
			}
		}
	}
}
