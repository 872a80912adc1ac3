package step

import (
	"cmp"
	"context"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// What a step puts into processes. The runner's lock guards all of it.

// A course is the marks of one step on a host.
type course struct {
	step   uint64
	ctx    context.Context // ends with the step
	cancel context.CancelFunc

	marked  map[*members.Member]*marking
	checked int64 // the fleet time at which it was first checked
}

// A marking is a step's claim on a process's call records.
type marking struct {
	records *token.Process
	placed  bool // the step's location has been armed
}

func newCourse(ctx context.Context, step uint64) *course {
	c := &course{step: step, marked: map[*members.Member]*marking{}}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

// mark makes the step's mark the one that counts in a member, until the step ends.
func (c *course) mark(m *members.Member) (*marking, error) {
	if c.ctx.Err() != nil {
		return nil, ErrOver
	}
	if c.marked[m] != nil {
		return c.marked[m], nil
	}
	records, err := m.Local.CallRecords(m.Local)
	if err != nil {
		return nil, err
	}
	c.marked[m] = &marking{records: records}
	return c.marked[m], records.SetMark(m.Local, token.MarkOf(c.step))
}

// end does nothing to a nil course, which is that of a step for which the fleet only ran.
func (c *course) end() {
	if c == nil {
		return
	}
	c.cancel()
	for m, marking := range c.marked {
		_ = marking.records.SetMark(m.Local, 0) // it fails only if the process is gone
	}
}

// legTraps is the traps and the mark of one leg.
type legTraps struct {
	id       LegID
	name     string // by which its reader knows it
	course   *course
	member   *members.Member
	ctx      context.Context // ends with the leg
	cancel   context.CancelFunc
	ranAlone chan bool

	plan      hostapi.LegPlan // the latest
	mark      token.Goroutine
	goroutine token.Goroutine // that it waits for
}

func newLegTraps(c *course, m *members.Member, name string) *legTraps {
	l := &legTraps{course: c, member: m, name: name, ranAlone: make(chan bool, 1)}
	l.ctx, l.cancel = context.WithCancel(c.ctx)
	return l
}

// arm makes a plan true of the process.
func (l *legTraps) arm(plan hostapi.LegPlan) error {
	if l.ctx.Err() != nil {
		return ErrOver
	}
	l.goroutine = plan.Goroutine
	return cmp.Or(l.moveMark(plan.Mark, plan.Heirs), l.member.Traps.Arm(trap.Breakpoint{ID: l.id, Places: plan.Places, Transient: true}))
}

// moveMark makes the step follow the calls of one goroutine, or of none.
func (l *legTraps) moveMark(to token.Goroutine, heirs bool) error {
	if to == l.mark {
		return nil
	}
	marked, err := l.course.mark(l.member)
	if err != nil {
		return err
	}
	from, mark := l.mark, token.MarkOf(l.course.step)
	if l.mark = to; heirs {
		mark = mark.WithHeirs()
	}
	return cmp.Or(marked.records.MarkGoroutine(l.member.Local, from, 0), marked.records.MarkGoroutine(l.member.Local, to, mark))
}

// show makes readers see a thread that has arrived in the frame, and at the line, that a plan names.
func show(p *parked.Thread, plan hostapi.LegPlan) {
	if p != nil {
		p.Member.ShowStepEnd(p.Hit, plan.Depth, plan.Line)
	}
}

func (l *legTraps) disarm() {
	_ = l.moveMark(token.Goroutine{}, false) // it fails only if the goroutine is gone
	_ = l.member.Traps.Disarm(l.id)          // a trap that stays has its hits let go
	l.cancel()
}
