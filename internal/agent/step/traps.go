package step

import (
	"cmp"
	"context"
	"time"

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
	record string          // as in a hostapi.StepID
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

func newCourse(ctx context.Context, id hostapi.StepID) *course {
	c := &course{step: id.Step, record: id.Record, marked: map[*members.Member]*marking{}}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

// claim makes a step's mark count in a member, until the step ends.
func (r *Runner) claim(c *course, m *members.Member) (*marking, error) {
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
	return c.marked[m], r.writeMarks(m, records)
}

// writeMarks tells a member which marks count.
func (r *Runner) writeMarks(m *members.Member, records *token.Process) error {
	var first token.Mark // the user's, if there is one, since only that awaits calls
	var all []token.Mark
	for _, c := range r.courses {
		if c.marked[m] == nil {
			continue
		}
		all = append(all, token.MarkOf(c.step))
		if first == 0 || c.record == "" {
			first = token.MarkOf(c.step)
		}
	}
	return records.SetMark(m.Local, first, all...)
}

func (r *Runner) endCourse(step uint64) {
	c := r.courses[step]
	if c == nil { // the fleet only ran for it
		return
	}
	delete(r.courses, step)
	c.cancel()
	for m, marking := range c.marked {
		_ = r.writeMarks(m, marking.records) // it fails only if the process is gone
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
	renewed   time.Time       // when its reader last heard of it, or earlier
	mark      token.Goroutine
	markedAs  token.Mark
	goroutine token.Goroutine // that it waits for
}

func newLegTraps(c *course, m *members.Member, name string) *legTraps {
	l := &legTraps{course: c, member: m, name: name, renewed: time.Now(), ranAlone: make(chan bool, 1)}
	l.ctx, l.cancel = context.WithCancel(c.ctx)
	return l
}

// arm makes a plan true of the process.
func (r *Runner) arm(l *legTraps, plan hostapi.LegPlan) error {
	if l.ctx.Err() != nil {
		return ErrOver
	}
	l.goroutine = plan.Goroutine
	return cmp.Or(r.moveMark(l, plan.Mark, plan.Heirs), l.member.Traps.Arm(trap.Breakpoint{ID: l.id, Places: plan.Places, Transient: true}))
}

// moveMark makes the step follow the calls of one goroutine, or of none.
func (r *Runner) moveMark(l *legTraps, to token.Goroutine, heirs bool) error {
	if to == l.mark {
		return nil
	}
	marked, err := r.claim(l.course, l.member)
	if err != nil {
		return err
	}
	from := l.mark
	l.mark, l.markedAs = to, token.MarkOf(l.course.step)
	if heirs {
		l.markedAs = l.markedAs.WithHeirs()
	}
	var left token.Mark
	for _, other := range r.legs {
		if other.member == l.member && other.mark == from && other.course != l.course {
			left = other.markedAs
		}
	}
	return cmp.Or(marked.records.MarkGoroutine(l.member.Local, from, left), marked.records.MarkGoroutine(l.member.Local, to, l.markedAs))
}

// show makes readers see a thread that has arrived in the frame, and at the line, that a plan names.
func show(p *parked.Thread, plan hostapi.LegPlan) {
	if p != nil {
		p.Member.ShowStepEnd(p.Hit, plan.Depth, plan.Line)
	}
}

func (r *Runner) disarm(l *legTraps) {
	_ = r.moveMark(l, token.Goroutine{}, false) // it fails only if the goroutine is gone
	_ = l.member.Traps.Disarm(l.id)             // a trap that stays has its hits let go
	l.cancel()
}
