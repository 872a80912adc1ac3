package lend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/snapshot/dump"
)

// These decide whether a member is forked.

const (
	// A process of over largeProcess is not forked again while its earlier forks have over largestBacklog bytes, or one has waited for longestBacklog.
	largeProcess, largestBacklog, longestBacklog = 96 << 20, 1 << 30, 3 * time.Second
	// collapsePatience is how long a snapshot that holds no request waits for its process's first collapse.
	collapsePatience = 3 * time.Second
)

// errPastPace says that a process cannot be forked just now, and soon can. A pause would not be worth its price.
var errPastPace = errors.New("it is too large to be copied whole this often")

// errUncollapsed is errPastPace for the first time.
var errUncollapsed = fmt.Errorf("%.0wits heap was still being made ready for forks", errPastPace)

// A forkPlan is the room for one fork, and how to make it.
type forkPlan struct {
	footprint proc.Footprint
	time      time.Duration // for which the process will stand still
	guard     dump.Guard
	life      time.Duration
	free      func()
}

// planFork says why a member is not to be forked now. Otherwise it makes room for the fork, until free is called.
func (a *Copies) planFork(m *members.Member, isFrozen bool) (plan forkPlan, err error) {
	if err := a.slowForks.check(m.Incarnation, time.Now()); err != nil && !isFrozen {
		return plan, err
	}
	footprint, known := proc.FootprintOf(m.PID), a.fitness.of(m, fitnessLife)
	if known.spare < 2*footprint.Written+8*leastSpare { // it may have grown since
		known = a.fitness.of(m, 0)
	}
	if known.err != nil {
		return plan, fmt.Errorf("it cannot be forked: %w", known.err)
	}
	backlog, age := a.forks.backlogOf(m.PID)
	plan.footprint = footprint
	plan.guard, plan.life = known.guard, known.guard.Life(known.guard.Headroom(known.spare, footprint))
	plan.free, err = a.forks.reserve(m.PID, known, footprint)
	if err != nil || isFrozen {
		return plan, err
	}
	plan.time = a.heaps.forkTime(m, footprint)
	switch {
	case plan.time > longestFork && !a.heaps.willCollapse(m):
		err = tooLarge(footprint)
	case plan.time > longestFork && a.heaps.of(m).collapsed.IsZero():
		err = errUncollapsed
	case plan.time > longestFork, footprint.Written > largeProcess && (backlog > largestBacklog || age > longestBacklog):
		err = errPastPace
	}
	if err != nil {
		plan.free()
	}
	return plan, err
}

func tooLarge(of proc.Footprint) error {
	what, why := fmt.Sprintf("%d MiB", of.Written>>20), "the kernel would not give it huge pages"
	if of.PageTables*512 > 2*of.Written {
		what = fmt.Sprintf("%d KiB of page tables", of.PageTables>>10)
	}
	if !freeze.MayCollapse() {
		why = "huge pages need Linux 6.1 and an agent with CAP_SYS_NICE"
	}
	return fmt.Errorf("its %s are too many to fork unnoticed, and %s", what, why)
}

// beginFork does what must come just before a planned fork.
func (a *Copies) beginFork(m *members.Member, plan forkPlan) error {
	if plan.guard.IsFatal {
		if _, err := plan.guard.Renew(m.PID); err != nil {
			return err
		}
	}
	if plan.time > seenFork && !a.Dip(plan.time, seenFork) && plan.time > plainFork {
		return fmt.Errorf("%.0wits host's clock could not hide a fork of %d ms just then", errPastPace, plan.time.Milliseconds())
	}
	return nil
}

// awaitCollapse waits a while for a member's first collapse, if its fork needs that.
func (a *Copies) awaitCollapse(ctx context.Context, m *members.Member) {
	const period = 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, collapsePatience)
	defer cancel()
	for ctx.Err() == nil && errors.Is(a.whyUnforked(m), errUncollapsed) {
		a.heaps.hurry(m)
		notify.Sleep(ctx, period)
	}
}

// whyUnforked is planFork for a running member, but keeps no room.
func (a *Copies) whyUnforked(m *members.Member) error {
	plan, err := a.planFork(m, false)
	if err == nil {
		plan.free()
	}
	return err
}

// CheckGlance answers the call of that name. It also does the work that would make a member's first glance slow.
func (a *Copies) CheckGlance(_ context.Context, isWanted bool) (list []hostapi.Forkable, _ error) {
	if !isWanted {
		return nil, nil
	}
	a.heaps.want()
	for _, m := range a.Members.Living() {
		if m.Local == nil {
			continue
		}
		_, err := m.Local.CallRecords(m.Local)
		member := hostapi.Forkable{Group: m.Group, HasLinks: err == nil}
		err = a.checkGlance(m)
		switch {
		case m.Local.Exited():
			continue
		case errors.Is(err, errUncollapsed):
			member.IsPreparing = true
			a.heaps.hurry(m)
		case err != nil && !errors.Is(err, errPastPace):
			member.Problem = fmt.Sprintf("%s: %v", m.Name, err)
		}
		list = append(list, member)
	}
	return list, nil
}

func (a *Copies) checkGlance(m *members.Member) error {
	planned, err := dump.PlanGlance(sourceOf(m))
	if err != nil {
		return nil //nolint:nilerr // it is ending
	}
	a.fitness.of(m, time.Second)
	_, err = planned.OpenFiles()
	return cmp.Or(err, planned.CheckShared(), a.whyUnforked(m))
}
