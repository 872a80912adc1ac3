// Package budget rations the CPU that breakpoints may take from a machine while
// its services run.
//
// Work runs up a debt, which time pays off. While under half of the credit is in
// use, anyone may work. The other half is kept for breakpoints that are within an
// equal share, so a hot line cannot crowd out a quiet one.
package budget

import (
	"maps"
	"sync"
	"time"
)

// A limit is a share of the cores. The debt may be what that pays off in credit.
type limit struct {
	share  float64
	credit time.Duration
}

// The first limit is for the long run. The second spreads a burst out, so that even that
// fits on a machine which is 70% busy.
var limits = [...]limit{{0.08, 10 * time.Second}, {0.15, time.Second}}

const (
	firstEstimate = time.Millisecond
	// Work counts as at most this much, or four times the usual. What is slow only
	// once is the loading of symbols, which must not cost the next hits their stacks.
	alwaysCounted = 10 * time.Millisecond
	// ownCredit lets a breakpoint take several turns of its equal share at once.
	ownCredit = 400 * time.Millisecond
	// A refusal has a cost too, so each breakpoint is asked to stay away this long for each that competes.
	retryEach = 5 * time.Millisecond
)

// A Budget is safe for concurrent use.
type Budget struct {
	cores float64

	mu       sync.Mutex
	paidAt   [len(limits)]time.Time
	accounts map[int]*account // of the breakpoints that have lately asked
	swept    time.Time
}

type account struct {
	asked     time.Time
	estimate  time.Duration
	paidAt    time.Time // of its debt to its equal share
	notBefore time.Time
}

// New returns the budget of a machine with so many cores.
func New(cores int) *Budget { return &Budget{cores: float64(cores), accounts: map[int]*account{}} }

// A Loan is leave to do one piece of work. Repay it once.
type Loan struct {
	budget   *Budget
	account  *account
	reserved time.Duration
	ownShare bool
}

// Begin asks to start new work for a breakpoint. It returns nil if that must be left undone.
func (b *Budget) Begin(breakpoint int) *Loan {
	return b.lend(breakpoint, func(a *account, now time.Time) bool { return b.wait(a, now) == 0 })
}

// Continue asks to do a part of work that began elsewhere. That would be wasted by
// a refusal, so only the end of all credit brings one. Pass Wait on to where it began.
func (b *Budget) Continue(breakpoint int) *Loan {
	return b.lend(breakpoint, func(_ *account, now time.Time) bool { return b.untilBelow(1, now) == 0 })
}

func (b *Budget) lend(breakpoint int, may func(*account, time.Time) bool) *Loan {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	a := b.account(breakpoint, now)
	if !may(a, now) {
		return nil
	}
	loan := &Loan{budget: b, account: a, reserved: a.estimate, ownShare: b.untilBelow(0.5, now) > 0}
	loan.charge(loan.reserved, now)
	return loan
}

// Repay says what the work cost.
func (l *Loan) Repay(cost time.Duration) {
	l.budget.mu.Lock()
	defer l.budget.mu.Unlock()
	cost = min(cost, max(alwaysCounted, 4*l.account.estimate))
	l.account.estimate += (cost - l.account.estimate) / 4
	l.charge(cost-l.reserved, time.Now())
}

func (l *Loan) charge(cost time.Duration, now time.Time) {
	b := l.budget
	owe := func(paidAt *time.Time, share float64) {
		*paidAt = now.Add(max(0, paidAt.Sub(now)) + time.Duration(float64(cost)/share/b.cores))
	}
	for i, limit := range limits {
		owe(&b.paidAt[i], limit.share)
	}
	if l.ownShare {
		owe(&l.account.paidAt, limits[0].share/2/float64(max(1, len(b.accounts))))
	}
}

// Wait says how long a breakpoint should stay away. It is zero if Begin would agree now.
func (b *Budget) Wait(breakpoint int) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	return b.wait(b.account(breakpoint, now), now)
}

// Postpone makes a breakpoint wait, because another machine has asked for that.
func (b *Budget) Postpone(breakpoint int, wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if a := b.account(breakpoint, now); wait > a.notBefore.Sub(now) {
		a.notBefore = now.Add(min(wait, limits[0].credit))
	}
}

func (b *Budget) wait(a *account, now time.Time) time.Duration {
	untilOwn := max(a.paidAt.Sub(now)-ownCredit, b.untilBelow(1, now))
	wait := min(untilOwn, b.untilBelow(0.5, now))
	if wait > 0 {
		wait = max(wait, retryEach*time.Duration(len(b.accounts)))
	}
	return max(wait, a.notBefore.Sub(now), 0)
}

// untilBelow says how long it is until at most a part of the credit is in use.
func (b *Budget) untilBelow(part float64, now time.Time) (wait time.Duration) {
	for i, limit := range limits {
		wait = max(wait, max(0, b.paidAt[i].Sub(now))-time.Duration(part*float64(limit.credit)))
	}
	return wait
}

func (b *Budget) account(breakpoint int, now time.Time) *account {
	if now.Sub(b.swept) > time.Second {
		b.swept = now
		maps.DeleteFunc(b.accounts, func(_ int, a *account) bool { return now.Sub(a.asked) > limits[0].credit && now.After(a.paidAt) })
	}
	a := b.accounts[breakpoint]
	if a == nil {
		a = &account{estimate: firstEstimate, paidAt: now, notBefore: now}
		b.accounts[breakpoint] = a
	}
	a.asked = now
	return a
}
