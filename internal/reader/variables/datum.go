package variables

import (
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/reader/machine"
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

const registerPlaces = regnum.AMD64_XMM0 + 16

// A numbering says which value of one size is in each place, before each instruction.
// The places are the registers, then some slots.
type numbering struct {
	*machine.Blocks
	code         machine.Code
	size         int64
	slots        []machine.Cell
	exposed      []int     // the places that a call, or a store through a pointer, may change
	starts, ends [][]datum // by block
}

// number returns nil if the code cannot be followed.
func (fn *function) number(size int64, slots []machine.Cell) *numbering {
	f := fn.blocks
	n := &numbering{Blocks: f, code: fn.code, size: size, slots: slots}
	for i, c := range slots {
		if fn.isExposed(c) {
			n.exposed = append(n.exposed, registerPlaces+i)
		}
	}
	entry := make([]datum, registerPlaces+len(slots))
	for place := range entry {
		entry[place] = datum{place: int32(place), kind: entered}
	}
	n.starts, n.ends = machine.Propagate(f.Flow, entry, func(block int, state []datum) { n.run(state, f.Firsts[block], f.Firsts[block+1]) },
		func(block, place int) datum { return datum{int64(f.Firsts[block]), int32(place), merged} })
	if n.starts == nil {
		return nil
	}
	return n
}

// placeOf returns -1 for a cell that is not followed.
func (n *numbering) placeOf(c machine.Cell) int {
	if c.Kind == machine.Register {
		return int(c.At)
	}
	if i := slices.Index(n.slots, c); i >= 0 {
		return registerPlaces + i
	}
	return -1
}

func (n *numbering) cellAt(place int) machine.Cell {
	if place < registerPlaces {
		return machine.Cell{Kind: machine.Register, At: int64(place)}
	}
	return n.slots[place-registerPlaces]
}

// run carries a state through some instructions of a block.
func (n *numbering) run(state []datum, first, end int) {
	for i := first; i < end; i++ {
		in := &n.code[i]
		to := n.placeOf(in.To)
		result := datum{int64(i), int32(to), produced}
		switch from := n.placeOf(in.From); {
		case in.Width < n.size:
		case in.IsFixed:
			result = datum{at: in.Fixed, kind: fixed}
		case from >= 0:
			result = state[from]
		}
		if in.Spoils != 0 || in.To.Kind == machine.Slot {
			for place := range state {
				if in.Writes(n.cellAt(place), n.size) {
					state[place] = datum{int64(i), int32(place), produced}
				}
			}
		}
		if in.IsCall || in.Stores {
			for _, place := range n.exposed {
				state[place] = datum{int64(i), int32(place), produced}
			}
		}
		if to >= 0 {
			state[to] = result
		}
	}
}

// before returns what each place holds before an instruction, or nil if that is never run.
func (n *numbering) before(i int) []datum {
	state := slices.Clone(n.starts[n.Of[i]])
	if state != nil {
		n.run(state, n.Firsts[n.Of[i]], i)
	}
	return state
}

// choices returns the values that a merged or selected one may be.
func (n *numbering) choices(v datum) (list []datum) {
	switch {
	case v.kind == merged:
		for _, block := range n.Previous[n.Of[v.at]] {
			list = append(list, n.ends[block][v.place])
		}
	case n.isSelected(v):
		state := n.before(int(v.at))
		list = append(list, state[v.place])
		if other := n.placeOf(n.code[v.at].Alternative); other >= 0 {
			list = append(list, state[other])
		}
	}
	return list
}

func (n *numbering) isSelected(v datum) bool { return v.kind == produced && n.code[v.at].Selects }

// age orders values by when they arise.
func (n *numbering) age(v datum) int {
	if v.kind == entered || v.kind == fixed {
		return -1
	}
	age := 2 * (n.Rank[n.Of[v.at]]*len(n.code) + int(v.at))
	if v.kind == produced {
		age++
	}
	return age
}

// cellsOf lists those that hold a value: slots first, and of those an argument's own.
func (n *numbering) cellsOf(v datum, state []datum) (cells []machine.Cell) {
	for place := range state {
		if state[place] == v {
			cells = append(cells, n.cellAt(place))
		}
	}
	slices.SortStableFunc(cells, func(a, b machine.Cell) int {
		if a.Kind == machine.Slot && b.Kind == machine.Slot {
			return int(b.At - a.At)
		}
		return int(b.Kind) - int(a.Kind)
	})
	return cells
}
