package freeze

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var errClosed = errors.New("the agent is shutting down")

// A tracer is one thread and the processes that it holds. The kernel accepts
// ptrace requests only from that thread, so all work is sent to it.
type tracer struct {
	work chan func()
	done chan struct{}
	// glancing is held while a glance keeps a process still. The thread may block meanwhile, which must keep no other.
	glancing sync.Mutex

	// The rest belongs to the thread.
	processes map[int]*process
	waiters   []*waiter
	closed    bool
}

// A waiter is a call of Freeze that has not returned.
type waiter struct {
	ctx     context.Context
	pending []*process
	causes  map[int]error
	done    chan struct{}
}

func startTracer() *tracer {
	t := &tracer{work: make(chan func()), done: make(chan struct{}), processes: map[int]*process{}}
	go t.run()
	return t
}

// run polls, because a blocking wait for one slow thread would hold up the rest,
// and a wait for any thread would have to consume stops; see peek.
func (t *tracer) run() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(t.done)
	eagerUntil, lastCheck := time.Now(), time.Now()
	for !t.closed || len(t.processes) > 0 {
		var wake <-chan time.Time
		switch late := t.advance(); {
		case late && time.Now().Before(eagerUntil):
			pause := unix.NsecToTimespec(int64(eagerInterval)) // Go's timers are too coarse
			_ = unix.Nanosleep(&pause, nil)
			wake = time.After(0)
		case late:
			wake = time.After(min(slowInterval+time.Since(eagerUntil)/16, idleInterval))
		case len(t.processes) > 0 || t.closed:
			wake = time.After(idleInterval)
		}
		select {
		case work := <-t.work:
			work()
			eagerUntil = time.Now().Add(idleInterval)
		case <-wake:
		}
		if time.Since(lastCheck) >= idleInterval {
			lastCheck = time.Now()
			for _, p := range t.processes {
				if p.glance == nil { // or else one of its threads may be running
					p.checkKilled()
				}
			}
		}
	}
}

// advance moves every process towards its goal and answers waiters. It reports
// whether any has yet to get there.
func (t *tracer) advance() (late bool) {
	for pid, p := range t.processes {
		switch {
		case p.glance != nil:
			p.advanceGlance()
		case p.thawing:
			p.release()
		case !p.frozen:
			p.settle()
		}
		if p.finished() {
			delete(t.processes, pid)
		} else if !p.frozen || p.glance != nil {
			late = true
		}
	}
	t.waiters = slices.DeleteFunc(t.waiters, (*waiter).answer)
	return late
}

func (w *waiter) answer() bool {
	w.pending = slices.DeleteFunc(w.pending, func(p *process) bool {
		if p.err != nil {
			w.causes[p.pid] = p.err
		}
		return p.still || p.thawing
	})
	if len(w.pending) > 0 && w.ctx.Err() == nil {
		return false
	}
	for _, p := range w.pending {
		w.causes[p.pid] = fmt.Errorf("it is starved of CPU: %w", w.ctx.Err())
	}
	close(w.done)
	return true
}

// do runs work on the tracer's thread, unless that has ended.
func (t *tracer) do(work func()) {
	ran := make(chan struct{})
	select {
	case t.work <- func() { work(); close(ran) }:
		<-ran
	case <-t.done:
	}
}

func (t *tracer) freeze(ctx context.Context, pids []int) map[int]error {
	w := &waiter{ctx: ctx, causes: map[int]error{}, done: make(chan struct{})}
	accepted := false
	t.do(func() {
		if accepted = !t.closed; !accepted {
			return
		}
		for _, pid := range pids {
			p := t.processOf(pid)
			p.setFrozen(true)
			w.pending = append(w.pending, p)
		}
		t.waiters = append(t.waiters, w)
	})
	if accepted {
		<-w.done
		return w.causes
	}
	for _, pid := range pids {
		w.causes[pid] = errClosed
	}
	return w.causes
}

func (t *tracer) processOf(pid int) *process {
	if t.processes[pid] == nil {
		t.processes[pid] = &process{pid: pid}
	}
	return t.processes[pid]
}

func (t *tracer) thaw(pids []int) {
	for _, pid := range pids {
		if p := t.processes[pid]; p != nil {
			p.setFrozen(false)
		}
	}
}

func (t *tracer) thawAll(except ...int) {
	for pid, p := range t.processes {
		if !slices.Contains(except, pid) {
			p.setFrozen(false)
		}
	}
}
