package machine

import "slices"

// A Flow is how control passes between blocks, of source or of machine code. It
// begins in block 0.
type Flow struct {
	Previous [][]int // in order
	Order    []int   // the blocks that can be reached, each before its successors but for loops
	Rank     []int   // each block's place in the order
}

// NewFlow takes the number of blocks, and what may follow each.
func NewFlow(blocks int, next func(block int) []int) Flow {
	f := Flow{Previous: make([][]int, blocks), Rank: make([]int, blocks)}
	seen := make([]bool, blocks)
	var visit func(int)
	visit = func(block int) {
		seen[block] = true
		for _, after := range slices.Backward(next(block)) {
			if f.Previous[after] = append(f.Previous[after], block); !seen[after] {
				visit(after)
			}
		}
		f.Order = append(f.Order, block)
	}
	visit(0)
	slices.Reverse(f.Order)
	for rank, block := range f.Order {
		f.Rank[block] = rank
	}
	for _, list := range f.Previous {
		slices.SortFunc(list, func(a, b int) int { return f.Rank[a] - f.Rank[b] })
	}
	return f
}

// LoopsBack reports whether going from one block to another starts a loop's next turn.
func (f Flow) LoopsBack(from, to int) bool { return f.Rank[from] >= f.Rank[to] }

// StartsLoop reports whether any block loops back to one.
func (f Flow) StartsLoop(block int) bool {
	return slices.ContainsFunc(f.Previous[block], func(from int) bool { return f.LoopsBack(from, block) })
}

// Propagate works out what some places hold at the start and end of each block. Where
// paths with different contents join, a place holds what merged returns. It gives
// nil if that does not settle.
func Propagate[V comparable](f Flow, entry []V, run func(block int, state []V), merged func(block, place int) V) (starts, ends [][]V) {
	const maxRounds = 64
	size := len(entry)
	starts, ends = make([][]V, len(f.Rank)), make([][]V, len(f.Rank))
	room, state := make([]V, 2*size*len(f.Order)), slices.Clone(entry)
	for range maxRounds {
		settled := true
		for _, block := range f.Order {
			first := true
			for _, from := range f.Previous[block] {
				if ends[from] != nil && first {
					first = false
					copy(state, ends[from])
					continue
				}
				for place, v := range ends[from] {
					// A loop that leaves a place alone brings back what it was last given.
					if v != state[place] && (starts[block] == nil || v != starts[block][place] || !f.LoopsBack(from, block)) {
						state[place] = merged(block, place)
					}
				}
			}
			if block == 0 {
				copy(state, entry)
			} else if len(f.Previous[block]) > 1 {
				unite(state, f.Previous[block], ends, func(place int) V { return merged(block, place) })
			}
			if starts[block] == nil {
				starts[block], ends[block], room = room[:size], room[size:2*size], room[2*size:]
			} else if slices.Equal(state, starts[block]) {
				continue
			}
			settled = false
			copy(starts[block], state)
			copy(ends[block], state)
			run(block, ends[block])
		}
		if settled {
			return starts, ends
		}
	}
	return nil, nil
}

// unite gives one merged value to places that are equal on every path into a block.
func unite[V comparable](state []V, previous []int, ends [][]V, merged func(place int) V) {
	distinct := make([]int, 0, 64)
	for place := range state {
		if state[place] != merged(place) {
			continue
		}
		if i := slices.IndexFunc(distinct, func(other int) bool {
			return !slices.ContainsFunc(previous, func(from int) bool { return ends[from] != nil && ends[from][other] != ends[from][place] })
		}); i >= 0 {
			state[place] = state[distinct[i]]
		} else {
			distinct = append(distinct, place)
		}
	}
}

// Blocks is the flow of machine code.
type Blocks struct {
	Flow
	Firsts []int // each block's first instruction, then the end
	Of     []int // each instruction's block
}

// Blocks cuts the code wherever paths part or join.
func (c Code) Blocks() *Blocks {
	f := &Blocks{Of: make([]int, len(c))}
	for i := range c {
		if i == 0 || c[i].Joins || !slices.Equal(c[i-1].Next, []int{i}) {
			f.Firsts = append(f.Firsts, i)
		}
		f.Of[i] = len(f.Firsts) - 1
	}
	f.Firsts = append(f.Firsts, len(c))
	f.Flow = NewFlow(len(f.Firsts)-1, func(block int) (next []int) {
		for _, i := range c[f.Last(block)].Next {
			next = append(next, f.Of[i])
		}
		return next
	})
	return f
}

// Last returns a block's last instruction.
func (f *Blocks) Last(block int) int { return f.Firsts[block+1] - 1 }

// LoopOf returns the blocks of the loop that a block starts, if it starts one.
func (f Flow) LoopOf(top int) map[int]bool {
	if !f.StartsLoop(top) {
		return nil
	}
	blocks := map[int]bool{top: true}
	work := slices.DeleteFunc(slices.Clone(f.Previous[top]), func(from int) bool { return !f.LoopsBack(from, top) })
	for ; len(work) > 0; work = work[1:] {
		if !blocks[work[0]] {
			blocks[work[0]], work = true, append(work, f.Previous[work[0]]...)
		}
	}
	return blocks
}
