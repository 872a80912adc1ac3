package trap

import (
	"slices"
	"unsafe"
)

// A thread whose park or hold runs out first copies itself. So
// what a hit shows does not depend on the agent being prompt, or even alive.

func (p *Process) readScratch(buf []byte, at uintptr) bool {
	if p.scratch == nil {
		return p.read(buf, p.header.scratch+uint64(at)) == nil
	}
	_, err := p.scratch.ReadAt(buf, int64(at))
	return err == nil
}

// isCopyOf reports whether the copy at some place is a hit's. A later copy may
// take its place at any time, so a reader must ask again when it has read.
func (p *Process) isCopyOf(hit Hit, at uintptr) bool {
	var park uint32
	return hit.Park != 0 && p.readScratch(bytesOf(&park), at) && park == hit.Park
}

// copyOf reads the head of a hit's copy, and returns where that is.
func (p *Process) copyOf(hit Hit, head *copyHead) (at uintptr, found bool) {
	made := p.header.copiesMade.Load()
	for age := range min(made, copySlots) {
		at := uintptr((made-1-age)%copySlots) * unsafe.Sizeof(threadCopy{})
		if p.isCopyOf(hit, at) {
			return at, p.readScratch(bytesOf(head), at)
		}
	}
	return 0, false
}

func (p *Process) copiedThread(hit Hit) (Thread, error) {
	var c copyHead
	if at, found := p.copyOf(hit, &c); !found || !p.isCopyOf(hit, at) {
		return Thread{}, ErrNotParked
	}
	t := Thread{ID: int(c.tid), Registers: Registers{Float: c.float, Goroutine: c.g}}
	(&context{bytes: c.context}).decode(&t.Registers)
	return t, nil
}

// ReadCopy reads the page at an address as it was at a hit, and reports whether
// the thread's copy has that page. A copy has the g, the top of the stack, and
// what is fewest pointers away from them. It lasts until 16 more have been made.
func (p *Process) ReadCopy(hit Hit, page *[pageBytes]byte, addr uint64) bool {
	if !p.use() {
		return false
	}
	defer p.done()
	var c copyHead
	at, found := p.copyOf(hit, &c)
	i := slices.Index(c.addrs[:min(c.count, copyPages)], addr)
	return found && i >= 0 && p.readScratch(page[:], at+unsafe.Offsetof(threadCopy{}.pages)+uintptr(i)*pageBytes) && p.isCopyOf(hit, at)
}
