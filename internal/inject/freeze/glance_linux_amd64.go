package freeze

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
)

// A glance freezes a process while its clock runs, so it must be too short to feel. The tracer's own thread
// does all of it, and so nothing that the agent does or fails to do can make it last longer.
const (
	// gatherLimit is how long a glance waits for all threads to stop. One that is late is waiting for a core,
	// and will stop before it runs an instruction, so its registers can be read afterwards.
	gatherLimit = time.Millisecond
	// readLimit is when it stops reading memory.
	readLimit = 2500 * time.Microsecond
	// stillLimit is when it lets the threads go, even if the fork has yet to begin.
	stillLimit = 3 * time.Millisecond
	// lateLimit is that for a fork that has begun.
	lateLimit = 10 * time.Millisecond
	// forkLimit is when it gives up on a process that gets no core.
	forkLimit = time.Second
	// stoppedLimit is when the agent kills a holder that a signal has stopped, which lets its threads go.
	stoppedLimit = 40 * time.Millisecond
)

var errStarved = errors.New("it is starved of CPU")

// A GlanceRequest says what to take of a process at one moment.
type GlanceRequest struct {
	PID int
	// Pages are read in this order, for as long as there is time. If there are none, sleeping threads are left alone:
	// a fork is of one moment whatever they do.
	Pages []uint64
	// LeastPages are read even if the tracer has spent its time waiting for a core. They must be few, and in memory.
	LeastPages int
	// Fork asks for a fork too, as package family describes it.
	Fork     bool
	Unmapped family.Unmapped
	// ForkLife is how long the fork lasts with no renewal. Zero is family.ForkLife.
	ForkLife time.Duration
	// ForkTime is how long the kernel is expected to take over the fork.
	ForkTime time.Duration
	// SparesRunning leaves running threads alone too, so their registers are not known. Only a sleeping thread then depends on the tracer.
	SparesRunning bool
	// LateWait is how much longer it waits for the registers of a thread that has no core. The others run meanwhile.
	LateWait time.Duration
}

// A Glimpse is a process at one moment.
type Glimpse struct {
	// Threads has those that were stopped. It and Pages are empty if the fork came too late to be of the same moment.
	Threads []Thread
	// Pages has the bytes of the first that were asked for. One that could not be read has none.
	Pages [][]byte
	Fork  proc.ID
	// Stood is how long the process was kept from running.
	Stood time.Duration
	// Forking is how long the kernel was seen to take over the fork. A thread that writes meanwhile may wait until that ends.
	Forking time.Duration
}

// Glance stops a process for a few milliseconds at most, and for as long as the kernel takes to fork it. One that is frozen stays so.
func (f *Freezer) Glance(request GlanceRequest) (glimpse Glimpse, err error) {
	if f.holder != nil {
		defer time.AfterFunc(stoppedLimit, f.holder.killIfStopped).Stop()
		err = f.holder.send("Glance", request, &glimpse)
		return glimpse, err
	}
	g := &glance{request: request, described: map[int]bool{}, done: make(chan struct{})}
	if len(request.Pages) > 0 {
		g.memory, err = os.Open(proc.Path(request.PID, "mem"))
		if err != nil {
			return Glimpse{}, err
		}
		defer g.memory.Close()
		g.room = make([]byte, len(request.Pages)*os.Getpagesize())
		for i := 0; i < len(g.room); i += os.Getpagesize() {
			g.room[i] = 1 // so that the process does not wait for these page faults
		}
	}
	t, accepted := f.tracerOf(request.PID), false
	t.glancing.Lock()
	g.endTurn = sync.OnceFunc(t.glancing.Unlock)
	defer g.endTurn()
	if len(request.Pages) == 0 {
		g.spared = sparedBy(request)
	}
	t.do(func() { accepted = t.beginGlance(g) })
	if !accepted {
		return Glimpse{}, errClosed
	}
	<-g.done
	return g.Glimpse, g.err
}

// sparedBy leaves out the second thread, which is to make the fork. It is the runtime's monitor, and runs no goroutine.
func sparedBy(request GlanceRequest) (spared []int) {
	tids, _ := proc.Threads(request.PID) // the glance meets any error
	for i, tid := range tids {
		if i != 1 && (request.SparesRunning || proc.IsAsleep(request.PID, tid)) {
			spared = append(spared, tid)
		}
	}
	return spared
}

// A glance is a call of Glance that has not returned. It belongs to its tracer's thread until done is closed.
type glance struct {
	Glimpse
	request GlanceRequest
	memory  *os.File
	room    []byte // for the pages
	endTurn func()
	spared  []int // threads that need not stop

	began     time.Time
	forkBegan time.Time
	wasFrozen bool // for something else, so no thread is let go
	stays     bool // the process is to be frozen afterwards
	described map[int]bool
	hasRead   bool
	isTorn    bool // threads were let go before the fork
	forker    *forker

	err  error
	done chan struct{}
}

func (t *tracer) beginGlance(g *glance) (accepted bool) {
	if t.closed {
		return false
	}
	p := t.processOf(g.request.PID)
	if p.glance != nil {
		g.err = errors.New("it is being copied already")
		close(g.done)
		return true
	}
	g.began, g.wasFrozen = time.Now(), !p.since.IsZero() && !p.thawing
	g.stays = g.wasFrozen
	if !g.wasFrozen {
		*p = process{pid: p.pid, threads: p.threads, since: g.began}
		p.seize(g.spared...)
	}
	p.glance = g
	return true
}

// advanceGlance does whatever has become possible.
func (p *process) advanceGlance() {
	g := p.glance
	isOver, err := g.advance(p)
	if !isOver && err == nil {
		return
	}
	if g.isTorn {
		g.Threads, g.Pages = nil, nil
	}
	if g.forker != nil && !g.forker.isBack() { // it finishes by itself once it is let go
		g.forker.recall()
		p.still, p.frozen = false, false
		for i := range p.threads {
			p.threads[i].stopped = p.threads[i].stopped && p.threads[i].tid != g.forker.tid
		}
	}
	p.glance, g.err = nil, err
	switch {
	case !g.stays:
		p.release()
	case !g.wasFrozen && !p.thawing:
		p.since = time.Now()
		p.seize()
	}
	close(g.done)
}

func (g *glance) advance(p *process) (isOver bool, _ error) {
	if p.thawing || p.launching || p.signalled != nil || len(p.threads)+len(g.spared) == 0 {
		return true, cmp.Or(p.err, errors.New("it cannot be traced now"))
	}
	late := p.collect(false)
	g.describe(p, func(th thread) bool { return th.stopped })
	if !g.hasRead && len(late) > 0 && g.spared == nil && time.Since(g.began) < gatherLimit {
		return false, nil
	}
	if !g.hasRead {
		g.read(p)
	}
	if g.request.Fork {
		before := time.Now()
		err := g.advanceFork(p)
		if err != nil {
			return true, err
		}
		g.timeFork(before)
	}
	awaitsFork := g.request.Fork && !g.forker.hasForked()
	g.wasFrozen = g.wasFrozen && g.stays
	if !g.wasFrozen && (!awaitsFork || g.isOverdue()) {
		g.isTorn = g.isTorn || awaitsFork
		g.letGo(p)
	}
	if g.request.Fork && !g.forker.isBack() || len(late) > 0 && !g.isTorn && time.Since(g.began) < g.Stood+gatherLimit+g.request.LateWait {
		return false, nil
	}
	g.describe(p, func(thread) bool { return true })
	var err error
	if g.request.Fork {
		g.Fork, err = g.forker.findChild()
	}
	return true, err
}

// timeFork counts only the time in which the fork was surely under way, so a tracer that is late itself adds nothing.
func (g *glance) timeFork(beforeLook time.Time) {
	switch {
	case g.forker == nil || g.forker.frame.Begun == 0 || g.forker.hasForked():
	case g.forkBegan.IsZero():
		g.forkBegan = time.Now()
	default:
		g.Forking = beforeLook.Sub(g.forkBegan)
	}
}

// isOverdue allows more for a fork that is under way, since a thread that was let go would wait for that at its first write.
func (g *glance) isOverdue() bool {
	if g.forker != nil && g.forker.frame.Begun != 0 {
		return time.Since(g.began) >= max(lateLimit, 2*g.request.ForkTime)
	}
	return time.Since(g.began) >= stillLimit
}

func (g *glance) describe(p *process, wanted func(thread) bool) {
	for _, th := range p.threads {
		if g.described[th.tid] || !wanted(th) {
			continue
		}
		g.described[th.tid] = true
		if thread, ok := describe(th.tid); ok {
			g.Threads = append(g.Threads, thread)
		}
	}
}

func (g *glance) read(p *process) {
	const atOnce = 32 // pages
	g.hasRead = true
	count, _ := proc.ThreadCount(p.pid)
	if count != len(p.threads) && g.spared == nil { // one was born meanwhile
		p.seize()
	}
	size, deadline := os.Getpagesize(), time.Now().Add(readLimit-gatherLimit)
	for pages := g.request.Pages; len(pages) > 0 && (len(g.Pages) < g.request.LeastPages || time.Now().Before(deadline)); {
		run := 1
		for run < min(len(pages), atOnce) && pages[run] == pages[0]+uint64(run*size) {
			run++
		}
		into := g.room[len(g.Pages)*size:][:run*size]
		n, _ := g.memory.ReadAt(into, int64(pages[0])) // it stops at a page that cannot be read
		g.Pages = slices.AppendSeq(g.Pages, slices.Chunk(into[:n-n%size], size))
		if n < len(into) {
			g.Pages = append(g.Pages, nil)
		}
		pages = g.request.Pages[len(g.Pages):]
	}
}

func (g *glance) advanceFork(p *process) (err error) {
	if g.forker == nil {
		g.forker, err = p.borrowThread(g.request)
	}
	if g.forker == nil && len(g.spared) > 0 && !slices.ContainsFunc(p.threads, func(th thread) bool { return !th.stopped }) {
		g.spared = g.spared[:len(g.spared)-1] // none was asleep after all
		p.seize(g.spared...)
	}
	switch {
	case err != nil, g.forker.isBack():
		return err
	case time.Since(g.began) > forkLimit:
		return errStarved
	case g.forker != nil:
		return g.forker.advance(p)
	}
	return nil
}

// letGo detaches the threads that have stopped, but for the one that forks.
func (g *glance) letGo(p *process) {
	p.still, p.frozen = false, false
	p.threads = slices.DeleteFunc(p.threads, func(th thread) bool {
		if !th.stopped || g.forker != nil && g.forker.tid == th.tid {
			return false
		}
		_, signal := peek(th.tid, unix.WNOTHREAD)
		return detach(th.tid, signal)
	})
	g.endTurn()
	g.Stood = cmp.Or(g.Stood, time.Since(g.began))
}
