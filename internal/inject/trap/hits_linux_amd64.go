package trap

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"lull.example/lull/internal/inject/trap/cond"
)

// Head returns the newest sequence number. There are new hits only if it is past
// the last one seen, so this is all that a scan needs. It is a single load from
// the process's file.
func (p *Process) Head() uint64 {
	if !p.use() {
		return 0
	}
	defer p.done()
	return p.header.head.Load()
}

// Passes counts the process's traps, whether or not they were hits. Those that only took notes count for less: see notesPerPass.
func (p *Process) Passes() int64 {
	if !p.use() {
		return 0
	}
	defer p.done()
	return (*atomic.Int64)(unsafe.Add(unsafe.Pointer(&p.header), passesAt)).Load()
}

// Hits returns, in order, the hits after a sequence number that have not been
// acknowledged. It may end short of Head while a thread is writing a hit; that
// thread rings the bell when it is done.
func (p *Process) Hits(after uint64) []Hit {
	if !p.use() {
		return nil
	}
	defer p.done()
	after = max(after, p.header.acked.Load())
	head := min(p.header.head.Load(), after+lightWindow)
	hits := slices.Grow([]Hit(nil), int(head-min(after, head)))
	for seq := after + 1; seq <= head; seq++ {
		e := p.entry(seq)
		if e == nil {
			if p.alive() {
				break
			}
			if e = p.entry(seq); e == nil {
				continue // it died while writing, before the line ran
			}
		}
		pass := e.pass.Load()
		hit := Hit{Seq: seq, Real: e.real, Outcome: Outcome(e.site & outcomeMask), Park: e.park, Pass: pass & numberMask, Marks: Marks(pass >> marksAt)}
		if hit.Marks&Faulted != 0 {
			hit.Fault, hit.Pass = cond.Fault(hit.Pass), 0
		}
		if hit.Batch = BatchMarks(e.site >> batchMarksAt); hit.Outcome == Recorded {
			hit.Note, hit.Park = hit.Park, 0
		}
		hit.Breakpoint, hit.Edition = splitEdition(e.id)
		if s := inHeap[site](p.mapping, e.site%(1<<batchMarksAt)&^outcomeMask); s != nil {
			hit.PC = s.pc
		}
		if p.header.acked.Load() < seq { // else the entry may have been written over
			hits = append(hits, hit)
		}
	}
	return hits
}

// Mark adds to what the next agent would know of a hit that has not been acknowledged.
func (p *Process) Mark(hit Hit, marks Marks) {
	if !p.use() {
		return
	}
	defer p.done()
	if e := p.entry(hit.Seq); e != nil {
		e.pass.Or(uint64(marks) << marksAt)
	}
}

// Ack lets the ring reuse the room of all hits up to a sequence number. Call it
// once they are safe elsewhere: until then, an agent that adopts the file sees
// them again. It stops short of a hit whose thread is still parked for another,
// since that agent would have to release both.
func (p *Process) Ack(seq uint64) {
	if !p.use() {
		return
	}
	defer p.done()
	p.releasing.Lock()
	defer p.releasing.Unlock()
	acked, seq := p.header.acked.Load(), min(seq, p.header.head.Load())
	before := acked
	for ; acked < seq; acked++ {
		if e := p.entry(acked + 1); e != nil && p.parkOf(Hit{Park: e.park}) != nil {
			break
		}
	}
	p.freePages(before, acked)
	p.header.acked.Store(acked)
	p.freeNotes()
}

// PassesByBreakpoint counts the traps at each armed breakpoint's places, since before it was armed. The counts wrap.
func (p *Process) PassesByBreakpoint() map[uint32]uint32 {
	if !p.use() {
		return nil
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	passes := map[uint32]uint32{}
	for id, sites := range p.armed {
		for _, s := range sites {
			passes[id] += (*atomic.Uint32)(unsafe.Add(unsafe.Pointer(s), sitePassesAt)).Load()
		}
	}
	return passes
}
