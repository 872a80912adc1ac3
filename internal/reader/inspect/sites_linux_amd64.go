package inspect

import (
	"cmp"
	"debug/dwarf"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/proc"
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
	s.backend.memory = s.exe
	s.findLines(fn)
	return proc.FirstPCAfterPrologue(s.backend, fn, false)
}

// entrySites returns a site in each copy of the named functions.
func (s *symbols) entrySites(names []string) (sites []site, err error) {
	var pcs []uint64
	for _, name := range names {
		for _, fn := range s.info.LookupFunc()[name] {
			if fn.Entry != 0 && !fn.Trampoline {
				pc, err := s.afterPrologue(fn)
				if err != nil {
					return nil, err
				}
				pcs = append(pcs, pc)
			}
			pcs = append(pcs, s.inlinedCallsTo(fn)...)
		}
	}
	slices.Sort(pcs)
	for _, pc := range slices.Compact(pcs) {
		s.mendWrapper(s.info.PCToFunc(pc))
		if site, ok := s.siteAt(pc, func(at proc.Location) bool { return slices.Contains(names, at.Fn.Name) }); ok {
			sites = append(sites, site)
		}
	}
	if len(sites) == 0 {
		return nil, fmt.Errorf("%s has no code of its own left: %s", strings.Join(names, " or "), unoptimiseHint)
	}
	return sites, nil
}

// lineSites returns one site in each copy of a line: at its first statement mark, or
// else at its first instruction. Delve's own search leaves out the copies that are
// inlined into the compiler's wrappers, or that consist only of an inlined call.
func (s *symbols) lineSites(file string, line int, source digest) ([]site, error) {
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
		if loopTop != 0 && slices.Contains(source.Tops, line) {
			start = loopTop
		}
		site, ok := s.siteAt(start, onLine)
		if ok && !copies[instanceOf(site.frame.Call.Fn)] && !site.frame.Call.Fn.Trampoline {
			copies[instanceOf(site.frame.Call.Fn)] = true
			if site = s.atStartOfRun(site, body, i < len(marked), source); loopTop != 0 && site.pc == start && source.isMissing() {
				site.doubt = "may be in the loop that it leads into, and its host lacks the source that would tell"
			}
			sites = append(sites, site)
		}
	}
	if len(sites) == 0 {
		return nil, s.noCode(file, line)
	}
	for _, site := range sites {
		if test := s.speculated(site, source.guardOf(line)); test != 0 {
			return nil, fmt.Errorf("the optimiser runs %s:%d whether or not the condition on line %d holds: break there with --if, or %s",
				path.Base(file), line, test, unoptimiseHint)
		}
	}
	sites = s.outermost(sites, line)
	if sites[0].doubt == "" && s.lacksCopies(sites) {
		sites[0].doubt = "has no code in some of the places where it is inlined"
	}
	return sites, nil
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

// speculated returns the line of the test that should decide whether a site runs, if
// the compiler instead always runs it, and then picks its result or drops it. The guard is
// that line as the source has it, or zero: the test itself may bear a later line's number.
func (s *symbols) speculated(at site, guard int) (testLine int) {
	fn, err := s.analyse(at.frame.Current.Fn)
	if err != nil || fn.code == nil || !isOptimised(fn.Function) {
		return 0
	}
	first := fn.code.find(at.pc)
	for first > 0 && !fn.code[first].joins && len(fn.code[first-1].next) == 1 && !fn.code[first-1].isCall && fn.code[first-1].next[0] == first {
		first--
	}
	var results uint64 // the registers that the site's line has computed
	for i := first; i < len(fn.code) && len(fn.code[i].next) == 1 && !fn.code[i].isCall && (i == first || !fn.code[i].joins); i++ {
		in := &fn.code[i]
		file, line, _ := s.info.PCToLine(in.pc)
		switch here := file == at.frame.Call.File; {
		case in.selects:
			if in.uses&results != 0 && guard != 0 && testLine != at.frame.Call.Line {
				return guard
			}
			if in.uses&results != 0 && testLine != 0 && testLine < at.frame.Call.Line {
				return testLine
			}
			results &^= 1 << in.to.at
		case in.setsFlags && here:
			testLine = line
		case in.to.kind == register && (here && line == at.frame.Call.Line || in.from.kind == register && results>>in.from.at&1 != 0):
			results |= 1 << in.to.at
		case in.to.kind == register:
			results &^= 1 << in.to.at
		}
	}
	return 0
}

// outermost drops the sites in function literals that begin on the line, if the
// statement around them has sites too. Each run of the line is then one hit.
func (s *symbols) outermost(sites []site, line int) []site {
	outer := slices.DeleteFunc(slices.Clone(sites), func(site site) bool { return s.declarationLine(instanceOf(site.frame.Call.Fn)) == line })
	if len(outer) > 0 {
		return outer
	}
	return sites
}

// declarationLine returns the line on which a function, or a copy of one, begins.
func (s *symbols) declarationLine(offset dwarf.Offset) int {
	for ok := true; ok; {
		entry := s.entryAt(offset)
		if line, ok := entry.Val(dwarf.AttrDeclLine).(int64); ok {
			return int(line)
		}
		offset, ok = entry.Val(dwarf.AttrAbstractOrigin).(dwarf.Offset)
	}
	return 0
}

// noCode reports a line with no code, and offers the nearest that has some.
func (s *symbols) noCode(file string, line int) error {
	lines := slices.DeleteFunc(slices.Collect(maps.Keys(s.rowsIn(file))), func(n int) bool { return n == line })
	name := path.Base(file)
	if len(lines) == 0 {
		return fmt.Errorf("%s has no code in this build", name)
	}
	nearest := slices.MinFunc(lines, func(a, b int) int { return cmp.Or(cmp.Compare(max(a-line, line-a), max(b-line, line-b)), b-a) })
	return fmt.Errorf("%s:%d has no code; did you mean %s:%d?", name, line, name, nearest)
}

func (f finder) placeLine(file string, line int) (placement, error) {
	sites, err := f.lineSites(file, line, f.source(file))
	found := placement{sites: sites}
	for _, at := range sites {
		if at.doubt != "" {
			found.note = fmt.Sprintf("hits may be missed, false or late, since the compiled %s:%d %s", path.Base(file), line, at.doubt)
		}
	}
	return found, err
}

func (f finder) declarationOf(names []string) (file string, line int, err error) {
	sites, err := f.entrySites(names)
	if err != nil {
		return "", 0, err
	}
	return sites[0].frame.Call.File, f.declarationLine(instanceOf(sites[0].frame.Call.Fn)), nil
}
