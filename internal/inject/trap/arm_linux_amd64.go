package trap

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/inject/trap/reloc"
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

	triggers := map[uint32]uint32{} // by site
	if err := p.prepare(b, triggers); err != nil {
		for _, at := range triggers {
			p.freeTrigger(at)
		}
		if !p.alive() {
			return ErrExited
		}
		return err
	}
	return p.replace(b.ID, triggers)
}

// Disarm removes a breakpoint, if it is armed. A thread that has already
// trapped may still record a hit of it.
func (p *Process) Disarm(id uint32) error {
	if !p.use() {
		return nil
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	if err := p.replace(id, nil); !errors.Is(err, ErrExited) {
		return err
	}
	return nil
}

// Faults counts, by cond.Fault, the passes on which a breakpoint's condition has
// had no value since it was last armed.
func (p *Process) Faults(id uint32) (counts [cond.Faults]uint64) {
	p.eachTrigger(id, func(t *trigger) {
		for fault := range counts {
			counts[fault] += t.faults[fault].Load()
		}
	})
	return counts
}

// prepare makes the sites and triggers of a breakpoint, but links none in.
func (p *Process) prepare(b Breakpoint, triggers map[uint32]uint32) error {
	if b.Mode > Record || !(b.ParksPerSecond >= 0) {
		return fmt.Errorf("breakpoint %d has a bad mode or rate limit", b.ID)
	}
	if !p.alive() {
		return ErrExited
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
	program := &codeReader{image: img, exe: exe, bias: p.header.text - img.text.Addr, last: p.lastFunction}
	defer func() { p.lastFunction = program.last }()
	if b.HoldsReply {
		b.HoldsReply = p.locateHolds(exe)
	}
	filter, err := b.filter(exe)
	if err != nil {
		return err
	}
	for _, place := range b.Places {
		site, err := p.siteFor(program, place.PC)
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
			return program.last.refuse(place.PC, fmt.Sprintf("it has %d breakpoints already", n))
		}
		code, err := cond.Compile(cmp.Or(both(filter, place.Condition), cond.Const(1)), program.bias)
		if err != nil {
			return err
		}
		at, err := p.newTrigger(code)
		if err != nil {
			return err
		}
		triggers[site] = at
		b.describe(p.triggerAt(at))
	}
	return nil
}

func (b Breakpoint) describe(t *trigger) {
	t.id, t.mode, t.tests, t.holdsReply = b.ID, uint8(b.Mode), b.AgentTests, b.HoldsReply
	t.interval = 1 // which is no limit, but lets Postpone work
	if b.ParksPerSecond > 0 {
		const longest = float64(24 * time.Hour)
		t.interval = int64(min(longest, float64(time.Second)/b.ParksPerSecond))
	}
	t.burst = max(0, int64(time.Second)-t.interval)
}

// siteFor returns the site that traps an address, which it makes if need be.
func (p *Process) siteFor(program *codeReader, pc uint64) (uint32, error) {
	f, err := program.functionAt(pc)
	if err != nil {
		return 0, err
	}
	if pc, err = f.trapAddress(pc); err != nil {
		return 0, err
	}
	if slices.Contains(fatalRuntime, f.name) {
		p.header.openSignals.Store(1 << (unix.SIGTRAP - 1))
	}
	if n, ok := p.siteAt[pc]; ok {
		return n, nil
	}
	n := uint32(len(p.siteAt))
	if n == maxSites {
		return 0, f.refuse(pc, fmt.Sprintf("the process has had traps at %d addresses, and must be restarted for more", n))
	}
	code := f.code[pc-f.start:]
	slot, err := reloc.Relocate(code, pc, p.slotOf(n))
	if err != nil {
		return 0, f.refuse(pc, err.Error())
	}
	s, index := &p.sites[n], p.index(pc)
	if err := errors.Join(
		p.reserve(unsafe.Pointer(&p.parks), unsafe.Sizeof(p.parks)),
		p.reserve(unsafe.Pointer(s), unsafe.Sizeof(*s)),
		p.reserve(unsafe.Pointer(index), unsafe.Sizeof(*index)),
		p.write(slot.Code, p.slotOf(n)),
	); err != nil {
		return 0, err
	}
	s.pc = pc
	copy(s.original[:], code)
	p.header.siteCount.Store(n + 1)
	p.publishSite(n)
	return n, nil
}

func (p *Process) publishSite(n uint32) {
	pc := p.sites[n].pc
	p.index(pc).Store(n + 1)
	p.siteAt[pc] = n
	p.trappedPage[pc/pageBytes] = append(p.trappedPage[pc/pageBytes], n)
}

// replace makes triggers, which are by site, the only ones of a breakpoint.
func (p *Process) replace(id uint32, triggers map[uint32]uint32) error {
	var errs []error
	for _, site := range p.armed[id] {
		if link, old, _ := p.find(site, id); old != nil && triggers[site] == 0 {
			p.heap.retired = append(p.heap.retired, retiredTrigger{site, link.Swap(old.next.Load())})
			errs = append(errs, p.syncTrap(site))
		}
	}
	delete(p.armed, id)
	for site, at := range triggers {
		link, old, _ := p.find(site, id)
		if old != nil {
			p.triggerAt(at).next.Store(old.next.Load())
			p.heap.retired = append(p.heap.retired, retiredTrigger{site, link.Load()})
		}
		link.Store(at)
		p.armed[id] = append(p.armed[id], site)
		errs = append(errs, p.syncTrap(site))
	}
	return errors.Join(errs...)
}

// links yields each link in a site's list with the trigger that it leads to,
// which is nil for the last.
func (p *Process) links(site uint32) iter.Seq2[*atomic.Uint32, *trigger] {
	return func(yield func(*atomic.Uint32, *trigger) bool) {
		link := &p.sites[site].triggers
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
func (p *Process) find(site, id uint32) (link *atomic.Uint32, t *trigger, before int) {
	for link, t = range p.links(site) {
		if t == nil || t.id == id {
			return link, t, before
		}
		before++
	}
	return link, nil, before
}

// syncTrap leaves a trap at a site if it has triggers, and none if not.
func (p *Process) syncTrap(site uint32) error {
	s := &p.sites[site]
	first := s.original[0]
	if s.triggers.Load() != 0 {
		first = int3
	}
	return p.write([]byte{first}, s.pc)
}

// recoverSites reads what an earlier agent armed, and finishes any change that
// it left half made.
func (p *Process) recoverSites() error {
	count := min(p.header.siteCount.Load(), maxSites)
	for n := range count {
		if p.sites[n].pc-p.header.text >= p.header.textBytes {
			return errors.New("the breakpoint file is damaged; restart the service")
		}
		p.publishSite(n)
		for _, t := range p.links(n) {
			if t != nil {
				p.armed[t.id] = append(p.armed[t.id], n)
			}
		}
	}
	for n := range count {
		if err := p.syncTrap(n); err != nil {
			return err
		}
	}
	return nil
}
