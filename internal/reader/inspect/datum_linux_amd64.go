package inspect

import (
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/regnum"
)

// A datum is a value that a cell holds, named by where it came from. A copy is the same value.
type datum struct {
	at    int64 // an instruction's index, or a fixed value's number
	place int32 // where it first was
	kind  datumKind
}

type datumKind uint8

const (
	entered  datumKind = iota + 1 // there when the function was called
	produced                      // by an instruction
	merged                        // one of several, where paths join
	fixed                         // the same wherever it is loaded
)

// A blockFlow divides a function's code into straight runs.
type blockFlow struct {
	flow
	firsts []int // each block's first instruction, then the end
	blocks []int // each instruction's block
}

func (c code) flow() *blockFlow {
	f := &blockFlow{blocks: make([]int, len(c))}
	for i := range c {
		if i == 0 || c[i].joins || !slices.Equal(c[i-1].next, []int{i}) {
			f.firsts = append(f.firsts, i)
		}
		f.blocks[i] = len(f.firsts) - 1
	}
	f.firsts = append(f.firsts, len(c))
	f.flow = newFlow(len(f.firsts)-1, func(block int) (next []int) {
		for _, i := range c[f.last(block)].next {
			next = append(next, f.blocks[i])
		}
		return next
	})
	return f
}

func (f *blockFlow) last(block int) int { return f.firsts[block+1] - 1 }

const registerPlaces = regnum.AMD64_XMM0 + floatRegisters

// A numbering says which value of one size is in each place, before each instruction.
// The places are the registers, then some slots that only this function's own moves change.
type numbering struct {
	*blockFlow
	code         code
	size         int64
	slots        []cell
	starts, ends [][]datum // by block
}

// number returns nil if the code cannot be followed.
func (c code) number(f *blockFlow, size int64, slots []cell) *numbering {
	n := &numbering{blockFlow: f, code: c, size: size, slots: slots}
	entry := make([]datum, registerPlaces+len(slots))
	for place := range entry {
		entry[place] = datum{place: int32(place), kind: entered}
	}
	n.starts, n.ends = propagate(f.flow, entry, func(block int, state []datum) { n.run(state, f.firsts[block], f.firsts[block+1]) },
		func(block, place int) datum { return datum{int64(f.firsts[block]), int32(place), merged} })
	if n.starts == nil {
		return nil
	}
	return n
}

// placeOf returns -1 for a cell that is not followed.
func (n *numbering) placeOf(c cell) int {
	if c.kind == register {
		return int(c.at)
	}
	if i := slices.Index(n.slots, c); i >= 0 {
		return registerPlaces + i
	}
	return -1
}

func (n *numbering) cellAt(place int) cell {
	if place < registerPlaces {
		return cell{register, int64(place)}
	}
	return n.slots[place-registerPlaces]
}

// run carries a state through some instructions of a block.
func (n *numbering) run(state []datum, first, end int) {
	for i := first; i < end; i++ {
		in := &n.code[i]
		to := n.placeOf(in.to)
		result := datum{int64(i), int32(to), produced}
		switch from := n.placeOf(in.from); {
		case in.width < n.size:
		case in.isFixed:
			result = datum{at: in.fixed, kind: fixed}
		case from >= 0:
			result = state[from]
		}
		if in.spoils != 0 || in.to.kind == slot {
			for place := range state {
				if in.writes(n.cellAt(place), n.size) {
					state[place] = datum{int64(i), int32(place), produced}
				}
			}
		}
		if to >= 0 {
			state[to] = result
		}
	}
}

// before returns what each place holds before an instruction, or nil if that is never run.
func (n *numbering) before(i int) []datum {
	state := slices.Clone(n.starts[n.blocks[i]])
	if state != nil {
		n.run(state, n.firsts[n.blocks[i]], i)
	}
	return state
}

// choices returns the values that a merged or selected one may be.
func (n *numbering) choices(v datum) (list []datum) {
	switch {
	case v.kind == merged:
		for _, block := range n.previous[n.blocks[v.at]] {
			list = append(list, n.ends[block][v.place])
		}
	case n.isSelected(v):
		state := n.before(int(v.at))
		list = append(list, state[v.place])
		if other := n.placeOf(n.code[v.at].alternative); other >= 0 {
			list = append(list, state[other])
		}
	}
	return list
}

func (n *numbering) isSelected(v datum) bool { return v.kind == produced && n.code[v.at].selects }

// age orders values by when they arise.
func (n *numbering) age(v datum) int {
	if v.kind == entered || v.kind == fixed {
		return -1
	}
	age := 2 * (n.rank[n.blocks[v.at]]*len(n.code) + int(v.at))
	if v.kind == produced {
		age++
	}
	return age
}

// cellsOf lists those that hold a value: slots first, and of those an argument's own.
func (n *numbering) cellsOf(v datum, state []datum) (cells []cell) {
	for place := range state {
		if state[place] == v {
			cells = append(cells, n.cellAt(place))
		}
	}
	slices.SortStableFunc(cells, func(a, b cell) int {
		if a.kind == slot && b.kind == slot {
			return int(b.at - a.at)
		}
		return int(b.kind) - int(a.kind)
	})
	return cells
}

// copiesOf returns the registers that are sure to equal a slot before instruction
// goal. Even unoptimised code goes on using them in place of the slot.
func (f *function) copiesOf(s cell, size int64, goal int) []cell {
	n := f.code.number(f.blockFlow(), size, []cell{s})
	if n == nil || n.before(goal) == nil {
		return nil
	}
	state := n.before(goal)
	held := state[n.placeOf(s)]
	if held.kind == fixed { // a register that was given the same number is no copy
		return nil
	}
	return n.cellsOf(held, state)[1:]
}
