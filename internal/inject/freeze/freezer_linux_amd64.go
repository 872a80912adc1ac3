package freeze

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// maxTracers bounds the threads that share the work. More only contend for the
// kernel's task list lock.
const maxTracers = 4

// A Freezer freezes and thaws processes. It is safe for concurrent use.
type Freezer struct {
	tracers []*tracer
	holder  *remote // does the work instead; see Open
}

// An Error lists the processes that Freeze could not stop, each with the cause.
type Error struct {
	Causes map[int]error
}

func (e *Error) Error() string {
	var lines []string
	for _, pid := range slices.Sorted(maps.Keys(e.Causes)) {
		lines = append(lines, fmt.Sprintf("process %d did not stop: %v", pid, e.Causes[pid]))
	}
	return strings.Join(lines, "; ")
}

// New returns a Freezer, which holds a few threads until it is closed.
func New() *Freezer { return newFreezer(min(runtime.GOMAXPROCS(0), maxTracers)) }

func newFreezer(tracers int) *Freezer {
	muteStopSignals()
	f := &Freezer{}
	for range tracers {
		f.tracers = append(f.tracers, startTracer())
	}
	return f
}

// Freeze returns once no thread of the processes can run another instruction. It
// ignores those that have exited or are already frozen, and does not wait for
// one that the caller holds at an exec stop. If some can be neither traced nor signalled,
// or have not stopped when ctx ends, it returns an *Error. The rest are frozen
// all the same, and the slow ones stop when they can.
func (f *Freezer) Freeze(ctx context.Context, pids ...int) error {
	freeze := f.freeze
	if f.holder != nil {
		freeze = f.holder.freeze
	}
	if causes := freeze(ctx, pids); len(causes) > 0 {
		return &Error{Causes: causes}
	}
	return nil
}

func (f *Freezer) freeze(ctx context.Context, pids []int) map[int]error {
	var mu sync.Mutex
	causes := map[int]error{}
	f.each(pids, func(t *tracer, pids []int) {
		failed := t.freeze(ctx, pids)
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(causes, failed)
	})
	return causes
}

// renew returns the frozen processes, and counts them as frozen since now: the next agent numbers their moments afresh.
func (f *Freezer) renew() (pids []int) {
	for _, t := range f.tracers {
		t.do(func() {
			for pid, p := range t.processes {
				if !p.thawing {
					pids, p.since = append(pids, pid), time.Now()
				}
			}
		})
	}
	return pids
}

// Thaw lets processes run again. It ignores those that are not frozen.
func (f *Freezer) Thaw(pids ...int) {
	if f.holder != nil {
		defer f.holder.frozen.beginThaw(false)()
		_ = f.holder.call("Thaw", nil, pids...) // see Lost
		return
	}
	f.each(pids, func(t *tracer, pids []int) { t.do(func() { t.thaw(pids) }) })
}

// ThawAll thaws every frozen process but some.
func (f *Freezer) ThawAll(except ...int) {
	if f.holder != nil {
		defer f.holder.frozen.beginThaw(true)()
		_ = f.holder.call("ThawAll", nil, except...) // see Lost
		return
	}
	var wg sync.WaitGroup
	for _, t := range f.tracers {
		wg.Go(func() { t.do(func() { t.thawAll(except...) }) })
	}
	wg.Wait()
}

// Close thaws every process. After it, Freeze fails.
func (f *Freezer) Close() {
	if f.holder != nil {
		f.ThawAll()
		_ = f.holder.client.Close()
	}
	for _, t := range f.tracers {
		t.do(func() {
			t.thawAll()
			t.closed = true
		})
	}
}

// each gives every tracer its share of pids, in parallel.
func (f *Freezer) each(pids []int, work func(*tracer, []int)) {
	shares := map[*tracer][]int{}
	for _, pid := range pids {
		t := f.tracerOf(pid)
		shares[t] = append(shares[t], pid)
	}
	var wg sync.WaitGroup
	for t, share := range shares {
		wg.Go(func() { work(t, share) })
	}
	wg.Wait()
}

// tracerOf hashes the pid, since the pids of like services come in strides.
func (f *Freezer) tracerOf(pid int) *tracer {
	const goldenRatio = 0x9e3779b9
	return f.tracers[uint64(uint32(pid)*goldenRatio)*uint64(len(f.tracers))>>32]
}

// How often a tracer looks at its processes.
const (
	// eagerInterval applies while a caller waits.
	eagerInterval = 50 * time.Microsecond
	// slowInterval applies, and then grows, while some thread is late.
	slowInterval = time.Millisecond
	// idleInterval bounds how late a parent learns that a frozen child was killed.
	idleInterval = 20 * time.Millisecond
)
