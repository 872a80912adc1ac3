package inspect

import (
	"slices"

	"github.com/go-delve/delve/pkg/proc"
)

// The compiler can leave a line's statement mark where only some of its runs pass, or where
// others pass too: on the last test of an inlined call, in a write barrier, or on a load that
// is made long before. But calls, branches and stores keep their order. They anchor the line.

// A lineCopy is the code of one copy of a line, with the calls that are inlined there.
type lineCopy struct {
	code
	flow   *blockFlow
	lineAt func(instruction int) int
	line   int
	body   int // the first instruction after the prologue
	// Its instructions that do more than move or compare, and the anchors among
	// those. Each is in the order that they run, and none is aside.
	work, anchors []int
}

// atStartOfRun moves a site to where each run of its line passes, and notes a doubt if the
// optimiser has left no such place. The body is where the function's prologue ends.
func (s *symbols) atStartOfRun(at site, body uint64, marked bool, source digest) site {
	fn, err := s.analyse(s.info.PCToFunc(at.pc))
	if err != nil || fn.code == nil {
		return at
	}
	c := fn.copyOf(at.frame.Call, body)
	start := c.backToFirstAnchor(c.pastStray(c.find(at.pc)))
	if len(c.anchors) == 0 && isOptimised(fn.Function) && c.isDisplaced(start) {
		if i := slices.IndexFunc(c.work, func(i int) bool { return !c.isDisplaced(i) }); i >= 0 {
			start = c.leadIn(c.work[i])
		}
	}
	if moved, ok := s.siteAt(c.code[start].pc, func(l proc.Location) bool {
		return instanceOf(l.Fn) == instanceOf(at.frame.Call.Fn) && l.Line == c.line
	}); ok {
		at = moved
	}
	trap, guard := c.find(at.pc), source.guardOf(c.line)
	switch around := c.avoiding(c.body, trap); {
	case !isOptimised(fn.Function):
	case guard != 0 && !c.isDecidedFrom(guard, trap):
		at.doubt = "may run whether or not its if holds"
	case slices.ContainsFunc(c.anchors, func(i int) bool { return around[i] }), c.endsAnothersTests(trap):
		at.doubt = "is entered in more than one place"
	case len(c.work) == 0 && (!marked || fn.isAside(fn.flow.blocks[trap])):
		at.doubt = "has no code of its own"
	case len(c.anchors) == 0 && (at.frame.Inlined || fn.isGetter()):
		at.doubt = "is a calculation that may be shared, put off or dropped where it is inlined"
	case len(c.anchors) == 0 && c.isDisplaced(trap):
		at.doubt = "is a calculation that has been moved to another line's place"
	case len(c.anchors) == 0 && source.isMissing():
		at.doubt = "is a calculation that may run whether or not an if holds, and its host lacks the source that would tell"
	}
	return at
}

// isGetter reports whether a method has no call or branch. Its inlined copies may leave no trace at all.
func (f *function) isGetter() bool {
	return f.ReceiverName() != "" && !slices.ContainsFunc(f.code, func(in instruction) bool { return in.isLandmark() })
}

// isAside reports whether a block runs only while the collector does, or when a check fails.
func (f *function) isAside(block int) bool {
	return slices.ContainsFunc(f.code[f.flow.firsts[block]:f.flow.firsts[block+1]], func(in instruction) bool { return in.isBarrier || in.isCheck })
}

func (f *function) copyOf(place proc.Location, body uint64) lineCopy {
	instance, flow := f.instances[instanceOf(place.Fn)], f.blockFlow()
	c := lineCopy{code: f.code, flow: flow, line: place.Line, body: f.code.find(body), lineAt: func(i int) int { return f.lineAt(instance, i) }}
	for _, block := range flow.order {
		if f.isAside(block) {
			continue
		}
		for i := max(flow.firsts[block], c.body); i <= flow.last(block); i++ {
			if in := &f.code[i]; (in.isLandmark() || !in.onlyMoves && !in.setsFlags) && c.owns(i) {
				if c.work = append(c.work, i); in.isLandmark() || in.stores {
					c.anchors = append(c.anchors, i)
				}
			}
		}
	}
	return c
}

func (c lineCopy) owns(instruction int) bool { return c.lineAt(instruction) == c.line }

// pastStray leaves a mark that is apart from the line's work, unless it is passed just when that is.
func (c lineCopy) pastStray(mark int) int {
	wanted := c.anchors
	if len(wanted) == 0 {
		wanted = c.work
	}
	if len(wanted) == 0 {
		return mark
	}
	for i := mark; c.code[i].reached && (i == mark || !c.code[i].joins); i = c.code[i].next[0] {
		if slices.Contains(wanted, i) || c.code[i].setsFlags && c.owns(i) {
			return mark
		}
		if len(c.code[i].next) != 1 || c.code[i].isCall {
			break
		}
	}
	first := wanted[0]
	if !c.avoiding(c.body, mark)[first] && c.alwaysLeads(mark, first) {
		return mark
	}
	loop := c.within(first)
	if !loop[first] {
		return c.leadIn(first)
	}
	for i := range c.code { // the line begins with a loop of its own, so stop on the way in
		enters := !loop[i] && len(c.code[i].next) == 1 && loop[c.code[i].next[0]]
		if enters && c.owns(i) && !c.avoiding(c.body, i)[first] {
			return c.leadIn(i)
		}
	}
	return mark
}

// within says what can follow an instruction before a call or branch of another line.
func (c lineCopy) within(from int) []bool {
	return c.reach(c.code[from].next, func(i int) bool { return c.code[i].isLandmark() && !c.owns(i) })
}

// alwaysLeads reports whether the code goes on from one instruction to another, unless it panics.
func (c lineCopy) alwaysLeads(from, to int) bool {
	for i, passed := range c.avoiding(from, to) {
		if in := &c.code[i]; passed && (len(in.next) == 0 && !in.isCall || slices.Contains(in.next, from)) {
			return false
		}
	}
	return true
}

// backToFirstAnchor returns the first of the line's instructions that lead up to a mark.
func (c lineCopy) backToFirstAnchor(mark int) int {
	for _, first := range c.anchors {
		if first == mark {
			break
		}
		within := c.within(first)
		if loops := within[first]; within[mark] && !loops && !c.avoiding(c.body, first)[mark] {
			return c.leadIn(first)
		}
	}
	return mark
}

// leadIn returns the first of the line's instructions that run straight into one.
func (c lineCopy) leadIn(i int) int {
	for i > c.body && !c.code[i].joins && slices.Equal(c.code[i-1].next, []int{i}) && c.owns(i-1) {
		i--
	}
	return i
}

// isDecidedFrom reports whether a branch from a line on, and before this one, decides if an instruction runs.
func (c lineCopy) isDecidedFrom(line, i int) bool {
	return slices.ContainsFunc(c.landmarksBefore(i), func(test int) bool {
		return line <= c.lineAt(test) && c.lineAt(test) < c.line && c.decides(test, i)
	})
}

// isDisplaced reports whether an instruction has been put off until after a later line's
// call or decision, or brought forward to before an earlier line's.
func (c lineCopy) isDisplaced(i int) bool {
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

// pastMoves returns the first instruction from one on that does more than move or jump.
func (c code) pastMoves(i int) int {
	for steps := len(c); steps > 0 && c[i].onlyMoves && len(c[i].next) == 1; steps-- {
		i = c[i].next[0]
	}
	return i
}

// endsAnothersTests reports whether the line's first branch is only the last of those that work
// out a condition. The others bear another line's number, and go straight to its targets.
func (c lineCopy) endsAnothersTests(trap int) bool {
	branch := c.flow.last(c.flow.blocks[trap])
	if !c.forks(branch) || !c.owns(branch) {
		return false
	}
	sharesTarget := func(other int) bool {
		return c.forks(other) && slices.ContainsFunc(c.code[other].next, func(to int) bool {
			return slices.ContainsFunc(c.code[branch].next, func(own int) bool { return c.pastMoves(own) == c.pastMoves(to) })
		})
	}
	if trap == branch && c.code[branch-1].setsFlags && !c.owns(branch-1) { // a comparison that was made before
		for other := range branch {
			if sharesTarget(other) && c.lineAt(other) == c.lineAt(branch-1) {
				return true
			}
		}
	}
	before := c.flow.firsts[c.flow.blocks[trap]] - 1 // a test of a variable bears the line that set it
	return before > c.body && slices.Contains(c.code[before].next, before+1) && sharesTarget(before) &&
		c.code[before-1].setsFlags && c.lineAt(before-1) != c.lineAt(before)
}

// avoiding says which instructions can be reached from one without running another.
func (c code) avoiding(from, other int) []bool {
	return c.reach([]int{from}, func(i int) bool { return i == other })
}

// reach says which instructions can be reached from some, without entering one that is barred.
func (c code) reach(from []int, barred func(int) bool) []bool {
	seen := make([]bool, len(c))
	for work := slices.Clone(from); len(work) > 0; {
		i := work[len(work)-1]
		if work = work[:len(work)-1]; !seen[i] && !barred(i) {
			seen[i], work = true, append(work, c[i].next...)
		}
	}
	return seen
}
