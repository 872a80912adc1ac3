package pause

import (
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
)

// A Host is what an Owner acts on.
type Host interface {
	Clock
	// Do returns once a task is done, or as far done as it can be before the clock's hold ends.
	Do(Task)
	// Unclaim returns once the coordinator has answered, or the agent ends.
	Unclaim([]Thread)
	// Rescan must not wait.
	Rescan()
}

// An Owner runs a Machine. Its methods are safe for concurrent use, and are described by Machine's.
// Only those that say so wait.
type Owner struct {
	ctx     context.Context
	host    Host
	changed notify.Signal // after each call of the machine
	froze   notify.Signal // after each task
	tasks   chan Task     // the machine gives one at a time

	mu      sync.Mutex // taken before the clock's; guards the rest
	machine *Machine
	alarm   notify.Alarm
	leases  map[Lease]claim
	threads map[Thread]claim
}

// A claim is the owner's way to reach whoever has a lease or a thread.
type claim struct {
	ctx    context.Context
	end    context.CancelCauseFunc
	unpark func()
}

// NewOwner returns an owner that works until ctx ends.
func NewOwner(ctx context.Context, host Host) *Owner {
	o := &Owner{ctx: ctx, host: host, tasks: make(chan Task, 1), machine: NewMachine(host), leases: map[Lease]claim{}, threads: map[Thread]claim{}}
	o.alarm.Ring = func() { o.do(func(m *Machine) { m.Tick(time.Now()) }) }
	go o.work()
	return o
}

func (o *Owner) work() {
	for {
		select {
		case task := <-o.tasks:
			o.host.Do(task)
			o.froze.Broadcast()
			o.do((*Machine).Done)
		case <-o.ctx.Done():
			return
		}
	}
}

// do calls the machine, and carries out what comes of that.
func (o *Owner) do(call func(*Machine)) {
	var unparks []func()
	o.mu.Lock()
	call(o.machine)
	for _, effect := range o.machine.Effects() {
		switch e := effect.(type) {
		case Revoke:
			o.leases[e.Lease].end(e.Why)
		case Hurry:
			o.threads[e.Thread].end(ErrUnheard)
		case Unpark:
			unparks = append(unparks, o.threads[e.Thread].unpark)
		case Unclaim:
			go func() {
				o.host.Unclaim(e.Threads)
				o.do((*Machine).Unclaimed)
			}()
		case Rescan:
			o.host.Rescan()
		}
	}
	if task, found := o.machine.Next(); found {
		o.tasks <- task
	}
	o.alarm.Set(o.machine.Due())
	o.mu.Unlock()
	for _, unpark := range unparks { // they call Released
		unpark()
	}
	o.changed.Broadcast()
}

func (o *Owner) newClaim(unpark func()) claim {
	ctx, end := context.WithCancelCause(o.ctx)
	return claim{ctx, end, unpark}
}

func (o *Owner) is(question func(*Machine) bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return question(o.machine)
}

// Settle waits until just those processes are frozen that should be.
func (o *Owner) Settle() {
	_ = o.changed.Until(o.ctx, func() bool { return o.is((*Machine).Settled) }) // an agent that ends thaws them all
}

// Pause waits until the processes are frozen.
func (o *Owner) Pause() {
	o.do((*Machine).Pause)
	o.Settle()
}

// Resume waits until they are thawed, unless they stay frozen for the next pause.
func (o *Owner) Resume() {
	o.do((*Machine).Resume)
	o.Settle()
}

// Started waits until the process is frozen, if there is a pause.
func (o *Owner) Started(pid int) {
	o.do(func(m *Machine) { m.Started(pid) })
	o.Settle()
}

// Paused implements Machine's.
func (o *Owner) Paused() bool { return o.is((*Machine).Paused) }

// Scanned implements Machine's.
func (o *Owner) Scanned(mark uint32) { o.do(func(m *Machine) { m.Scanned(mark) }) }

// Session says that one has begun, and returns what says that it has ended.
func (o *Owner) Session() (end func()) {
	o.do((*Machine).SessionBegan)
	return func() { o.do(func(m *Machine) { m.SessionEnded(time.Now()) }) }
}

// Lease implements Machine's. Return must follow, even if the lease is revoked.
func (o *Owner) Lease(pid int, now time.Time) (id Lease, err error) {
	o.do(func(m *Machine) {
		if id, err = m.Lease(pid, now); err == nil {
			o.leases[id] = o.newClaim(nil)
		}
	})
	return id, err
}

// Frozen waits until a lease's process is frozen. The context that it returns ends with the lease, and says why.
func (o *Owner) Frozen(id Lease) context.Context {
	o.Settle()
	o.mu.Lock()
	defer o.mu.Unlock()
	held, found := o.leases[id]
	if !found {
		held = o.newClaim(nil)
		held.end(nil)
	}
	return held.ctx
}

// Return implements Machine's.
func (o *Owner) Return(id Lease) {
	o.do(func(m *Machine) {
		if held, found := o.leases[id]; found {
			held.end(nil)
			delete(o.leases, id)
			m.Return(id)
		}
	})
}

// AwaitRenewal waits while the pause is running out. It is soon renewed or over, unless the fleet's hosts are too far apart for steps.
func (o *Owner) AwaitRenewal(ctx context.Context) error {
	const patience, period = 4 * time.Second, 2 * time.Millisecond // grants give no signal
	for range patience / period {                                  // a stall of this agent does not count
		if ctx.Err() != nil || !o.is((*Machine).IsRunningOut) {
			return context.Cause(ctx)
		}
		notify.Sleep(ctx, period)
	}
	return ErrStopsOff
}

// RunAlone implements Machine's.
func (o *Owner) RunAlone(pid int) (runs bool) {
	o.do(func(m *Machine) { runs = m.RunAlone(pid) })
	return runs
}

// Refreeze implements Machine's.
func (o *Owner) Refreeze(pid int) { o.do(func(m *Machine) { m.Refreeze(pid) }) }

// Parked returns a context that ends when the thread is hurried or released. Unpark must call Released.
func (o *Owner) Parked(id Thread, unpark func()) context.Context {
	held := o.newClaim(unpark)
	o.do(func(m *Machine) {
		o.threads[id] = held
		m.Parked(id, time.Now())
	})
	return held.ctx
}

// Extend implements Machine's.
func (o *Owner) Extend(id Thread, limit time.Duration, now time.Time) (err error) {
	o.do(func(m *Machine) { err = m.Extend(id, limit, now) })
	return err
}

// Stop implements Machine's.
func (o *Owner) Stop(id Thread, limit time.Duration, now time.Time) (err error) {
	o.do(func(m *Machine) { err = m.Stop(id, limit, now) })
	return err
}

// Shown implements Machine's.
func (o *Owner) Shown(id Thread, pause uint32) (inTime bool) {
	o.do(func(m *Machine) { inTime = m.Shown(id, pause) })
	return inTime
}

// AwaitShown waits for the coordinator's answer about a thread, which the call that steps it may have overtaken.
func (o *Owner) AwaitShown(ctx context.Context, id Thread) (shown bool) {
	_ = o.changed.Until(ctx, func() bool {
		return o.is(func(m *Machine) bool {
			shown = m.IsShown(id)
			return shown || m.find(id) == nil
		})
	})
	return shown
}

// Withdraw implements Machine's.
func (o *Owner) Withdraw(id Thread) { o.do(func(m *Machine) { m.Withdraw(id) }) }

// Released implements Machine's.
func (o *Owner) Released(id Thread) {
	o.do(func(m *Machine) {
		if held, found := o.threads[id]; found {
			held.end(ErrStopsOff)
			delete(o.threads, id)
			m.Released(id)
		}
	})
}
