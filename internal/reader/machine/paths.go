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
