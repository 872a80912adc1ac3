package places

import (
	"cmp"
	"slices"

	"lull.example/lull/internal/reader/symbols"
)

// sitesOf returns the table's entry for one copy of a line. That is one site, which may be in
// doubt, or none if the copy has no code there. Only a template's line can have more.
func (f Finder) sitesOf(fn *Function, line symbols.Call) []Site {
	source := f.Source(line.File)
	return fn.sites.Get(lineKey{line, source.IsMissing}, func() []Site {
		first, marked := fn.firstOf(line)
		switch {
		case first < 0 || !IsWritten(line) || slices.Contains(source.Clauses, line.Line) || slices.Contains(source.Empty, line.Line):
			return nil
		case line.Func == fn.Func && line.Line == fn.DeclLine() && !IsLoopBody(fn.Func):
			at, _ := fn.siteIn(fn.Func, fn.body)
			return []Site{at}
		}
		start, loopTop := fn.pastEdge(max(first, fn.body))
		if _, isLoop := source.loopAt(line.Line); loopTop != 0 && slices.Contains(source.Tops, line.Line) && !isLoop {
			start = loopTop
		}
		if !fn.Unit.Optimised && fn.onlyLeaves(start) && source.followsStraight(line.Line) {
			start = max(first, fn.body) // where its block meets another, the jump can bear its number
		}
		at, ok := fn.siteIn(line.Func, start)
		if !ok || at.Call != line && first >= fn.body {
			if at, ok = fn.siteIn(line.Func, max(first, fn.body)); !ok {
				return nil
			}
		}
		if at = f.atStartOfRun(fn, at, line.Line, marked); loopTop != 0 && at.PC == fn.Code[start].PC && source.IsMissing {
			at.doubt = "may be in the loop that it leads into, and its host lacks the source that would tell"
		}
		return append([]Site{fn.beforeDeferred(at)}, fn.otherWaysIn(at)...)
	})
}

// beforeDeferred moves the site of a return statement that only fetches its results, once
// the deferred calls have run. The call that runs them bears the line of the function's end.
func (f *Function) beforeDeferred(at Site) Site {
	if i := f.Code.Find(at.PC); i > f.body && !f.Code[i].Joins && f.runsDeferred(i-1) && f.innermost[i-1].Func == at.Func && f.innermost[i-1].Line > at.Line {
		if at.PC, at.Ahead = f.Code[i-1].PC, true; i-2 >= f.body && f.innermost[i-2] == at.Call && !f.Code[i-1].Joins && slices.Equal(f.Code[i-2].Next, []int{i - 1}) {
			at.PC, at.Ahead = f.Code[f.leadInOwn(i-2)].PC, false
		}
	}
	return at
}

func (f *Function) runsDeferred(i int) bool { return f.Code[i].Callee == "runtime.deferreturn" }

// innermostOn returns the innermost call that is on a line at an instruction.
func (f *Function) innermostOn(file string, line, i int) (Site, bool) {
	return f.siteWhere(i, func(call symbols.Call) bool { return call.Line == line && call.File == file })
}

// firstOf returns a copy's first instruction that has a statement's mark, or else its first of all, or -1.
func (f *Function) firstOf(line symbols.Call) (first int, marked bool) {
	first = -1
	for i := range f.Code {
		if at, ok := f.innermostOn(line.File, line.Line, i); !ok || at.Func != line.Func {
			continue
		} else if at.Depth == 0 && f.marks()[i] {
			return i, true
		}
		if first < 0 {
			first = i
		}
	}
	return first, false
}

// pastEdge moves an instruction on to where paths last join, if all up to there is on its line
// and does nothing of its own. The compiler gives the moves and jumps on one of the ways
// into a line that line's number. If that leads to a loop's top, it stops short and returns the top too.
func (f *Function) pastEdge(start int) (_, loopTop int) {
	line := f.innermost[start]
	for i, steps := start, len(f.Code); steps > 0 && len(f.Code[i].Next) == 1 && f.Code[i].OnlyMoves; steps-- {
		if i = f.Code[i].Next[0]; f.innermost[i].File != line.File || f.innermost[i].Line != line.Line {
			break
		}
		if f.Code[i].Joins {
			if f.flow.StartsLoop(f.flow.Of[i]) {
				return start, i
			}
			start = i
		}
	}
	return start, 0
}

// onlyLeaves reports whether an instruction is where paths join, and leads to another line with nothing done.
func (f *Function) onlyLeaves(i int) bool {
	in := &f.Code[i]
	return in.Joins && in.OnlyMoves && in.Width == 0 && len(in.Next) == 1 && f.innermost[in.Next[0]] != f.innermost[i]
}

// lineSites returns one site in each of a module's copies of a line, also in those that are inlined into the compiler's
// wrappers, or that consist only of an inlined call. It fails with an *inexactError if they would not count the line's runs.
func (f Finder) lineSites(module *symbols.Module, file string, line int) (sites []Site, _ error) {
	source := f.Source(file)
	if slices.Contains(source.Clauses, line) {
		return nil, &inexactError{"is a case that is not tested in its turn"}
	}
	if others := source.Continued[line]; others != nil {
		return f.statementSites(module, statement{file: file, first: line, others: others})
	}
	for _, compiled := range f.functionsOn(module, file, line) {
		fn := f.Function(compiled)
		if fn == nil {
			return nil, errUndecoded
		}
		copies := map[*symbols.Func]bool{}
		for i := range fn.Code {
			if at, ok := fn.innermostOn(file, line, i); ok && !copies[at.Func] {
				copies[at.Func], sites = true, append(sites, f.sitesOf(fn, at.Call)...)
			}
		}
	}
	if len(sites) > 0 {
		sites = outermost(sites, line, source)
	}
	if len(sites) == 0 {
		return nil, errNoCode
	}
	return sites, f.checkCopies(sites)
}

// functionsOn returns the compiled functions that have code of a line, by address.
func (b *Build) functionsOn(module *symbols.Module, file string, line int) (functions []*symbols.Func) {
	for _, row := range module.RowsIn(file)[line] {
		if fn := b.Table.FuncAt(row.PC); fn != nil {
			functions = append(functions, fn)
		}
	}
	for _, inlined := range module.InlinedOn(file, line) {
		functions = append(functions, inlined.Compiled())
	}
	slices.SortFunc(functions, func(a, b *symbols.Func) int { return cmp.Compare(a.Entry, b.Entry) })
	return slices.Compact(functions)
}

// outermost keeps the sites of the first statement on a line, which may be around a
// function literal or in it. Each run of that is then one hit.
func outermost(sites []Site, line int, source Source) []Site {
	inLiteral := func(at Site) bool { return at.Func.DeclLine() == line }
	if slices.Contains(source.Literals, line) {
		return slices.DeleteFunc(sites, func(at Site) bool { return !inLiteral(at) })
	}
	outer := slices.DeleteFunc(slices.Clone(sites), inLiteral)
	if len(outer) > 0 || IsLiteral(sites[0].Func) {
		return outer
	}
	return sites
}

// entrySites returns a site in each of a module's copies of the named functions, up to the first that is in doubt.
func (f Finder) entrySites(module *symbols.Module, names []string) (sites []Site, _ error) {
	for _, instance := range f.instancesOf(module, names) {
		fn := f.Function(instance.Compiled())
		if fn == nil {
			return nil, errUndecoded
		}
		at, ok := fn.siteIn(instance, fn.body)
		if instance.Inlined != nil {
			if at, ok = fn.siteIn(instance, fn.Code.Find(startOf(instance))); ok {
				at = f.atStartOfRun(fn, at, wholeCopy, true)
			}
		}
		if ok {
			sites = append(sites, at)
		}
		if at.doubt != "" {
			break
		}
	}
	return sites, nil
}

// instancesOf returns a module's functions of some names and their inlined copies, by address, if they have any code.
func (b *Build) instancesOf(module *symbols.Module, names []string) (instances []*symbols.Func) {
	for _, name := range names {
		named := slices.DeleteFunc(slices.Clone(b.Table.FuncsNamed(name)), func(fn *symbols.Func) bool { return fn.Unit.Module != module })
		if len(named) > 0 {
			instances = slices.Concat(instances, named, named[0].Copies())
		}
	}
	instances = slices.DeleteFunc(instances, func(fn *symbols.Func) bool { return fn.Wrapper || startOf(fn) == 0 })
	slices.SortStableFunc(instances, func(a, b *symbols.Func) int { return cmp.Compare(startOf(a), startOf(b)) })
	return slices.Compact(instances)
}

// startOf returns the first address of a function or a copy, or zero if it has no code.
func startOf(fn *symbols.Func) uint64 {
	switch {
	case fn.Inlined == nil:
		return fn.Entry
	case len(fn.Inlined.Ranges) == 0:
		return 0
	}
	return fn.Inlined.Ranges[0][0]
}
