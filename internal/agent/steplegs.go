package agent

import (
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

	name string // by which its reader knows it
	mark token.Goroutine

	mu   sync.Mutex
	over bool
}

func (l *leg) arm(places []trap.Place) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.over {
		return errLegOver
	}
	return l.member.Traps.Arm(trap.Breakpoint{ID: l.trapID, Places: places, Transient: true})
}

// setMark makes the next call of the leg's goroutine stop in the callee, or takes that back.
func (l *leg) setMark(on bool) error {
	records, err := l.member.Local.CallRecords(l.member.Local)
	switch {
	case l.mark.Addr == 0:
		return nil
	case err != nil:
		return err
	case on:
		return records.MarkStep(l.member.Local, l.mark)
	}
	return records.UnmarkStep(l.member.Local, l.mark)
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
		_ = l.setMark(false)                // it fails only if the goroutine is gone
		_ = l.member.Traps.Disarm(l.trapID) // a trap that stays has its hits let go
		l.cancel()
	}
}

// stepTable holds the legs that are armed on a host. Its zero value is ready.
type stepTable struct {
	mu       sync.Mutex
	legs     map[uint32]*leg // by trap ID
	made     uint32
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
	legs := slices.Collect(maps.Values(t.legs))
	t.mu.Unlock()
	for _, l := range legs {
		if l.step <= step {
			t.remove(l)
		}
	}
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
