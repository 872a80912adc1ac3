package trap

import "slices"

// A thread that leaves a park without a hold, unreleased, first copies itself. So
// what a hit shows does not depend on the agent being prompt, or even alive.

// copyOf returns a hit's copy, or nil. A later copy may take its place at any time,
// so a reader must check its name again.
func (p *Process) copyOf(hit Hit) *threadCopy {
	for i := range min(p.header.copiesMade.Load(), copySlots) {
		if c := &p.copies[i]; hit.Park != 0 && c.park.Load() == hit.Park {
			return c
		}
	}
	return nil
}

func (p *Process) copiedThread(hit Hit) (Thread, error) {
	c := p.copyOf(hit)
	if c == nil {
		return Thread{}, ErrNotParked
	}
	t := Thread{ID: int(c.tid), Registers: Registers{Float: c.float, Goroutine: c.g}}
	(&context{bytes: c.context}).decode(&t.Registers)
	if c.park.Load() != hit.Park {
		return Thread{}, ErrNotParked
	}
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
	c := p.copyOf(hit)
	if c == nil {
		return false
	}
	i := slices.Index(c.addrs[:min(c.count, copyPages)], addr)
	if i < 0 {
		return false
	}
	*page = c.pages[i]
	return c.park.Load() == hit.Park
}
