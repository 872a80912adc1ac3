package agent

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

var errLegOver = errors.New("the step is over")

// A leg is the part of a step that one goroutine makes.
type leg struct {
	step   uint64
	trapID uint32
	member *members.Member

	ended      <-chan struct{}
	cancel     func()
	progressed chan struct{} // a hit has been let go
	busy       atomic.Bool   // a hit is being looked at
	finished   atomic.Bool   // its end is the end of the step

	name  string // by which its reader knows it
	vital bool

	advancing sync.Mutex // for the reader, which takes one hit at a time; taken before mu

	mu        sync.Mutex
	over      bool
	mark      token.Goroutine
	goroutine token.Goroutine
}

// arm makes a plan true of the process.
func (l *leg) arm(plan hostapi.LegPlan) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.over {
		return errLegOver
	}
	l.goroutine = plan.Goroutine
	return cmp.Or(l.moveMark(plan.Mark, plan.Heirs), l.member.Traps.Arm(trap.Breakpoint{ID: l.trapID, Places: plan.Places, Transient: true}))
}

// moveMark makes the step follow the calls of one goroutine, or of none. It needs l.mu.
func (l *leg) moveMark(to token.Goroutine, heirs bool) error {
	if to == l.mark {
		return nil
	}
	records, err := l.member.Local.CallRecords(l.member.Local)
	if err != nil {
		return err
	}
	from, mark := l.mark, token.MarkOf(l.step)
	if l.mark = to; heirs {
		mark = mark.WithHeirs()
	}
	return cmp.Or(records.MarkGoroutine(l.member.Local, from, 0), records.MarkGoroutine(l.member.Local, to, mark))
}

func (l *leg) awaited() token.Goroutine {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.goroutine
}

func (l *leg) isOver() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.over
}

func (l *leg) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.over {
		l.over = true
		_ = l.moveMark(token.Goroutine{}, false) // it fails only if the goroutine is gone
		_ = l.member.Traps.Disarm(l.trapID)      // a trap that stays has its hits let go
		l.cancel()
	}
}

// stepTable holds the legs that are armed on a host. Its zero value is ready.
type stepTable struct {
	mu      sync.Mutex
	legs    map[uint32]*leg // by trap ID
	made    uint32
	marked  map[*members.Member]*marking
	checked struct {
		step  uint64
		since int64
	} // the fleet time at which a step was first checked
	lastOver uint64    // steps up to this one have ended
	running  time.Time // until then, the fleet runs for a step
}

// add gives a leg its trap ID. The leg of a step that has ended is closed at once.
func (t *stepTable) add(l *leg) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.legs == nil {
		t.legs = map[uint32]*leg{}
		t.made = uint32(time.Now().UnixMilli()) // unlike the IDs in an earlier agent's hits
	}
	t.made++
	l.trapID = members.EntryTrap + 1 + t.made%(1<<30)
	if l.step <= t.lastOver {
		l.close()
		return
	}
	t.legs[l.trapID] = l
}

func (t *stepTable) find(trapID uint32) *leg {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.legs[trapID]
}

func (t *stepTable) remove(l *leg) {
	l.close()
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.legs, l.trapID)
}

// end removes the legs of all steps up to one.
func (t *stepTable) end(step uint64) {
	t.mu.Lock()
	if step > t.lastOver {
		t.lastOver, t.running = step, time.Time{}
	}
	for m, marking := range t.marked {
		if marking.step <= step {
			_ = marking.records.SetMark(m.Local, 0) // it fails only if the process is gone
			delete(t.marked, m)
		}
	}
	legs := slices.Collect(maps.Values(t.legs))
	t.mu.Unlock()
	for _, l := range legs {
		if l.step <= step {
			t.remove(l)
		}
	}
}

// A marking is a step's claim on a process's call records.
type marking struct {
	step    uint64
	records *token.Process
	placed  bool // the step's location has been armed
}

// mark makes a step's mark the one that counts in a member, until the step ends, and then calls write.
func (t *stepTable) mark(step uint64, m *members.Member, write func(*token.Process) error) error {
	records, err := m.Local.CallRecords(m.Local)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch old := t.marked[m]; {
	case step <= t.lastOver, old != nil && old.step > step:
		return errLegOver
	case old == nil || old.step < step:
		if t.marked == nil {
			t.marked = map[*members.Member]*marking{}
		}
		t.marked[m] = &marking{step: step, records: records}
		err = records.SetMark(m.Local, token.MarkOf(step))
	}
	return cmp.Or(err, write(records))
}

// place reports whether a marked member has yet to get the step's location, which it then must.
func (t *stepTable) place(step uint64, m *members.Member) (first bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if marking := t.marked[m]; marking != nil && marking.step == step {
		first, marking.placed = !marking.placed, true
	}
	return first
}

// partsOf returns what a step has here, and the fleet time since that was first asked.
func (t *stepTable) partsOf(step uint64, now int64) (legs []*leg, marked map[*members.Member]*token.Process, waited time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.checked.step < step {
		t.checked.step, t.checked.since = step, now
	}
	marked = map[*members.Member]*token.Process{}
	for m, marking := range t.marked {
		if marking.step == step {
			marked[m] = marking.records
		}
	}
	legs = slices.DeleteFunc(slices.Collect(maps.Values(t.legs)), func(l *leg) bool { return l.step != step })
	return legs, marked, time.Duration(now - t.checked.since)
}

// runFor notes that the fleet runs for a step, until that ends or the fleet stops.
func (t *stepTable) runFor(step uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if step > t.lastOver {
		t.lastOver, t.running = step-1, time.Now().Add(hostapi.StepLimit)
	}
}

// stopped notes that the fleet has stopped, or that the coordinator has gone.
func (t *stepTable) stopped() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running = time.Time{}
}

// fleetRuns reports whether the fleet runs only for a step, so that no other hit may stop it.
func (t *stepTable) fleetRuns() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Now().Before(t.running)
}
