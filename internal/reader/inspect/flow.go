package inspect

import "slices"

// A flow is how control passes between blocks, of source or of machine code. It
// begins in block 0.
type flow struct {
	previous [][]int // in order
	order    []int   // the blocks that can be reached, each before its successors but for loops
	rank     []int   // each block's place in the order
}

func newFlow(blocks int, next func(block int) []int) flow {
	f := flow{previous: make([][]int, blocks), rank: make([]int, blocks)}
	seen := make([]bool, blocks)
	var visit func(int)
	visit = func(block int) {
		seen[block] = true
		for _, after := range slices.Backward(next(block)) {
			if f.previous[after] = append(f.previous[after], block); !seen[after] {
				visit(after)
			}
		}
		f.order = append(f.order, block)
	}
	visit(0)
	slices.Reverse(f.order)
	for rank, block := range f.order {
		f.rank[block] = rank
	}
	for _, list := range f.previous {
		slices.SortFunc(list, func(a, b int) int { return f.rank[a] - f.rank[b] })
	}
	return f
}

// loopsBack reports whether going from one block to another starts a loop's next turn.
func (f flow) loopsBack(from, to int) bool { return f.rank[from] >= f.rank[to] }

func (f flow) startsLoop(block int) bool {
	return slices.ContainsFunc(f.previous[block], func(from int) bool { return f.loopsBack(from, block) })
}

// propagate works out what some places hold at the start and end of each block. Where
// paths with different contents join, a place holds what merged returns. It gives
// nil if that does not settle.
func propagate[V comparable](f flow, entry []V, run func(block int, state []V), merged func(block, place int) V) (starts, ends [][]V) {
	const maxRounds = 64
	size := len(entry)
	starts, ends = make([][]V, len(f.rank)), make([][]V, len(f.rank))
	room, state := make([]V, 2*size*len(f.order)), slices.Clone(entry)
	for range maxRounds {
		settled := true
		for _, block := range f.order {
			first := true
			for _, from := range f.previous[block] {
				if ends[from] != nil && first {
					first = false
					copy(state, ends[from])
					continue
				}
				for place, v := range ends[from] {
					// A loop that leaves a place alone brings back what it was last given.
					if v != state[place] && (starts[block] == nil || v != starts[block][place] || !f.loopsBack(from, block)) {
						state[place] = merged(block, place)
					}
				}
			}
			if block == 0 {
				copy(state, entry)
			} else if len(f.previous[block]) > 1 {
				unite(state, f.previous[block], ends, func(place int) V { return merged(block, place) })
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
