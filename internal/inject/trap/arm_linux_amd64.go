package trap

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
)

// Threads read the sites and triggers while they change, and the agent may die
// between any two writes. So everything is written before what leads to it: the
// slot, the site, the index, the trigger, and the trap last.

const (
	int3      = 0xCC
	pageBytes = 4096
)

// Arm arms a breakpoint, or replaces the one that has its ID. A place that both
// have neither misses a hit nor repeats one. If a place is refused, with a
// *RefusedError, or anything else is wrong, nothing changes.
func (p *Process) Arm(b Breakpoint) error {
	if !p.use() {
		return ErrExited
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	p.collect()

	triggers := map[*site]uint32{}
	if err := p.prepare(b, triggers); err != nil {
		for _, at := range triggers {
			p.freeTrigger(at)
		}
		if !p.alive() {
			return ErrExited
		}
		return err
	}
	if err := p.replace(b.ID, triggers); err != nil {
		return err
	}
	p.keepFrames(b.ID, b.Places)
	return nil
}

// Disarm removes a breakpoint, if it is armed. A thread that has already
// trapped may still record a hit of it.
func (p *Process) Disarm(id uint32) error {
	err := p.Disable(id)
	p.arming.Lock()
	defer p.arming.Unlock()
	delete(p.disarmed, id)
	return err
}

// Disable is Disarm for a breakpoint that may be armed again. It keeps its Faults.
func (p *Process) Disable(id uint32) error {
	if !p.use() {
		return nil
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	p.keepFrames(id, nil)
	if err := p.replace(id, nil); !errors.Is(err, ErrExited) {
		return err
	}
	return nil
}

// Faults counts, by cond.Fault, the passes on which a breakpoint's condition has
// had no value while it has been armed.
func (p *Process) Faults(id uint32) [cond.Faults]uint64 { return p.FaultsOf(id, 0) }

// FaultsOf is Faults for a breakpoint that has editions. Only the one that was armed last has any.
func (p *Process) FaultsOf(id uint32, edition uint8) (counts [cond.Faults]uint64) {
	if !p.use() {
		return counts
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	if kept := p.disarmed[id]; kept.id == joinEdition(id, edition) {
		counts = kept.counts
	} else {
		delete(p.disarmed, id) // since editions come round again
	}
	for _, site := range p.armed[id] {
		if _, t, _ := p.find(site, id); t != nil && t.id == joinEdition(id, edition) {
			for fault := range counts {
				counts[fault] += t.faults[fault].Load()
			}
		}
	}
	return counts
}

// prepare makes the sites and triggers of a breakpoint, but links none in.
func (p *Process) prepare(b Breakpoint, triggers map[*site]uint32) error {
	switch {
	case b.Mode > Record:
		return fmt.Errorf("breakpoint %d has a bad mode", b.ID)
	case b.Edition >= Editions, b.ID >= EditedIDs && (b.Edition > 0 || b.ID < Editions*EditedIDs):
		return fmt.Errorf("a breakpoint's number must be under %d", EditedIDs)
	case !p.alive():
		return ErrExited
	case p.isSandboxed():
		return ErrSandboxed
	case b.Counter != nil && p.header.counters == 0:
		return errors.New("the process does not share its host's hit counts; restart it")
	}
	if err := p.makeRings(b.Transient); err != nil {
		return err
	}
	exe, err := os.Open(proc.Path(p.pid, "exe"))
	if err != nil {
		return err
	}
	defer exe.Close()
	img, err := imageOf(exe)
	if err != nil {
		return err
	}
	p.image = img
	program := &codeReader{image: img, exe: exe, pid: p.pid, bias: p.header.text - img.text.Addr, last: p.lastFunction}
	defer func() { p.lastFunction = program.last }()
	if b.HoldsReply {
		b.HoldsReply = p.locateHolds(exe)
	}
	filter, err := b.filter(exe)
	if err != nil {
		return err
	}
	loss, err := p.lossOf(b)
	if err != nil {
		return err
	}
	woven := sync.OnceValues(func() (token.Binary, error) { return wovenIn(exe) })
	for _, place := range b.Places {
		code := p.readerOf(place.PC, program)
		site, err := p.siteFor(code, place.PC)
		if place.Optional && errors.As(err, new(*RefusedError)) {
			continue
		}
		if err != nil {
			return err
		}
		if triggers[site] != 0 {
			continue
		}
		if _, old, n := p.find(site, b.ID); old == nil && n >= MaxSharers {
			f, err := code.functionAt(place.PC)
			if err != nil {
				return err
			}
			return f.refuse(place.PC, fmt.Sprintf("it has %d breakpoints already", n))
		}
		condition, err := p.compile(filter, place, p.noterFor(b, place, woven), program.bias)
		if err != nil {
			return err
		}
		at, err := p.newTrigger(condition)
		if err != nil {
			return err
		}
		triggers[site] = at
		p.describe(p.triggerAt(at), b, loss)
	}
	return nil
}

func (p *Process) describe(t *trigger, b Breakpoint, loss uint32) {
	t.loss, t.listedFaults = loss, b.ListedFaults
	t.id, t.mode, t.holdsReply = joinEdition(b.ID, b.Edition), uint8(b.Mode), b.HoldsReply
	t.waits = max(1, b.Waits)
	if b.Counter != nil {
		t.counter, t.epoch = p.header.counters+b.Counter.at, b.Counter.Epoch.Load()
	}
}

func (t *trigger) breakpoint() uint32 {
	id, _ := splitEdition(t.id)
	return id
}

// replace makes triggers the only ones of a breakpoint.
func (p *Process) replace(id uint32, triggers map[*site]uint32) error {
	callbackSignals := (*atomic.Uint64)(unsafe.Add(unsafe.Pointer(&p.header), callbackSignalsAt))
	callbackSignals.Store(1 << (unix.SIGTRAP - 1))
	var errs []error
	for _, site := range p.armed[id] {
		if link, old, _ := p.find(site, id); old != nil && triggers[site] == 0 {
			p.heap.retired = append(p.heap.retired, retiredTrigger{site, link.Swap(old.next.Load())})
			p.keepFaults(id, old)
			errs = append(errs, p.syncTrap(site))
		}
	}
	delete(p.armed, id)
	for site, at := range triggers {
		link, old, _ := p.find(site, id)
		if old != nil {
			t := p.triggerAt(at)
			t.next.Store(old.next.Load())
			if t.id == old.id {
				for fault := range t.faults {
					t.faults[fault].Store(old.faults[fault].Load())
				}
			}
			p.heap.retired = append(p.heap.retired, retiredTrigger{site, link.Load()})
		}
		p.restoreFaults(id, p.triggerAt(at))
		link.Store(at)
		if p.armed[id] = append(p.armed[id], site); old == nil {
			errs = append(errs, p.syncTrap(site))
		}
	}
	if len(p.armed) == 0 { // it costs each callback a system call
		callbackSignals.Store(0)
	}
	return errors.Join(errs...)
}

// links yields each link in a site's list with the trigger that it leads to,
// which is nil for the last.
func (p *Process) links(site *site) iter.Seq2[*atomic.Uint32, *trigger] {
	return func(yield func(*atomic.Uint32, *trigger) bool) {
		link := &site.triggers
		for range MaxSharers + 1 {
			t := p.triggerAt(link.Load())
			if !yield(link, t) || t == nil {
				return
			}
			link = &t.next
		}
	}
}

// find returns a breakpoint's trigger at a site, the link to it and how many come
// before it. If there is none, the link is the list's end.
func (p *Process) find(site *site, id uint32) (link *atomic.Uint32, t *trigger, before int) {
	for link, t = range p.links(site) {
		if t == nil || t.breakpoint() == id {
			return link, t, before
		}
		before++
	}
	return link, nil, before
}
