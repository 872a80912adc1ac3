package inspect

import (
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/regnum"
)

// A tracking says which cells hold one value. Each is a bit: registers by number,
// then the slots that the tracker has listed.
type tracking struct {
	held uint64 // on every path
	lost uint64 // slots that held it, and were overwritten on some path
	// outdated says that on some path the value is not the one that its variable has.
	outdated bool
}

const (
	firstSlotBit = regnum.AMD64_XMM0 + floatRegisters
	registerBits = 1<<firstSlotBit - 1
)

// A tracker follows one value of at most a word through a function.
type tracker struct {
	size  int64
	slots []cell
}

// bit returns zero for a slot that is not listed.
func (t *tracker) bit(c cell) uint64 {
	if c.kind == register {
		return 1 << c.at
	}
	if i := slices.Index(t.slots, c); i >= 0 {
		return 1 << (firstSlotBit + i)
	}
	return 0
}

func (t *tracker) list(c cell) {
	if c.kind == slot && t.bit(c) == 0 && firstSlotBit+len(t.slots) < 64 {
		t.slots = append(t.slots, c)
	}
}

// cells lists a set: slots first, and of those an argument's own.
func (t *tracker) cells(set uint64) (cells []cell) {
	for _, c := range t.slots {
		if set&t.bit(c) != 0 {
			cells = append(cells, c)
		}
	}
	slices.SortFunc(cells, func(a, b cell) int { return int(b.at - a.at) })
	for number := range int64(firstSlotBit) {
		if set>>number&1 != 0 {
			cells = append(cells, cell{register, number})
		}
	}
	return cells
}

// execute returns what holds after an instruction.
func (t *tracker) execute(in *instruction, s tracking) tracking {
	copies := s.held&t.bit(in.from) != 0 && (in.size == 0 || in.size >= t.size)
	if copies && in.to.isHome() {
		t.list(in.to)
	}
	s.held &^= in.spoils & registerBits
	if in.to.kind == register {
		s.held &^= t.bit(in.to)
	}
	for _, c := range t.slots {
		switch bit := t.bit(c); {
		case s.held&bit == 0 || !in.writes(c, t.size) || copies && in.to == c:
		case c.isHome(): // an argument that lives in memory has been given a new value
			s.held = bit
		default:
			s.held, s.lost = s.held&^bit, s.lost|bit
		}
	}
	if copies {
		s.held, s.lost = s.held|t.bit(in.to), s.lost&^t.bit(in.to)
	}
	return s
}

// solve returns what holds before instruction goal on every path from the entry.
// step gives what holds before instruction j, if control comes there from i.
func (c code) solve(entry tracking, goal int, step func(i, j int, before tracking) tracking) tracking {
	states, seen := make([]tracking, len(c)), make([]bool, len(c))
	states[0], seen[0] = entry, true
	for work := []int{0}; len(work) > 0; {
		i := work[len(work)-1]
		work = work[:len(work)-1]
		for _, j := range c[i].next {
			s := step(i, j, states[i])
			if seen[j] {
				s = tracking{s.held & states[j].held, s.lost | states[j].lost, s.outdated || states[j].outdated}
			}
			if !seen[j] || s != states[j] {
				states[j], seen[j], work = s, true, append(work, j)
			}
		}
	}
	return states[goal]
}

// copiesOf returns the registers that are sure to equal a slot before instruction
// goal. Even unoptimised code goes on using them in place of the slot.
func (c code) copiesOf(s cell, size int64, goal int) []cell {
	t := &tracker{size: size, slots: []cell{s}}
	state := c.solve(tracking{held: t.bit(s)}, goal, func(i, _ int, before tracking) tracking {
		if in := &c[i]; in.writes(s, size) {
			if in.to == s && in.from.kind == register {
				return tracking{held: t.bit(s) | t.bit(in.from)}
			}
			return tracking{held: t.bit(s)}
		}
		return t.execute(&c[i], before)
	})
	return slices.DeleteFunc(t.cells(state.held), func(c cell) bool { return c.kind != register })
}
