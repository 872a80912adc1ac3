package token

// This file has the walks that can reach any number of goroutines or calls.

import (
	"errors"
	"io"
	"unsafe"

	"lull.example/lull/internal/base/budget"
	"lull.example/lull/internal/token/abi"
)

// ErrLeftOut is what a partial snapshot says of memory that it lacks.
var ErrLeftOut = errors.New("in this snapshot")

// One walk may make a quarter of a million reads, and a few more for each goroutine that the process
// really has. It may hold the records of some millions.
const walkSteps, goroutineSteps, walkBytes = 1 << 24, 16 * budget.ReadSteps, 512 << 20

// A limit is one walk's.
type limit struct {
	budget.Budget
	scanned bool // so its goroutines have been allowed for
}

// walk returns the process for one question, which pays for each read from one budget.
func (p *Process) walk() *Process {
	if p.limit != nil {
		return p
	}
	walking := *p
	walking.limit = &limit{Budget: budget.New(walkSteps, walkBytes)}
	walking.mem = walking.limit.Reader(p.mem)
	return &walking
}

// through returns the process as another view of its memory shows it.
func (p *Process) through(mem io.ReaderAt) *Process {
	view := *p
	view.mem = mem
	return &view
}

// openCalls reads the calls that any goroutine with r's g has left open.
func (p *Process) openCalls(r record) (calls []open, _ error) {
	for addr, seen := r.open, map[uint64]bool{}; addr != 0 && !seen[addr]; {
		o, err := p.readOpen(addr)
		if err != nil {
			return nil, err
		}
		if seen[addr], addr = true, o.next; o.id != 0 {
			calls = append(calls, o)
		}
	}
	return calls, nil
}

// table returns the address and length of the runtime's table of goroutines.
// The length is read first, as the runtime's own lock-free readers do.
func (p *Process) table() (addr, count uint64, err error) {
	if count, err = readWord(p.mem, p.core.allGCount); err != nil {
		return 0, 0, err
	}
	addr, err = readWord(p.mem, p.core.allGs)
	return addr, min(count, 1<<abi.LullRecordBits), err
}

// isInvolved reports whether a g has anything to do with a request, a call or a step.
func (r record) isInvolved() bool {
	return r.handler || r.serving != 0 || r.call.id != 0 || r.open != 0 || r.mark != 0
}

// records reads the record of every g that is involved, live or not.
func (p *Process) records() ([]record, error) {
	return p.scan(func(_ *Process, r record) (bool, error) { return r.isInvolved(), nil })
}

// scan returns the records that are wanted. Its time grows with the number of goroutines, and its memory only with those.
// It passes over the goroutines that a partial copy lacks, since that has all of its own request's: see Footprint.
func (p *Process) scan(wanted func(paged *Process, r record) (bool, error)) (all []record, _ error) {
	const tablePage = 4096
	p = p.walk()
	addr, count, err := p.table()
	if err != nil {
		return nil, err
	}
	paged := p.through(&pages{mem: p.mem, limit: &p.limit.Budget})
	isFirst := !p.limit.scanned
	p.limit.scanned = true
	consider := func(g uint64) error {
		r, err := paged.readRecord(g)
		if isFirst && (err == nil || errors.Is(err, ErrLeftOut)) {
			p.limit.Allow(goroutineSteps)
		}
		if err != nil {
			return err
		}
		if isWanted, err := wanted(paged, r); err != nil || !isWanted {
			return err
		}
		if _, err := paged.readWork(r); errors.Is(err, ErrLeftOut) {
			return err
		}
		if !p.limit.Hold(uint64(unsafe.Sizeof(r))) {
			return budget.ErrSpent
		}
		all = append(all, r)
		return nil
	}
	for left := count * wordSize; left > 0; {
		size := min(left, max(wordSize, (tablePage-addr%tablePage)&^(wordSize-1)))
		entries, err := readBlock(p.mem, addr, uintptr(size))
		if err != nil && !errors.Is(err, ErrLeftOut) {
			return nil, err
		}
		for ; len(entries) > 0; entries = entries[wordSize:] {
			if err := consider(entries.u64(0)); err != nil && !errors.Is(err, ErrLeftOut) {
				return nil, err
			}
		}
		addr, left = addr+size, left-size
	}
	if p.limit.Spent() {
		return nil, budget.ErrSpent
	}
	return all, nil
}

// readWork reads a goroutine's open calls, and returns the requests that it or those may be for.
func (p *Process) readWork(r record) (requests []inbound, _ error) {
	calls, err := p.openCalls(r)
	add := func(request uint64) {
		if request != 0 && err == nil {
			var in inbound
			in, err = p.readInbound(request)
			requests = append(requests, in)
		}
	}
	if add(r.serving); r.call.id != 0 {
		add(r.call.serving)
	}
	for _, o := range calls {
		add(o.serving)
	}
	return requests, err
}

// Footprint calls note with the memory that questions about a call and some goroutines need. A partial copy must have that.
func (p *Process) Footprint(call Link, goroutines []uint64, note func(addr, size uint64)) {
	p = p.walk()
	p = p.through(noting{p.mem, note})
	_, _ = readCore(p.mem, p.coreAddr) // whatever cannot be read now could not be read from a copy
	table, _, _ := p.table()
	if opener, err := p.recordOf(call); err == nil {
		goroutines = append([]uint64{opener.Addr}, goroutines...)
	}
	if call.IsMessage() {
		chain, _ := p.resolveMessage(call)
		for _, g := range chain.Goroutines {
			goroutines = append(goroutines, g.Addr)
		}
	}
	seen := map[uint64]bool{0: true}
	var handlers []uint64
	addLine := func(g uint64) {
		for !seen[g] {
			seen[g] = true
			r, err := p.readRecord(g)
			if err != nil || r.addr == 0 {
				return
			}
			if index, err := readBlock(p.mem, r.addr+uint64(unsafe.Offsetof(abi.LullRecord{}.Index)), 4); err == nil {
				note(table+uint64(index.u32(0))*wordSize, wordSize)
			}
			requests, _ := p.readWork(r)
			for _, in := range requests {
				handlers = append(handlers, in.handler)
			}
			handlers = append(handlers, r.job.g)
			g = r.starter.g
		}
	}
	for _, g := range goroutines {
		addLine(g)
	}
	for i := 0; i < len(handlers); i++ { // it grows
		addLine(handlers[i])
	}
}

type noting struct {
	mem  io.ReaderAt
	note func(addr, size uint64)
}

func (n noting) ReadAt(buf []byte, addr int64) (int, error) {
	n.note(uint64(addr), uint64(len(buf)))
	return n.mem.ReadAt(buf, addr)
}

// heapPage is the allocator's, so all of one is mapped if any is.
const heapPage = 8 << 10

// pages reads the heap a page at a time, since goroutines and their records lie side by side. It keeps the last few.
type pages struct {
	mem   io.ReaderAt
	limit *budget.Budget
	kept  [251]struct {
		start uint64
		data  []byte // nil until it is used
		whole bool
	}
}

func (p *pages) ReadAt(buf []byte, offset int64) (int, error) {
	const lookupSteps = 4
	addr := uint64(offset)
	start := addr &^ (heapPage - 1)
	if !p.limit.Work(lookupSteps) {
		return 0, budget.ErrSpent
	}
	if uint64(len(buf)) > heapPage-(addr-start) {
		return p.mem.ReadAt(buf, offset)
	}
	page := &p.kept[start/heapPage%uint64(len(p.kept))]
	if page.data == nil || page.start != start {
		if page.data == nil {
			page.data = make([]byte, heapPage)
		}
		_, err := p.mem.ReadAt(page.data, int64(start))
		page.start, page.whole = start, err == nil
	}
	if !page.whole { // a copy of the process may have only a part
		return p.mem.ReadAt(buf, offset)
	}
	return copy(buf, page.data[addr-start:]), nil
}
