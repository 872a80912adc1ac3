package places

import (
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// The compiler can leave a line's statement mark where only some of its runs pass, or where
// others pass too: on the last test of an inlined call, in a write barrier, or on a load that
// is made long before. But calls, branches and stores keep their order. They anchor the line.

// A lineCopy is the code of one copy of a line, with the calls that are inlined there.
type lineCopy struct {
	machine.Code
	flow      *machine.Blocks
	lineAt    func(instruction int) int
	innermost []symbols.Call // by instruction
	line      int
	body      int // the first instruction after the prologue
	// Its instructions that do more than move or compare, and the anchors among
	// those. Each is in the order that they run, and none is aside.
	work, anchors []int
}

// wholeCopy stands for all the lines of an inlined function.
const wholeCopy = -1

// atStartOfRun moves a site to where each run of its line passes, and notes a doubt if the
// optimiser has left no such place.
func (f Finder) atStartOfRun(fn *Function, at Site, line int, marked bool) Site {
	source := f.Source(at.File)
	c := fn.copyOf(at.Func, at.File, line)
	loop, isLoop := source.loopAt(line)
	start := c.backToFirstAnchor(c.pastStray(max(c.Find(at.PC), fn.body)))
	mayBeLoop := false
	if source.IsMissing && line != wholeCopy {
		loop, isLoop, mayBeLoop = c.ledLoop()
	}
	switch {
	case isLoop || line == wholeCopy:
	case len(c.work) == 0 && !fn.Unit.Optimised && !slices.Contains(source.Tops, line):
		start = c.firstBefore(start)
	case c.runsAgainWithout(start):
		start = c.leadIn(c.anchors[0])
	}
	isAstray := func(i int) bool { return c.isDisplaced(i) || c.isHoisted(i, source) || c.isSunk(i, source) }
	switch {
	case line == wholeCopy:
	case len(c.anchors) > 0: // even unoptimised code makes a comparison ahead of the write barrier of the line before
		start = c.pastEarlierLines(start)
	case fn.Unit.Optimised && isAstray(start):
		if i := slices.IndexFunc(c.work, func(i int) bool { return !isAstray(i) }); i >= 0 {
			start = c.leadIn(c.work[i])
		}
	}
	if lead := c.leadIn(start); line != wholeCopy && slices.ContainsFunc(fn.innermost[lead:start], func(in symbols.Call) bool { return in.Func != at.Func }) {
		start = lead // a call that is inlined on the line has begun before the line's mark
	}
	if isLoop {
		start = c.wayInto(loop, start)
	}
	if moved, ok := fn.siteIn(at.Func, start); ok && (moved.Line == line || line == wholeCopy) {
		at = moved
	}
	trap := c.Find(at.PC)
	at.lasting = slices.ContainsFunc(c.anchors, func(i int) bool { return lasts(&c.Code[i]) })
	at.isInEachCopy = f.alwaysCalls(fn, at.Func, c)
	at.MayBeLate = source.IsMissing && line != wholeCopy && c.followsLaterLines(trap)
	switch around := c.Avoiding(c.body, trap); {
	case mayBeLoop && !isLoop:
		at.doubt = "may begin a loop or be in one, and its host lacks the source that would tell"
	case isLoop && c.turnsOf(loop, trap)[trap]:
		at.doubt = "has code only in each turn of its loop"
	case source.IsMissing && len(c.work) == 0 && !fn.Unit.Optimised && (c.isDisplaced(trap) || c.runsWithout(trap)):
		at.doubt = "has no code of its own" // such as a bare switch, which has the jumps that end its cases
	case !fn.Unit.Optimised:
	case isLoop && slices.Contains(source.Tops, line) && !at.lasting:
		at.doubt = "has no code apart from that of the loop around it"
	case isCode(at.File) && slices.ContainsFunc(c.anchors, func(i int) bool { return around[i] }), c.endsAnothersTests(trap):
		at.doubt = "is entered in more than one place"
	case len(c.work) == 0 && (!marked || at.Func.Inlined != nil || slices.Contains(source.Joins, line) || fn.aside[fn.flow.Of[trap]]):
		at.doubt = "has no code of its own"
	case len(c.anchors) == 0 && line != wholeCopy && (c.isHoisted(trap, source) || c.isSunk(trap, source)):
		at.doubt = "is a calculation that has been moved to another line's place"
	default: // a lone branch may be another line's, on flags that this one had set
		calculates := len(c.anchors) == 0 || len(c.work) == 1 && c.work[0] == trap && c.forks(trap) && !isLoop
		at.doubt = f.doubtOfOrder(fn, at, calculates, line)
	}
	return at
}

// isCode is false for a file that a //line comment names, such as a template.
func isCode(file string) bool { return path.Ext(file) == ".go" || path.Ext(file) == ".s" }

// otherWaysIn returns a site for each further place where the line of a template was written out, in the same copy as a site.
func (f *Function) otherWaysIn(at Site) (others []Site) {
	if isCode(at.File) {
		return nil
	}
	c := f.copyOf(at.Func, at.File, at.Line)
	traps := []int{c.Find(at.PC)}
	for _, anchor := range c.anchors {
		if !c.Reach([]int{c.body}, func(i int) bool { return slices.Contains(traps, i) })[anchor] {
			continue
		}
		traps = append(traps, c.leadIn(anchor))
		if other, ok := f.siteIn(at.Func, c.leadIn(anchor)); ok {
			other.lasting, other.isInEachCopy = at.lasting, at.isInEachCopy
			others = append(others, other)
		}
	}
	return others
}

// lasts reports whether an instruction is a call that every copy of its line makes. Those that
// the compiler adds for allocations, conversions and the like, it can do without in some.
func lasts(in *machine.Instruction) bool {
	return in.IsCall && !in.IsCheck && !isCompilers(in.Callee)
}

func isCompilers(callee string) bool {
	name, ok := strings.CutPrefix(callee, "runtime.")
	return ok && name != "" && 'a' <= name[0] && name[0] <= 'z'
}

// isAside reports whether a block runs only while the collector does, or when a check fails.
func (f *Function) isAside(block int) bool {
	return slices.ContainsFunc(f.Code[f.flow.Firsts[block]:f.flow.Firsts[block+1]], func(in machine.Instruction) bool { return in.IsBarrier || in.IsCheck })
}

func (f *Function) copyOf(instance *symbols.Func, file string, line int) lineCopy {
	flow := f.flow
	c := lineCopy{Code: f.Code, flow: flow, innermost: f.innermost, line: line, body: f.body, lineAt: func(i int) int { return f.lineIn(instance, file, i) }}
	for _, block := range flow.Order {
		if f.aside[block] {
			continue
		}
		for i := max(flow.Firsts[block], c.body); i <= flow.Last(block); i++ {
			if in := &f.Code[i]; (in.IsLandmark() || !in.OnlyMoves && !in.SetsFlags) && c.owns(i) && (instance.Inlined == nil || !in.IsEpilogue) {
				if c.work = append(c.work, i); in.IsLandmark() || in.Stores {
					c.anchors = append(c.anchors, i)
				}
			}
		}
	}
	return c
}

func (c lineCopy) owns(instruction int) bool {
	return c.lineAt(instruction) == c.line || c.line == wholeCopy && c.lineAt(instruction) != 0
}

// firstBefore returns the line's first instruction that every way to one passes.
func (c lineCopy) firstBefore(i int) int {
	for _, block := range c.flow.Order {
		for first := max(c.flow.Firsts[block], c.body); first <= c.flow.Last(block); first++ {
			if c.owns(first) && !c.Avoiding(c.body, first)[i] {
				return first
			}
		}
	}
	return i
}

// runsWithout reports whether some of the line's code can be reached without an instruction.
func (c lineCopy) runsWithout(other int) bool {
	for i, reached := range c.Avoiding(c.body, other) {
		if reached && c.owns(i) {
			return true
		}
	}
	return false
}

// runsAgainWithout reports whether another line's loop leads back to the first anchor, past an instruction.
func (c lineCopy) runsAgainWithout(i int) bool {
	if len(c.anchors) == 0 || c.anchors[0] == i {
		return false
	}
	first := c.anchors[0]
	return c.Reach(c.Code[first].Next, func(other int) bool { return other == i })[first] && !c.within(first)[first]
}

// turnsOf says what can follow an instruction before a call or branch outside a loop's lines.
func (c lineCopy) turnsOf(loop Lines, from int) []bool {
	return c.Reach(c.Code[from].Next, func(i int) bool {
		return c.Code[i].IsLandmark() && c.lineAt(i) != 0 && !loop.Contain(c.lineAt(i)) && !c.isCheckBranch(i)
	})
}

func (c lineCopy) isCheckBranch(i int) bool { return len(c.Code[i].Next) > 1 && !c.forks(i) }

// wayInto moves an instruction that is in a loop to the line's own that leads into that, if there is one.
func (c lineCopy) wayInto(loop Lines, i int) int {
	if turns := c.turnsOf(loop, i); turns[i] {
		for before, in := range c.Code {
			if len(in.Next) == 1 && turns[in.Next[0]] && !turns[before] && c.owns(before) && !c.Avoiding(c.body, before)[i] {
				return c.leadIn(before)
			}
		}
	}
	return i
}

// pastStray leaves a mark that is apart from the line's work, unless it is passed just when that is.
func (c lineCopy) pastStray(mark int) int {
	wanted := c.anchors
	if len(wanted) == 0 {
		wanted = c.work
	}
	if len(wanted) == 0 {
		return mark
	}
	for i := mark; c.Code[i].Reached && (i == mark || !c.Code[i].Joins); i = c.Code[i].Next[0] {
		if slices.Contains(wanted, i) || c.Code[i].SetsFlags && c.owns(i) {
			return mark
		}
		if len(c.Code[i].Next) != 1 || c.Code[i].IsCall {
			break
		}
	}
	first := wanted[0]
	if !c.Avoiding(c.body, mark)[first] && c.alwaysLeads(mark, first) {
		return mark
	}
	loop := c.within(first)
	if !loop[first] {
		return c.leadIn(first)
	}
	for i := range c.Code { // the line begins with a loop of its own, so stop on the way in
		enters := !loop[i] && len(c.Code[i].Next) == 1 && loop[c.Code[i].Next[0]]
		if enters && c.owns(i) && !c.Avoiding(c.body, i)[first] {
			return c.leadIn(i)
		}
	}
	return mark
}

// within says what can follow an instruction before a call or branch of another line.
func (c lineCopy) within(from int) []bool {
	return c.Reach(c.Code[from].Next, func(i int) bool { return c.Code[i].IsLandmark() && !c.owns(i) })
}

// alwaysLeads reports whether the code goes on from one instruction to another, unless it panics.
func (c lineCopy) alwaysLeads(from, to int) bool {
	for i, passed := range c.Avoiding(from, to) {
		if in := &c.Code[i]; passed && (len(in.Next) == 0 && !in.IsCall || slices.Contains(in.Next, from)) {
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
		if loops := within[first]; within[mark] && !loops && !c.Avoiding(c.body, first)[mark] {
			return c.leadIn(first)
		}
	}
	return mark
}

// leadIn returns the first of the line's instructions that run straight into one.
func (c lineCopy) leadIn(i int) int {
	for i > c.body && !c.Code[i].Joins && slices.Equal(c.Code[i-1].Next, []int{i}) && c.owns(i-1) {
		i--
	}
	return i
}

// endsAnothersTests reports whether the line's first branch is only the last of those that work
// out a condition. The others bear another line's number, and go straight to its targets.
func (c lineCopy) endsAnothersTests(trap int) bool {
	branch := c.flow.Last(c.flow.Of[trap])
	if !c.forks(branch) || !c.owns(branch) {
		return false
	}
	sharesTarget := func(other int) bool {
		return c.forks(other) && slices.ContainsFunc(c.Code[other].Next, func(to int) bool {
			return slices.ContainsFunc(c.Code[branch].Next, func(own int) bool { return c.PastMoves(own) == c.PastMoves(to) })
		})
	}
	if trap == branch && c.Code[branch-1].SetsFlags && !c.owns(branch-1) { // a comparison that was made before
		for other := range branch {
			if sharesTarget(other) && c.lineAt(other) == c.lineAt(branch-1) {
				return true
			}
		}
	}
	for other := 1; other < len(c.Code) && c.Code[branch-1].SetsFlags; other++ { // the same one, which the other has settled
		if c.lineAt(other) != c.lineAt(branch) && c.Code[other-1].Comparison == c.Code[branch-1].Comparison && sharesTarget(other) &&
			c.Avoiding(c.body, trap)[other] {
			return true
		}
	}
	before := c.flow.Firsts[c.flow.Of[trap]] - 1 // a test of a variable bears the line that set it
	return before > c.body && slices.Contains(c.Code[before].Next, before+1) && sharesTarget(before) &&
		c.Code[before-1].SetsFlags && c.lineAt(before-1) != c.lineAt(before)
}
