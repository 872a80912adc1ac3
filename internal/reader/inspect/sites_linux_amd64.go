package inspect

import (
	"debug/dwarf"
	"regexp"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/inject/trap/cond"
)

// A site is an address for a trap, with the frame that the user asked to stop in.
type site struct {
	pc    uint64
	frame proc.Stackframe
	// depth is that of the frame. It is not zero if the site's first instruction
	// belongs to a call that is inlined there.
	depth int
	// doubt, if not empty, says why its hits may not be the runs of its line.
	doubt string
	// lasting says that its line makes a call, which the optimiser keeps.
	lasting bool
	// when, if not nil, makes it a branch that leads into the frame's line when this holds.
	when *cond.Expr
}

func (at site) inLoopBody() bool { return isRangeBody(at.frame.Call.Fn) }

// siteAt returns the site of the innermost frame at pc that is wanted, if there is one.
func (s *symbols) siteAt(pc uint64, wanted func(proc.Location) bool) (site, bool) {
	frames, _ := s.imagineFrames(pc) // an address in no function has no site
	for depth, f := range frames {
		if f.Call.Fn != nil && wanted(f.Call) {
			return site{pc: pc, frame: f, depth: depth}, true
		}
		if !f.Inlined {
			break
		}
	}
	return site{}, false
}

// afterPrologue skips a function's stack check, which runs again if the stack grows.
func (s *symbols) afterPrologue(fn *proc.Function) (uint64, error) {
	defer func(mem proc.MemoryReadWriter) { s.backend.memory = mem }(s.backend.memory)
	s.backend.memory = s.modules[0].exe
	s.findLines(fn)
	body, err := proc.FirstPCAfterPrologue(s.backend, fn, false)
	if err != nil || fn.Trampoline {
		return body, err
	}
	analysed, err := s.analyse(fn)
	if err != nil || analysed.code == nil {
		return body, nil
	}
	// Delve goes by the line table, whose next statement may be in a loop or past a branch.
	c, i := analysed.code, 0
	for c[i].pc < body && slices.Contains(c[i].next, i+1) && !c[i+1].joins && (len(c[i].next) == 1 || analysed.checksStack(i)) {
		i++
	}
	return c[i].pc, nil
}

// checksStack reports whether a branch leads to the call that grows the stack.
func (f *function) checksStack(branch int) bool {
	return strings.HasPrefix(f.code[f.code.pastMoves(slices.Max(f.code[branch].next))].callee, "runtime.morestack")
}

// entrySites returns a site in each copy of the named functions, up to the first that is in doubt.
func (f finder) entrySites(names []string) (sites []site, err error) {
	var pcs []uint64
	for _, name := range names {
		for _, fn := range f.info.LookupFunc()[name] {
			if f.moduleOf(fn) != f.symbols {
				continue
			}
			if fn.Entry != 0 && !fn.Trampoline {
				pc, err := f.afterPrologue(fn)
				if err != nil {
					return nil, err
				}
				pcs = append(pcs, pc)
			}
			pcs = append(pcs, f.inlinedCallsTo(fn)...)
		}
	}
	slices.Sort(pcs)
	for _, pc := range slices.Compact(pcs) {
		f.mendWrapper(f.info.PCToFunc(pc))
		frames, _ := f.imagineFrames(pc)
		for depth, frame := range frames {
			at := site{pc: pc, frame: frame, depth: depth}
			if frame.Call.Fn != nil && slices.Contains(names, frame.Call.Fn.Name) && !frame.Call.Fn.Trampoline &&
				!slices.ContainsFunc(sites, func(other site) bool { return instanceOf(other.frame.Call.Fn) == instanceOf(frame.Call.Fn) }) {
				if frame.Inlined {
					at = f.atStartOfRun(at, wholeCopy, true)
				}
				if sites = append(sites, at); at.doubt != "" {
					return sites, nil
				}
			}
			if !frame.Inlined {
				break
			}
		}
	}
	return sites, nil
}

// cgoWrapper matches the functions that cgo writes, whose lines run on from a line of the program's.
var cgoWrapper = regexp.MustCompile(`^_cgoexp_|\._C2?func_`)

// lineSites returns one site in each copy of a line: at its first statement mark, or
// else at its first instruction. Delve's own search leaves out the copies that are
// inlined into the compiler's wrappers, or that consist only of an inlined call.
// It fails with an *inexactError if they would not count the line's runs.
func (f finder) lineSites(file string, line int) ([]site, error) {
	s, source := f.symbols, f.source(file)
	if slices.Contains(source.Clauses, line) {
		return nil, &inexactError{"is a case that is not tested in its turn"}
	}
	if slices.Contains(source.Empty, line) {
		return nil, errNoCode
	}
	var marked, others []uint64
	for _, row := range s.rowsIn(file)[line] {
		if row.marked {
			marked = append(marked, row.pc)
		} else {
			others = append(others, row.pc)
		}
	}
	others = slices.Concat(others, s.inlinedCallsOn(file, line), s.copiesWithin(slices.Concat(marked, others), file, line))
	slices.Sort(marked)
	slices.Sort(others)

	var sites []site
	copies := map[dwarf.Offset]bool{}
	for i, pc := range append(marked, others...) {
		fn := s.info.PCToFunc(pc)
		if fn == nil {
			continue
		}
		s.mendWrapper(fn)
		body, err := s.afterPrologue(fn)
		if err != nil {
			return nil, err
		}
		onLine := func(at proc.Location) bool { return at.File == file && at.Line == line || pc < body && at.Fn == fn }
		start, loopTop := s.pastEdge(fn, max(pc, body))
		if _, isLoop := source.loopAt(line); loopTop != 0 && slices.Contains(source.Tops, line) && !isLoop {
			start = loopTop
		}
		site, ok := s.siteAt(start, onLine)
		if ok && !copies[instanceOf(site.frame.Call.Fn)] && !site.frame.Call.Fn.Trampoline && !cgoWrapper.MatchString(site.frame.Call.Fn.Name) {
			copies[instanceOf(site.frame.Call.Fn)] = true
			if line == s.declarationLine(instanceOf(site.frame.Call.Fn)) && !site.frame.Inlined && !isRangeBody(fn) {
				site, _ = s.siteAt(body, func(at proc.Location) bool { return at.Fn == fn })
			} else if site = f.atStartOfRun(site, line, i < len(marked)); loopTop != 0 && site.pc == start && source.isMissing() {
				site.doubt = "may be in the loop that it leads into, and its host lacks the source that would tell"
			}
			sites = append(append(sites, site), f.otherWaysIn(site)...)
		}
	}
	if len(sites) == 0 {
		return nil, errNoCode
	}
	if sites = s.outermost(sites, line, source); len(sites) == 0 {
		return nil, errNoCode
	}
	return sites, f.checkCopies(sites)
}

// pastEdge moves an address on to where paths last join, if all up to there is on its line
// and does nothing of its own. The compiler gives the moves and jumps on one of the ways
// into a line that line's number. If that leads to a loop's top, it stops short and returns the top too.
func (s *symbols) pastEdge(compiled *proc.Function, pc uint64) (start, loopTop uint64) {
	fn, err := s.analyse(compiled)
	if err != nil || fn.code == nil {
		return pc, 0
	}
	file, line, _ := s.info.PCToLine(pc)
	for i := fn.code.find(pc); len(fn.code[i].next) == 1 && fn.code[i].onlyMoves; {
		i = fn.code[i].next[0]
		if f, n, _ := s.info.PCToLine(fn.code[i].pc); f != file || n != line {
			break
		}
		if fn.code[i].joins {
			if fn.blockFlow().startsLoop(fn.flow.blocks[i]) {
				return pc, fn.code[i].pc
			}
			pc = fn.code[i].pc
		}
	}
	return pc, 0
}

// copiesWithin returns where inlined copies of a line begin or resume, in the functions
// that hold some addresses. Copies that follow one another share a row of the line table.
func (s *symbols) copiesWithin(pcs []uint64, file string, line int) (starts []uint64) {
	seen := map[*proc.Function]bool{nil: true}
	for _, pc := range pcs {
		compiled := s.info.PCToFunc(pc)
		if seen[compiled] {
			continue
		}
		seen[compiled] = true
		s.mendWrapper(compiled)
		s.findLines(compiled)
		fn, err := s.analyse(compiled)
		if err != nil {
			continue
		}
		for _, instance := range fn.instances {
			for _, addresses := range instance.Ranges {
				if f, n, _ := s.info.PCToLine(addresses[0]); f == file && n == line {
					starts = append(starts, addresses[0])
				}
			}
		}
	}
	return starts
}

// outermost keeps the sites of the first statement on a line, which may be around a
// function literal or in it. Each run of that is then one hit.
func (s *symbols) outermost(sites []site, line int, source digest) []site {
	inLiteral := func(at site) bool { return s.declarationLine(instanceOf(at.frame.Call.Fn)) == line }
	if slices.Contains(source.Literals, line) {
		return slices.DeleteFunc(sites, func(at site) bool { return !inLiteral(at) })
	}
	outer := slices.DeleteFunc(slices.Clone(sites), inLiteral)
	if len(outer) > 0 || closure.MatchString(sites[0].frame.Call.Fn.Name) {
		return outer
	}
	return sites
}

// declarationLine returns the line on which a function, or a copy of one, begins.
func (s *symbols) declarationLine(instance dwarf.Offset) int {
	line, _ := s.inherited(instance, dwarf.AttrDeclLine).(int64)
	return int(line)
}

// inherited returns an attribute of an entry, or of the one that it is a copy of.
func (s *symbols) inherited(offset dwarf.Offset, attribute dwarf.Attr) any {
	for ok := true; ok; {
		entry := s.entryAt(offset)
		if value := entry.Val(attribute); value != nil {
			return value
		}
		offset, ok = entry.Val(dwarf.AttrAbstractOrigin).(dwarf.Offset)
	}
	return nil
}
