package freeze

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

const (
	// kernelGrace is how long threads get to stop before each late one is
	// checked for being blocked in the kernel.
	kernelGrace = 2 * time.Millisecond
	// execGrace is how long seizing may take before an exec is suspected.
	execGrace = 5 * time.Millisecond
	// maxRefusals allows for those that pass, as when a launch has just let go.
	maxRefusals = 3
)

// A process is one that is frozen, or on its way in or out.
type process struct {
	pid     int
	threads []thread // those that we trace
	since   time.Time
	still   bool // no thread can run an instruction
	frozen  bool // and each is in a ptrace stop
	thawing bool // threads are let go as soon as they can be
	// launching means that another thread of ours has it at an exec stop, and
	// keeps it there during a pause. We take over if that lets go.
	launching bool
	refusals  int
	restarts  *bool       // see mayRestart
	signalled *signalStop // in place of ptrace
	err       error       // why it could not be frozen
	glance    *glance     // under way
}

type thread struct {
	tid     int
	stopped bool
}

func (p *process) finished() bool { return p.thawing && len(p.threads) == 0 && p.glance == nil }

// setFrozen begins a freeze or a thaw, or has it follow the glance that is under way.
func (p *process) setFrozen(frozen bool) {
	switch {
	case p.glance != nil:
		p.glance.stays = frozen
	case frozen:
		p.begin()
	default:
		p.release()
	}
}

// begin tells every thread to stop.
func (p *process) begin() {
	if p.thawing || p.since.IsZero() {
		*p = process{pid: p.pid, threads: p.threads, since: time.Now()}
		p.seize()
	}
}

// seize interrupts the threads that are not yet ours, but for some. It returns how many cannot
// be, but will not run either: a main thread that left early, one in a launch,
// or a worker of the kernel's.
func (p *process) seize(spared ...int) (excused int) {
	p.launching = false
	tids, err := proc.Threads(p.pid)
	if err != nil {
		p.giveUp(err)
		return 0
	}
	if proc.IsDumpingCore(p.pid) { // it will run no more, and an interrupt would end the dump
		p.release()
		return 0
	}
	defer reapDuringExec(tids)()
	known := make(map[int]bool, len(p.threads))
	for _, th := range p.threads {
		known[th.tid] = true
	}
	for _, tid := range tids {
		if known[tid] || slices.Contains(spared, tid) {
			continue
		}
		if isIOWorker(p.pid, tid) { // a stop would fail the request that it waits for
			excused++
			continue
		}
		switch err := unix.PtraceSeize(tid); {
		case err == nil, errors.Is(err, unix.EPERM) && proc.Tracer(tid) == unix.Gettid(): // an exec renumbered it
			_ = unix.PtraceInterrupt(tid) // if it has died, peek says so
			p.threads = append(p.threads, thread{tid: tid})
		case errors.Is(err, unix.EPERM):
			if p.refused(tid) {
				excused++
			}
		}
		if p.thawing || p.signalled != nil {
			break
		}
	}
	return excused
}

// refused handles a thread that the kernel would not let us trace, and reports
// whether we can do without it.
func (p *process) refused(tid int) bool {
	stat, err := proc.ReadStat(tid)
	switch {
	case err != nil:
	case stat.Zombie() && tid == p.pid:
		if stat.Exited() {
			p.giveUp(proc.ErrGone)
		}
		return !stat.Exited()
	case stat.Zombie():
	case proc.TracedByCaller(tid):
		p.launching = proc.Tracer(tid) != unix.Gettid() // or an exec has just renumbered one of ours
		return p.launching
	case p.refusals < maxRefusals:
		p.refusals++
	case proc.Tracer(tid) != 0: // which would get the signal
		p.giveUp(proc.WhyUntraceable(tid))
	default:
		p.signal(proc.WhyUntraceable(tid))
	}
	return false
}

// signal stops a process that may not be traced.
func (p *process) signal(untraceable error) {
	var err error
	if p.signalled, err = newSignalStop(p.pid); errors.Is(err, proc.ErrGone) || errors.Is(err, unix.ESRCH) {
		p.giveUp(proc.ErrGone)
	} else if err != nil {
		p.giveUp(untraceable)
	}
}

// hasTakenSignal reports whether no thread of a signalled process can run.
func (p *process) hasTakenSignal() bool {
	tids, _ := proc.Threads(p.pid)
	return !slices.ContainsFunc(tids, func(tid int) bool {
		stat, err := proc.ReadStat(tid)
		return err == nil && (stat.State == 'R' || stat.State == 'S')
	})
}

func (p *process) giveUp(err error) {
	if !errors.Is(err, proc.ErrGone) {
		p.err = err
	} else if !proc.HasExited(p.pid) {
		return // it is in an exec, and settle tries again
	}
	p.release()
}

// reapDuringExec prevents a deadlock until stop is called. A thread that execs
// kills the others and waits for their tracer to collect them, while it holds a
// lock that PTRACE_SEIZE waits for. So if seizing is slow, another thread collects.
func reapDuringExec(tids []int) (stop func()) {
	stopped := make(chan struct{})
	timer := time.AfterFunc(execGrace, func() {
		for {
			for _, tid := range tids[min(1, len(tids)):] { // exec disposes of the main thread
				_, _ = peek(tid, 0)
			}
			select {
			case <-stopped:
				return
			case <-time.After(execGrace):
			}
		}
	})
	return func() {
		timer.Stop()
		close(stopped)
	}
}

// settle notes which threads have stopped, and seizes any that were born meanwhile.
func (p *process) settle() {
	overdue := time.Since(p.since) >= kernelGrace
	late := p.collect(overdue)
	if p.signalled != nil {
		p.still = p.hasTakenSignal()
		p.frozen = p.still
		return
	}
	if len(late) > 0 && (!overdue || slices.ContainsFunc(late, mayRun)) {
		return
	}
	// No thread of ours can start another now, so equal counts mean that we
	// have them all.
	held := len(p.threads)
	if count, err := proc.ThreadCount(p.pid); err != nil || count != held || held == 0 {
		excused := p.seize()
		if p.thawing || p.signalled != nil || len(p.threads) > held || count != held+excused || count == 0 {
			return
		}
	}
	// An exec may just have put a thread that we do not trace in a late one's place.
	replaced := slices.ContainsFunc(late, func(tid int) bool { return proc.Tracer(tid) != unix.Gettid() })
	if !replaced && !p.checkKilled() {
		p.refusals = 0
		p.still, p.frozen = true, len(late) == 0 && !p.launching
	}
}

// collect drops the threads that have ended and returns those yet to stop.
func (p *process) collect(overdue bool) (late []int) {
	kept := p.threads[:0]
	for _, th := range p.threads {
		if !th.stopped {
			switch state, _ := peek(th.tid, unix.WNOTHREAD); state {
			case gone:
				continue
			case running:
				late = append(late, th.tid)
			case stopped:
				th.stopped = true
				p.hideInterruption(th.tid) // now, since we may die before the thaw
			}
		}
		kept = append(kept, th)
	}
	p.threads = kept
	if len(late) > 0 && overdue {
		// An exec may be waiting for us to collect the other threads, or may
		// have renumbered its own before we interrupted it.
		p.checkKilled()
		for _, tid := range late {
			_ = unix.PtraceInterrupt(tid)
		}
	}
	return late
}

// mayRun reports whether an interrupted thread might still run an instruction.
// One that waits for a disk, or for a vfork child, stops on leaving the kernel.
func mayRun(tid int) bool {
	stat, err := proc.ReadStat(tid)
	return err != nil || (stat.State != 'D' && !stat.Zombie())
}

// checkKilled makes settle look at every thread again if one has left its stop,
// which only death can cause. Until we collect them, the parent hears nothing.
func (p *process) checkKilled() (killed bool) {
	for _, th := range p.threads {
		if th.stopped {
			_, err := unix.PtraceGetEventMsg(th.tid)
			killed = err != nil
			break
		}
	}
	if killed {
		p.frozen = false
		for i := range p.threads {
			p.threads[i].stopped = false
		}
	}
	return killed
}

// release lets go of the threads that have stopped. The kernel cannot detach the
// others until they do.
func (p *process) release() {
	p.thawing, p.still, p.frozen = true, false, false
	if p.signalled != nil {
		p.signalled.end()
		p.signalled = nil
	}
	p.threads = slices.DeleteFunc(p.threads, func(th thread) bool {
		state, signal := peek(th.tid, unix.WNOTHREAD)
		if state == stopped && !th.stopped {
			p.hideInterruption(th.tid)
		}
		return state == gone || state == stopped && detach(th.tid, signal)
	})
	for i := range p.threads {
		p.threads[i].stopped = false
	}
}
