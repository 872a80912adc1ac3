package interp

import (
	"iter"

	"lull.example/lull/internal/token"
)

// RunAhead runs a copy that has just resumed for as far as a reader's copy could go, or until its time is over, to learn what memory that will read.
// It returns how many passes its first goroutine has made. Like a reader's copy, it skips over sleeps.
func (c *Copy) RunAhead(isOver func() bool) (passes uint32) {
	const ticksEachLook, mostSleeps = 8192, 100
	work := 1 << 30
	for sleeps := 0; sleeps < mostSleeps && !isOver(); {
		switch stop, err := c.Run(&Course{Tick: c.Ticks + ticksEachLook, Work: &work}); {
		case err != nil:
			return passes
		case stop == AtPass && c.g == c.first:
			passes++
		case stop == Idle:
			timer, found := c.NextTimer()
			if sleeps++; !found || !timer.IsSleep || c.Await(timer) != nil {
				return passes
			}
		}
	}
	return passes
}

// Used yields the address of each block of the process that the copy has read, with a bit for each word that it has read there.
func (c *Copy) Used() iter.Seq2[uint64, uint64] {
	return func(yield func(addr, words uint64) bool) {
		for number, p := range c.pages {
			if p.read != 0 && !c.isOwn(number*pageSize) && !yield(number*pageSize, p.read) {
				return
			}
		}
	}
}

// notePass stands for a checkpoint that may be due.
func (c *Copy) notePass() bool {
	c.hasPassed = true
	return c.ret()
}

// HasUsed reports whether the copy has read the word at an address.
func (c *Copy) HasUsed(addr uint64) bool {
	p := c.pages[addr/pageSize]
	return p != nil && p.read>>(addr%pageSize/wordSize)&1 != 0
}

// Followers returns those of a process that has its entry point at an address. It reports false for a build that can have no checkpoints.
func (p *Program) Followers(records *token.Process, entry uint64) (token.Followers, bool) {
	at := p.Landmark(0, token.SeriesSymbol)
	return records.Followers(at + entry - p.modules[0].file.Entry), at != 0
}
