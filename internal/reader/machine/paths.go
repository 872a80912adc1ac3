package machine

import "slices"

// IsLandmark reports whether an instruction is a call or a branch, whose order the optimiser keeps.
func (in *Instruction) IsLandmark() bool { return in.IsCall || len(in.Next) > 1 }

// Reach says which instructions can be reached from some, without entering one that is barred.
func (c Code) Reach(from []int, barred func(int) bool) []bool {
	seen := make([]bool, len(c))
	for work := slices.Clone(from); len(work) > 0; {
		i := work[len(work)-1]
		if work = work[:len(work)-1]; !seen[i] && !barred(i) {
			seen[i], work = true, append(work, c[i].Next...)
		}
	}
	return seen
}

// Avoiding says which instructions can be reached from one without running another.
func (c Code) Avoiding(from, other int) []bool {
	return c.Reach([]int{from}, func(i int) bool { return i == other })
}

// Between says which instructions are on a way from one to another that passes neither twice.
func (c Code) Between(from, goal int) []bool {
	ahead, leads := c.Avoiding(from, goal), make([]bool, len(c))
	leads[goal] = true
	for changed := true; changed; {
		changed = false
		for i := range slices.Backward(c) {
			if ahead[i] && !leads[i] && slices.ContainsFunc(c[i].Next, func(to int) bool { return leads[to] && to != from }) {
				leads[i], changed = true, true
			}
		}
	}
	return leads
}

// PastMoves returns the first instruction from one on that does more than move or jump.
func (c Code) PastMoves(i int) int {
	for steps := len(c); steps > 0 && c[i].OnlyMoves && len(c[i].Next) == 1; steps-- {
		i = c[i].Next[0]
	}
	return i
}

// PanicsFrom reports whether an instruction runs straight into a call that does not return.
func (c Code) PanicsFrom(i int) bool {
	for steps := len(c); steps > 0 && len(c[i].Next) == 1; steps-- {
		i = c[i].Next[0]
	}
	return c[i].IsCall && len(c[i].Next) == 0
}

// StraightFrom returns the instructions around one that run with no call, branch or join between.
func (c Code) StraightFrom(i int) (first, end int) {
	for first = i; first > 0 && !c[first].Joins && slices.Equal(c[first-1].Next, []int{first}) && !c[first-1].IsCall; {
		first--
	}
	for end = first; end < len(c) && len(c[end].Next) == 1 && !c[end].IsCall && (end == first || !c[end].Joins); {
		end++
	}
	return first, end
}

// HoldsArgument reports whether, on every way to an instruction, a cell has just the word that came in a register.
// That word must be one whose address is never taken.
func (c Code) HoldsArgument(held, register Cell, goal int) bool {
	type visit struct {
		before int
		held   Cell
	}
	flow, seen := c.Blocks(), map[visit]bool{}
	var holds func(v visit) bool
	past := func(i int, held Cell) bool {
		if in := &c[i]; in.Writes(held, wordSize) {
			return in.To == held && in.Width == wordSize && in.From != Cell{} && holds(visit{i, in.From})
		}
		return holds(visit{i, held})
	}
	holds = func(v visit) bool {
		if v.before == 0 {
			return v.held == register
		}
		if seen[v] {
			return true
		}
		seen[v] = true
		block := flow.Of[v.before]
		if v.before != flow.Firsts[block] {
			return past(v.before-1, v.held)
		}
		previous := flow.Previous[block]
		return len(previous) > 0 && !slices.ContainsFunc(previous, func(from int) bool { return !past(flow.Last(from), v.held) })
	}
	return holds(visit{goal, held})
}
