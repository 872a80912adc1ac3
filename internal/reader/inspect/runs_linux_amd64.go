package inspect

import (
	"debug/dwarf"
	"path"
	"regexp"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/reader"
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

// wholeCopy stands for all the lines of an inlined function.
const wholeCopy = -1

// atStartOfRun moves a site to where each run of its line passes, and notes a doubt if the
// optimiser has left no such place.
func (f finder) atStartOfRun(at site, line int, marked bool) site {
	fn, err := f.analyse(at.frame.Current.Fn)
	if err != nil || fn.code == nil {
		return at
	}
	body, _ := f.afterPrologue(fn.Function)
	instance, source := instanceOf(at.frame.Call.Fn), f.source(at.frame.Call.File)
	c := fn.copyOf(instance, at.frame.Call.File, line, body)
	loop, isLoop := source.loopAt(line)
	start := c.backToFirstAnchor(c.pastStray(c.find(max(at.pc, body))))
	mayBeLoop := false
	if source.isMissing() && line != wholeCopy {
		loop, isLoop, mayBeLoop = c.ledLoop()
	}
	switch {
	case isLoop || line == wholeCopy:
	case len(c.work) == 0 && !isOptimised(fn.Function) && !slices.Contains(source.Tops, line):
		start = c.firstBefore(start)
	case c.runsAgainWithout(start):
		start = c.leadIn(c.anchors[0])
	}
	if len(c.anchors) == 0 && isOptimised(fn.Function) && c.isDisplaced(start) {
		if i := slices.IndexFunc(c.work, func(i int) bool { return !c.isDisplaced(i) }); i >= 0 {
			start = c.leadIn(c.work[i])
		}
	}
	if isLoop {
		start = c.wayInto(loop, start)
	}
	if moved, ok := f.siteAt(c.code[start].pc, func(l proc.Location) bool {
		return instanceOf(l.Fn) == instance && (l.Line == line || line == wholeCopy)
	}); ok {
		at = moved
	}
	trap := c.find(at.pc)
	at.lasting = slices.ContainsFunc(c.anchors, func(i int) bool { return c.code[i].lasts() })
	switch around := c.avoiding(c.body, trap); {
	case mayBeLoop && !isLoop:
		at.doubt = "may begin a loop or be in one, and its host lacks the source that would tell"
	case isLoop && c.turnsOf(loop, trap)[trap]:
		at.doubt = "has code only in each turn of its loop"
	case source.isMissing() && len(c.work) == 0 && !isOptimised(fn.Function) && (c.isDisplaced(trap) || c.runsWithout(trap)):
		at.doubt = "has no code of its own" // such as a bare switch, which has the jumps that end its cases
	case !isOptimised(fn.Function):
	case isLoop && slices.Contains(source.Tops, line) && !at.lasting:
		at.doubt = "has no code apart from that of the loop around it"
	case isCode(at.frame.Call.File) && slices.ContainsFunc(c.anchors, func(i int) bool { return around[i] }), c.endsAnothersTests(trap):
		at.doubt = "is entered in more than one place"
	case len(c.work) == 0 && (!marked || at.frame.Inlined || slices.Contains(source.Joins, line) || fn.isAside(fn.flow.blocks[trap])):
		at.doubt = "has no code of its own"
	default:
		at.doubt = f.doubtOfOrder(fn, at, body, len(c.anchors) == 0, line)
	}
	return at
}

// isCode is false for a file that a //line comment names, such as a template.
func isCode(file string) bool { return path.Ext(file) == ".go" || path.Ext(file) == ".s" }

// otherWaysIn returns a site for each further place where the line of a template was written out, in the same copy as a site.
func (f finder) otherWaysIn(at site) (others []site) {
	fn, err := f.analyse(at.frame.Current.Fn)
	if err != nil || fn.code == nil || isCode(at.frame.Call.File) {
		return nil
	}
	body, _ := f.afterPrologue(fn.Function)
	c := fn.copyOf(instanceOf(at.frame.Call.Fn), at.frame.Call.File, at.frame.Call.Line, body)
	traps := []int{c.find(at.pc)}
	for _, anchor := range c.anchors {
		if !c.reach([]int{c.body}, func(i int) bool { return slices.Contains(traps, i) })[anchor] {
			continue
		}
		traps = append(traps, c.leadIn(anchor))
		if other, ok := f.siteAt(c.code[c.leadIn(anchor)].pc, func(l proc.Location) bool { return instanceOf(l.Fn) == instanceOf(at.frame.Call.Fn) }); ok {
			other.lasting = at.lasting
			others = append(others, other)
		}
	}
	return others
}

// lasts reports whether an instruction is a call that every copy of its line makes. Those that
// the compiler adds for allocations, conversions and the like, it can do without in some.
func (in *instruction) lasts() bool {
	return in.isCall && !in.isCheck && !compilersCall.MatchString(in.callee)
}

var compilersCall = regexp.MustCompile(`^runtime\.[a-z]`)

// isAside reports whether a block runs only while the collector does, or when a check fails.
func (f *function) isAside(block int) bool {
	return slices.ContainsFunc(f.code[f.flow.firsts[block]:f.flow.firsts[block+1]], func(in instruction) bool { return in.isBarrier || in.isCheck })
}

func (f *function) copyOf(offset dwarf.Offset, file string, line int, body uint64) lineCopy {
	instance, flow := f.instances[offset], f.blockFlow()
	c := lineCopy{code: f.code, flow: flow, line: line, body: f.code.find(body), lineAt: func(i int) int { return f.lineIn(instance, file, i) }}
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

// lineIn is lineAt, but zero for an instance's own code in another file, as the compiler's and that after a //line comment is.
func (f *function) lineIn(instance *godwarf.Tree, file string, i int) int {
	line, pc := f.lineAt(instance, i), f.code[i].pc
	if line == 0 || file == "" {
		return line
	}
	if f.files == nil {
		f.files = make([]string, len(f.code))
	}
	if f.files[i] == "" {
		f.files[i], _, _ = f.symbols.info.PCToLine(pc)
	}
	if f.files[i] != file && len(reader.InlineStack(&godwarf.Tree{Tag: dwarf.TagSubprogram, Ranges: instance.Ranges, Children: instance.Children}, pc)) == 0 {
		return 0
	}
	return line
}

func (c lineCopy) owns(instruction int) bool {
	return c.lineAt(instruction) == c.line || c.line == wholeCopy && c.lineAt(instruction) != 0
}

// firstBefore returns the line's first instruction that every way to one passes.
func (c lineCopy) firstBefore(i int) int {
	for _, block := range c.flow.order {
		for first := max(c.flow.firsts[block], c.body); first <= c.flow.last(block); first++ {
			if c.owns(first) && !c.avoiding(c.body, first)[i] {
				return first
			}
		}
	}
	return i
}

// runsWithout reports whether some of the line's code can be reached without an instruction.
func (c lineCopy) runsWithout(other int) bool {
	for i, reached := range c.avoiding(c.body, other) {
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
	return c.reach(c.code[first].next, func(other int) bool { return other == i })[first] && !c.within(first)[first]
}

// turnsOf says what can follow an instruction before a call or branch outside a loop's lines.
func (c lineCopy) turnsOf(loop lines, from int) []bool {
	return c.reach(c.code[from].next, func(i int) bool {
		return c.code[i].isLandmark() && c.lineAt(i) != 0 && !loop.contain(c.lineAt(i)) && !c.isCheckBranch(i)
	})
}

func (c lineCopy) isCheckBranch(i int) bool { return len(c.code[i].next) > 1 && !c.forks(i) }

// wayInto moves an instruction that is in a loop to the line's own that leads into that, if there is one.
func (c lineCopy) wayInto(loop lines, i int) int {
	if turns := c.turnsOf(loop, i); turns[i] {
		for before, in := range c.code {
			if len(in.next) == 1 && turns[in.next[0]] && !turns[before] && c.owns(before) && !c.avoiding(c.body, before)[i] {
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
	for other := 1; other < len(c.code) && c.code[branch-1].setsFlags; other++ { // the same one, which the other has settled
		if c.lineAt(other) != c.lineAt(branch) && c.code[other-1].comparison == c.code[branch-1].comparison && sharesTarget(other) &&
			c.avoiding(c.body, trap)[other] {
			return true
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
