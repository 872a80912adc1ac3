package copier

import (
	"cmp"
	"io"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// In returns a Process that copies a fork's memory in place of the running process, which may have ended. Its copies should be Frozen.
func (p *Process) In(fork io.ReaderAt, still target.Standstill) *Process {
	in := p.afterExit(func(page *[pageSize]byte, addr uint64) bool {
		_, err := fork.ReadAt(page[:], int64(addr))
		if err != nil && p.isConstant(addr) { // relocated, and left out of a partial copy
			_, err = p.mem.ReadAt(page[:], int64(addr))
		}
		return err == nil
	})
	in.still = &still
	in.arenaTable.Store(p.arenaTable.Load())
	return in
}

// Thread is Hit for a thread that a fork or a frozen process has at its breakpoint.
func (p *Process) Thread(thread target.Thread, options Options) (*image.Image, error) {
	options.isDoubted = thread.Hit.Marks&trap.Doubted != 0
	return p.copyThread(thread.Copied(), nil, options, func() bool { return true })
}

// Goroutine copies the goroutine at an address of a fork or a frozen process, and those that wait for it. Zero stands for the main goroutine.
func (p *Process) Goroutine(addr uint64, options Options) (*image.Image, error) {
	c, err := p.begin(p.readLive, options, sharedAtHit)
	if err != nil {
		return nil, err
	}
	defer c.end()
	if addr == 0 { // the runtime lists that first
		addr = c.tables.word(c.tables.word(c.allGoroutines + c.bias))
	}
	g := c.readGoroutine(&c.data, addr)
	if g.id != 0 && g.waits() {
		c.stacks = append(c.stacks, c.readStack(g, nil))
	} else if g.id != 0 {
		c.addBusy(g)
	}
	if len(c.stacks) == 0 {
		return nil, ErrMoved
	}
	m := &image.Image{Start: addr, Goroutine: int64(g.id)}
	searched := *c.stacks[0]
	searched.thread = cmp.Or(searched.thread, new(image.Thread)) // one that waits has nothing in registers
	if err := c.trace(m, g, &searched, false); err != nil {
		return nil, err
	}
	c.addChain(m.Chain, addr, true)
	return c.finish(m, options, true, func([]*stack) error { return nil })
}

func (p *Process) manner(options Options) image.Manner {
	switch {
	case p.still != nil:
		return image.InFork
	case options.Frozen:
		return image.InPause
	}
	return image.WhileParked
}

func (p *Process) identity() target.Identity {
	if p.still != nil {
		return p.still.Identity
	}
	return p.mem.IdentityNow()
}

func (p *Process) threads() ([]target.Frozen, error) {
	if p.still != nil {
		return p.still.Frozen, nil
	}
	return p.mem.Frozen()
}
