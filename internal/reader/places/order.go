package places

import (
	"slices"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// A calculation has no anchor, and may be put off, brought forward or always run. These
// tell whether it is still in its place among other lines' calls and branches.

// doubtOfOrder checks that a site is in its place among the lines of its function, and
// among those of each function that it is inlined in.
func (f Finder) doubtOfOrder(fn *Function, at Site, calculates bool, line int) string {
	calls, trap := f.Table.CallsAt(at.PC), fn.Code.Find(at.PC)
	for depth := at.Depth; depth < len(calls); depth++ {
		place := fn.joined.onFirstLine(calls[depth])
		if depth == at.Depth && line == wholeCopy || !IsWritten(place) {
			continue
		}
		c, source := fn.copyOf(place.Func, place.File, place.Line), f.Source(place.File)
		switch guard := source.guardOf(place.Line); {
		case guard != 0 && calculates && !c.isDecidedFrom(guard, trap), c.isSpeculated(trap, guard):
			return "runs whether or not the condition before it holds"
		case depth > 0 && c.testsLaterLine(trap, source), c.isAnothersCheck(trap), c.hasLentItsBranch(trap):
			return "has a test whose branch the compiler has given to another line"
		case !calculates:
		case c.isDisplaced(trap), depth > at.Depth && (c.isHoisted(trap, source) || c.isSunk(trap, source)), depth > at.Depth && c.isDecidedOnLine(trap, calls[depth-1].Func):
			return "is a calculation that has been moved to another line's place"
		case source.IsMissing && c.mayBeChosen(trap):
			return "is a calculation that may run whether or not an if holds, and its host lacks the source that would tell"
		}
	}
	return ""
}

// comparisonFor returns the instruction whose flags a branch tests, or -1.
func (c lineCopy) comparisonFor(branch int) int {
	if len(c.Code[branch].Next) < 2 {
		return -1
	}
	i := branch - 1
	for i >= c.flow.Firsts[c.flow.Of[branch]] && !c.Code[i].SetsFlags && c.Code[i].OnlyMoves {
		i--
	}
	if i < c.flow.Firsts[c.flow.Of[branch]] || !c.Code[i].SetsFlags {
		return -1
	}
	return i
}

// testsLaterLine reports whether an instruction is the branch of a later statement's comparison.
// An inlined test that needs no branch leaves its line number to be taken by the next that does.
func (c lineCopy) testsLaterLine(i int, source Source) bool {
	test := c.comparisonFor(i)
	return test >= 0 && c.lineAt(test) > c.line && !source.IsOneStatement(c.line, c.lineAt(test))
}

// isAnothersCheck reports whether an instruction branches to the panic of another line.
func (c lineCopy) isAnothersCheck(i int) bool {
	return len(c.Code[i].Next) > 1 && slices.ContainsFunc(c.Code[i].Next, func(to int) bool {
		end := c.flow.Last(c.flow.Of[c.PastMoves(to)])
		return c.Code[end].IsCheck && !c.owns(end)
	})
}

// hasLentItsBranch reports whether a comparison of the line's own decides, by a branch that bears another line, if an instruction runs.
func (c lineCopy) hasLentItsBranch(i int) bool {
	return slices.ContainsFunc(c.landmarksBefore(i), func(branch int) bool {
		test := c.comparisonFor(branch)
		return test >= 0 && c.owns(test) && c.lineAt(branch) != 0 && c.lineAt(branch) < c.line && c.decides(branch, i)
	})
}

// isSpeculated reports whether the compiler always runs a line that a test should decide on, and then picks
// its result or drops it. The guard is the test's line as the source has it, or zero: the test itself may bear a later line's number.
func (c lineCopy) isSpeculated(trap, guard int) bool {
	var results uint64 // the registers that the line has computed
	testLine := 0
	for i, end := c.StraightFrom(trap); i < end; i++ {
		switch in := &c.Code[i]; {
		case in.Selects:
			if in.Uses&results != 0 && (guard != 0 && testLine != c.line || testLine != 0 && testLine < c.line) {
				return true
			}
			results &^= 1 << in.To.At
		case in.SetsFlags && c.lineAt(i) != 0:
			testLine = c.lineAt(i)
		case in.To.Kind == machine.Register && (c.owns(i) || in.From.Kind == machine.Register && results>>in.From.At&1 != 0):
			results |= 1 << in.To.At
		case in.To.Kind == machine.Register:
			results &^= 1 << in.To.At
		}
	}
	return false
}

// mayBeChosen reports whether a line is the operand of arithmetic that stands in for an if.
func (c lineCopy) mayBeChosen(trap int) bool {
	first, end := c.StraightFrom(trap)
	for i := first; i < end; i++ {
		if c.Code[i].Selects || c.Code[i].SetsFlags && !c.owns(i) && (i+1 < end || len(c.Code[end%len(c.Code)].Next) < 2) {
			return true
		}
	}
	return len(c.work) == 0
}

// isDecidedFrom reports whether a branch from a line on, and before this one, decides if an instruction runs.
func (c lineCopy) isDecidedFrom(line, i int) bool {
	return slices.ContainsFunc(c.landmarksBefore(i), func(test int) bool {
		return line <= c.lineAt(test) && c.lineAt(test) < c.line && c.decides(test, i)
	})
}

// isDecidedOnLine reports whether a branch of the line, and none of a call that is inlined there, decides if an instruction of that call runs.
func (c lineCopy) isDecidedOnLine(i int, call *symbols.Func) bool {
	before := c.landmarksBefore(i)
	return !slices.ContainsFunc(before, func(test int) bool { return call.Inlined.Contains(c.Code[test].PC) && c.forks(test) }) &&
		slices.ContainsFunc(before, func(test int) bool { return c.owns(test) && c.decides(test, i) })
}

// isDisplaced reports whether an instruction has been put off until after a later line's
// call or decision, or brought forward to before an earlier line's.
func (c lineCopy) isDisplaced(i int) bool {
	if c.line == wholeCopy {
		return false
	}
	for _, earlier := range c.landmarksBefore(i) {
		if c.lineAt(earlier) > c.line && (c.Code[earlier].IsCall || c.decides(earlier, i)) {
			return true
		}
	}
	for block := c.flow.Of[i]; ; block = c.flow.Of[c.Code[c.flow.Last(block)].Next[0]] {
		last := c.flow.Last(block)
		turns := func(to int) bool {
			return c.flow.LoopsBack(block, c.flow.Of[to]) || c.flow.LoopsBack(block, c.flow.Of[c.PastMoves(to)])
		}
		if len(c.Code[last].Next) == 0 || slices.ContainsFunc(c.Code[last].Next, turns) {
			return false
		}
		if c.forks(last) {
			return c.lineAt(last) != 0 && c.lineAt(last) < c.line
		}
	}
}

// hasEffect reports whether an instruction is a call or a store that the source asks for.
func (c lineCopy) hasEffect(i int) bool {
	in := &c.Code[i]
	return in.IsCall && !in.IsBarrier && !in.IsCheck || in.Stores
}

// mayPanic reports whether an instruction is a check that the compiler has added, or follows a pointer that may be nil.
func (c lineCopy) mayPanic(i int) bool {
	in := &c.Code[i]
	isPadding := in.OnlyMoves && in.To == machine.Cell{}
	return len(in.Next) > 1 && slices.ContainsFunc(in.Next, c.onlyPanics) || in.Operand.Base.Kind == machine.Register && !in.Operand.IsResult && !isPadding
}

// onlyPanics reports whether an instruction leads straight to the panic of a failed check. Unoptimised code gets there by a jump.
func (c lineCopy) onlyPanics(i int) bool {
	last := &c.Code[c.flow.Last(c.flow.Of[i])]
	return last.IsCheck || len(last.Next) == 1 && c.Code[c.flow.Last(c.flow.Of[last.Next[0]])].IsCheck
}

// followsLaterLines reports whether a later line may take effect, or panic, on the way to an instruction.
func (c lineCopy) followsLaterLines(i int) bool {
	return c.leadingTo(i, func(before int) bool { return c.lineAt(before) > c.line && (c.hasEffect(before) || c.mayPanic(before)) }) != nil
}

// changesInPlace reports whether an instruction does arithmetic on a slot, which a spill never does. A pointer may lead there.
func (c lineCopy) changesInPlace(i int) bool {
	return c.Code[i].To.Kind == machine.Slot && !c.Code[i].OnlyMoves
}

// storesAtAddress reports whether an instruction writes to a slot whose address is taken. That is no spill either.
func (c lineCopy) storesAtAddress(i int) bool {
	to := c.Code[i].To
	return to.Kind == machine.Slot && slices.ContainsFunc(c.Code, func(in machine.Instruction) bool { return in.Exposes == to })
}

// pastEarlierLines moves an instruction on to the line's first anchor, if an earlier line, or code around the
// copy, has yet to take effect there. The optimiser starts on a line's arithmetic as soon as the operands are known.
func (c lineCopy) pastEarlierLines(start int) int {
	anchor := c.anchors[0]
	if start == anchor {
		return start
	}
	for i, isOnTheWay := range c.Between(start, anchor) {
		if isOnTheWay && (c.hasEffect(i) || c.changesInPlace(i) || c.forks(i)) && c.lineAt(i) < c.line {
			return c.leadIn(anchor)
		}
	}
	return start
}

// isSunk reports whether an instruction comes after a store of a statement that follows its own.
func (c lineCopy) isSunk(i int, source Source) bool {
	return !source.IsMissing && slices.ContainsFunc(c.leadingTo(i, c.hasEffect), func(before int) bool {
		line := c.lineAt(before)
		return line > c.line && !source.IsOneStatement(line, c.line)
	})
}

// isHoisted reports whether an instruction runs straight into a call or a store of a statement that comes before its own.
// An inlined literal shares the variables around it, so for its code a store in the frame counts too.
func (c lineCopy) isHoisted(i int, source Source) bool {
	owner := c.innermost[i].Func
	sharesFrame := owner != nil && owner.Inlined != nil && IsLiteral(owner) && !IsLoopBody(owner)
	hasEffect := func(i int) bool {
		return c.hasEffect(i) || sharesFrame && (c.changesInPlace(i) || c.storesAtAddress(i))
	}
	for steps := len(c.Code); steps > 0; steps-- {
		if line := c.lineAt(i); 0 < line && line < c.line && hasEffect(i) && !source.IsOneStatement(line, c.line) && (!source.IsMissing || lasts(&c.Code[i])) {
			return true
		}
		next := slices.DeleteFunc(slices.Clone(c.Code[i].Next), func(to int) bool { return len(c.Code[i].Next) > 1 && c.PanicsFrom(to) })
		if len(next) != 1 || c.flow.Of[i] != c.flow.Of[next[0]] && c.flow.LoopsBack(c.flow.Of[i], c.flow.Of[next[0]]) || next[0] == c.flow.Firsts[c.flow.Of[i]] {
			return false
		}
		i = next[0]
	}
	return false
}

// landmarksBefore lists the calls and decisions that lead to an instruction.
func (c lineCopy) landmarksBefore(i int) []int {
	return c.leadingTo(i, func(j int) bool { return c.Code[j].IsCall && !c.Code[j].IsBarrier || c.forks(j) })
}

// leadingTo lists the wanted instructions that lead to one with no turn of a loop between.
func (c lineCopy) leadingTo(i int, wanted func(int) bool) (found []int) {
	seen := map[int]bool{}
	var visit func(block, end int)
	visit = func(block, end int) {
		for j := max(c.flow.Firsts[block], c.body); j < end; j++ {
			if wanted(j) {
				found = append(found, j)
			}
		}
		for _, from := range c.flow.Previous[block] {
			if !seen[from] && !c.flow.LoopsBack(from, block) {
				seen[from] = true
				visit(from, c.flow.Last(from)+1)
			}
		}
	}
	visit(c.flow.Of[i], i)
	return found
}

// forks reports whether an instruction is a branch, other than to the panic of a failed check.
func (c lineCopy) forks(i int) bool {
	return len(c.Code[i].Next) > 1 && !slices.ContainsFunc(c.Code[i].Next, func(to int) bool { return c.Code[c.flow.Last(c.flow.Of[to])].IsCheck })
}

// decides reports whether a landmark has a way on that misses an instruction.
func (c lineCopy) decides(landmark, i int) bool {
	return c.forks(landmark) && !c.alwaysLeads(landmark, i)
}
