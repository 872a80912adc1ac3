package places

import (
	"slices"

	"lull.example/lull/internal/reader/symbols"
)

// A step ends wherever a breakpoint could be. But it knows where it comes from, so it can
// also end on a line that has no exact site, and on one that it comes back to.

// A Stop is a site at which a step can end.
type Stop struct {
	Site
	Kind StopKind
	// Floats says that its line makes no call, so the optimiser may have put it off.
	Floats bool
}

// A StopKind says what is about to happen at a stop.
type StopKind uint8

const (
	// Start is that of a run of its line.
	Start StopKind = iota
	// Entry is that of a compiled function.
	Entry
	// Middle leads into one of its line's calls or stores.
	Middle
	// Turn leads into the test, or the step to the next turn, of a loop on its line.
	Turn
)

// StopsAt returns the stops that are at an instruction, in those of its calls that are wanted, outermost first.
func (f Finder) StopsAt(fn *Function, i int, wanted func(symbols.Call) bool) (stops []Stop) {
	for depth, call := range slices.Backward(fn.CallsAt(i)) {
		isEntry := call.Func == fn.Func && i == fn.entry
		if isEntry && !IsWritten(call) {
			call = fn.innermost[0]
		}
		if !IsWritten(call) || !wanted(call) {
			continue
		}
		first := len(stops)
		candidates := f.stopsOf(fn, call)
		if fn.runsDeferred(i) && i+1 < len(fn.Code) && fn.innermost[i+1].Func == call.Func { // see beforeDeferred
			candidates = slices.Concat(f.stopsOf(fn, fn.innermost[i+1]), candidates)
		}
		for _, stop := range candidates {
			if stop.PC == fn.Code[i].PC {
				stops = append(stops, stop)
			}
		}
		if isEntry && (len(stops) == first || stops[first].Kind != Start) {
			call.Line = fn.firstLine
			stops = slices.Insert(stops, first, Stop{Site: Site{PC: fn.Code[i].PC, Call: call, Depth: depth}, Kind: Entry})
		}
	}
	return stops
}

// afterCaptures returns the instruction by which a closure has noted where its variables are.
func (f *Function) afterCaptures() int {
	if !f.hasOtherLines(symbols.Call{Func: f.Func, Line: f.firstLine}) { // nothing tells that code from its statements'
		return f.body
	}
	for i := f.body; i < len(f.Code) && (i == f.body || !f.Code[i].Joins); i++ {
		if in := &f.Code[i]; in.IsCall || in.Stores || !slices.Equal(in.Next, []int{i + 1}) || f.lineIn(f.Func, "", i) != f.firstLine {
			return i
		}
	}
	return f.body
}

// stopsOf returns those of one copy of a line, and those of the branches that leave it for a line with no code.
func (f Finder) stopsOf(fn *Function, line symbols.Call) []Stop {
	source := f.Source(line.File)
	return fn.stops.Get(lineKey{line, source.IsMissing}, func() (stops []Stop) {
		sites := f.sitesOf(fn, line)
		if len(sites) == 0 {
			return nil
		}
		// A function's first line is its Entry, or else no statement, unless it is the only one.
		isHeader := line.Line == line.Func.DeclLine() && (line.Func == fn.Func || IsLoopBody(line.Func) || fn.hasOtherLines(line))
		exact := sites[0].doubt == ""
		c, kind := fn.copyOf(line.Func, line.File, line.Line), Middle
		if exact && !isHeader {
			for _, at := range sites {
				at.Line = f.returnOf(fn, at)
				stops = append(stops, Stop{Site: at, Floats: fn.Unit.Optimised && !at.lasting})
			}
		}
		loop, isLoop := source.loopAt(line.Line)
		if source.IsMissing {
			loop, isLoop, _ = c.ledLoop()
		}
		if isLoop {
			kind = Turn
		}
		for _, i := range c.work {
			in, isOwn := &fn.Code[i], fn.innermost[i] == line
			switch {
			case isOwn && lasts(in), isOwn && isLoop && !isHeader && (c.forks(i) || !fn.Unit.Optimised) && c.turnsOf(loop, i)[i]:
				i = fn.leadInOwn(i)
			case !exact && !isHeader && (in.IsCall || in.Stores):
				i = c.leadIn(i)
			default:
				continue
			}
			if at, ok := fn.siteIn(line.Func, i); ok && !slices.ContainsFunc(stops, func(other Stop) bool { return other.PC == at.PC }) {
				stops = append(stops, Stop{Site: at, Kind: kind})
			}
		}
		return append(stops, f.exitsFrom(fn, line)...)
	})
}

// returnOf returns a site's line, unless that only runs the deferred calls of a return statement which has no code before them.
func (f Finder) returnOf(fn *Function, at Site) int {
	i := fn.Code.PastMoves(fn.Code.Find(at.PC))
	if !fn.runsDeferred(i) || fn.innermost[i] != at.Call || i+1 == len(fn.Code) {
		return at.Line
	}
	after := fn.innermost[i+1]
	if results, ok := f.exactSite(fn, after); ok && after.Func == at.Func && after.Line > fn.firstLine && results.PC == fn.Code[i].PC {
		return after.Line
	}
	return at.Line
}

func (f *Function) hasOtherLines(line symbols.Call) bool {
	for i := range f.Code {
		if other := f.lineIn(line.Func, "", i); other != 0 && other != line.Line {
			return true
		}
	}
	return false
}

// leadInOwn returns the first instruction that runs straight into one, with no other line's and no inlined call's between.
func (f *Function) leadInOwn(i int) int {
	for i > f.body && !f.Code[i].Joins && slices.Equal(f.Code[i-1].Next, []int{i}) && f.innermost[i-1] == f.innermost[i] {
		i--
	}
	return i
}

// exitsFrom returns the stops of a statement such as `break`, if the branches of the test on a line are all that is left of it.
func (f Finder) exitsFrom(fn *Function, line symbols.Call) (stops []Stop) {
	source := f.Source(line.File)
	i := slices.IndexFunc(source.Exits, func(exit [3]int) bool { return exit[0] <= line.Line && line.Line < exit[1] })
	if i < 0 {
		return nil
	}
	exit, in := source.Exits[i], func(n int) symbols.Call { return symbols.Call{Func: line.Func, File: line.File, Line: n} }
	test, ok := f.exactSite(fn, in(exit[0]))
	if !ok || slices.ContainsFunc(append(source.companions(exit[1]), exit[1]), func(n int) bool {
		_, exact := f.exactSite(fn, in(n))
		return exact || len(fn.copyOf(line.Func, line.File, n).anchors) > 0
	}) {
		return nil
	}
	for _, at := range f.turnsAway(test, exit[2], exit[1]) {
		stops = append(stops, Stop{Site: at})
	}
	return stops
}
