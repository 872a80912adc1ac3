package inspect

import (
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
)

// A calculation has no anchor, and may be put off, brought forward or always run. These
// tell whether it is still in its place among other lines' calls and branches.

// doubtOfOrder checks that a site is in its place among the lines of its function, and
// among those of each function that it is inlined in.
func (f finder) doubtOfOrder(fn *function, at site, body uint64, calculates bool, line int) string {
	frames, _ := f.imagineFrames(at.pc)
	trap := fn.code.find(at.pc)
	for depth := at.depth; depth < len(frames) && (depth == at.depth || frames[depth-1].Inlined); depth++ {
		if depth == at.depth && line == wholeCopy || isPlumbing(frames[depth]) {
			continue
		}
		place := frames[depth].Call
		c, source := fn.copyOf(instanceOf(place.Fn), place.File, place.Line, body), f.source(place.File)
		switch guard := source.guardOf(place.Line); {
		case guard != 0 && calculates && !c.isDecidedFrom(guard, trap), c.isSpeculated(trap, guard):
			return "runs whether or not the condition before it holds"
		case !calculates:
		case c.isDisplaced(trap), depth > at.depth && c.isDecidedOnLine(trap, fn.instances[instanceOf(frames[depth-1].Call.Fn)]):
			return "is a calculation that has been moved to another line's place"
		case source.isMissing() && c.mayBeChosen(trap):
			return "is a calculation that may run whether or not an if holds, and its host lacks the source that would tell"
		}
	}
	return ""
}

// straightFrom returns the instructions around one that run with no call, branch or join between.
func (c code) straightFrom(i int) (first, end int) {
	for first = i; first > 0 && !c[first].joins && slices.Equal(c[first-1].next, []int{first}) && !c[first-1].isCall; {
		first--
	}
	for end = first; end < len(c) && len(c[end].next) == 1 && !c[end].isCall && (end == first || !c[end].joins); {
		end++
	}
	return first, end
}

// isSpeculated reports whether the compiler always runs a line that a test should decide on, and then picks
// its result or drops it. The guard is the test's line as the source has it, or zero: the test itself may bear a later line's number.
func (c lineCopy) isSpeculated(trap, guard int) bool {
	var results uint64 // the registers that the line has computed
	testLine := 0
	for i, end := c.straightFrom(trap); i < end; i++ {
		switch in := &c.code[i]; {
		case in.selects:
			if in.uses&results != 0 && (guard != 0 && testLine != c.line || testLine != 0 && testLine < c.line) {
				return true
			}
			results &^= 1 << in.to.at
		case in.setsFlags && c.lineAt(i) != 0:
			testLine = c.lineAt(i)
		case in.to.kind == register && (c.owns(i) || in.from.kind == register && results>>in.from.at&1 != 0):
			results |= 1 << in.to.at
		case in.to.kind == register:
			results &^= 1 << in.to.at
		}
	}
	return false
}

// mayBeChosen reports whether a line is the operand of arithmetic that stands in for an if.
func (c lineCopy) mayBeChosen(trap int) bool {
	first, end := c.straightFrom(trap)
	for i := first; i < end; i++ {
		if c.code[i].selects || c.code[i].setsFlags && !c.owns(i) && (i+1 < end || len(c.code[end%len(c.code)].next) < 2) {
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
func (c lineCopy) isDecidedOnLine(i int, call *godwarf.Tree) bool {
	before := c.landmarksBefore(i)
	return !slices.ContainsFunc(before, func(test int) bool { return call.ContainsPC(c.code[test].pc) && c.forks(test) }) &&
		slices.ContainsFunc(before, func(test int) bool { return c.owns(test) && c.decides(test, i) })
}

// isDisplaced reports whether an instruction has been put off until after a later line's
// call or decision, or brought forward to before an earlier line's.
func (c lineCopy) isDisplaced(i int) bool {
	if c.line == wholeCopy {
		return false
	}
	for _, earlier := range c.landmarksBefore(i) {
		if c.lineAt(earlier) > c.line && (c.code[earlier].isCall || c.decides(earlier, i)) {
			return true
		}
	}
	for block := c.flow.blocks[i]; ; block = c.flow.blocks[c.code[c.flow.last(block)].next[0]] {
		last := c.flow.last(block)
		turns := func(to int) bool {
			return c.flow.loopsBack(block, c.flow.blocks[to]) || c.flow.loopsBack(block, c.flow.blocks[c.pastMoves(to)])
		}
		if len(c.code[last].next) == 0 || slices.ContainsFunc(c.code[last].next, turns) {
			return false
		}
		if c.forks(last) {
			return c.lineAt(last) != 0 && c.lineAt(last) < c.line
		}
	}
}

// landmarksBefore lists those that lead to an instruction with no turn of a loop between.
func (c lineCopy) landmarksBefore(i int) (landmarks []int) {
	seen := map[int]bool{}
	var visit func(block, end int)
	visit = func(block, end int) {
		for j := max(c.flow.firsts[block], c.body); j < end; j++ {
			if c.code[j].isCall && !c.code[j].isBarrier || c.forks(j) {
				landmarks = append(landmarks, j)
			}
		}
		for _, from := range c.flow.previous[block] {
			if !seen[from] && !c.flow.loopsBack(from, block) {
				seen[from] = true
				visit(from, c.flow.last(from)+1)
			}
		}
	}
	visit(c.flow.blocks[i], i)
	return landmarks
}

// forks reports whether an instruction is a branch, other than to the panic of a failed check.
func (c lineCopy) forks(i int) bool {
	return len(c.code[i].next) > 1 && !slices.ContainsFunc(c.code[i].next, func(to int) bool { return c.code[c.flow.last(c.flow.blocks[to])].isCheck })
}

// decides reports whether a landmark has a way on that misses an instruction.
func (c lineCopy) decides(landmark, i int) bool {
	return c.forks(landmark) && !c.alwaysLeads(landmark, i)
}
