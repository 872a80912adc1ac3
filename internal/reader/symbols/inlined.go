package symbols

import (
	"debug/dwarf"
	"slices"
	"sort"
)

// An Inlining says where a copy of a function is.
type Inlining struct {
	// Into is the function, or the copy of one, that makes the call.
	Into *Func
	// File and Line are where the call is written.
	File string
	Line int
	// Ranges are the addresses of its code. There may be none.
	Ranges [][2]uint64
}

// Contains reports whether an address is of the copy's code.
func (i *Inlining) Contains(pc uint64) bool {
	return slices.ContainsFunc(i.Ranges, func(r [2]uint64) bool { return r[0] <= pc && pc < r[1] })
}

// A Call is a function that is under way, and where in its source it is.
type Call struct {
	Func *Func
	File string
	Line int
}

// CallsAt returns the calls that are under way at an address in one compiled function:
// the innermost inlined one first, and the function's own last. It returns nil if there is no function.
func (t *Table) CallsAt(pc uint64) []Call {
	return t.calls.Get(pc, func() (calls []Call) {
		fn := t.FuncAt(pc)
		if fn == nil {
			return nil
		}
		file, line := fn.lineAt(pc)
		for _, inlined := range slices.Backward(fn.Inlines()) { // a callee comes after its caller
			if inlined.Inlined.Contains(pc) {
				fn = inlined
				break
			}
		}
		for ; fn.Inlined != nil; fn = fn.Inlined.Into {
			calls = append(calls, Call{fn, file, line})
			file, line = fn.Inlined.File, fn.Inlined.Line
		}
		return slices.Clip(append(calls, Call{fn, file, line}))
	})
}

// Inlines returns all the copies that are inlined in a compiled function, each before those that are inlined in it.
func (f *Func) Inlines() []*Func {
	if f.firstCall == f.endCall {
		return nil
	}
	return once(&f.inlines, f.readInlines)
}

func (f *Func) readInlines() (inlines []*Func) {
	m := f.Unit.Module
	for _, call := range f.Unit.index().calls[f.firstCall:f.endCall] {
		at := &Inlining{Into: f, Line: int(call.line)}
		if call.caller >= 0 {
			at.Into = inlines[call.caller-f.firstCall]
		}
		entry := m.Entry(call.entry)
		if number, ok := entry.Val(dwarf.AttrCallFile).(int64); ok && uint64(number) < uint64(len(f.Unit.files())) {
			at.File = f.Unit.files()[number]
		}
		ranges, _ := m.data.Ranges(entry) // a copy whose ranges are damaged has no code
		for _, r := range ranges {
			if r[0] < r[1] {
				at.Ranges = append(at.Ranges, [2]uint64{r[0] + m.Bias, r[1] + m.Bias})
			}
		}
		if f.isCallSite(at) {
			at.Ranges = nil
		}
		inlines = append(inlines, &Func{Name: m.nameAt(call.callee), Entry: f.Entry, End: f.End, Offset: call.entry, Origin: call.callee, Unit: f.Unit, Inlined: at})
	}
	return inlines
}

// isCallSite reports whether all that a copy is said to have is an instruction of its caller's.
// From Go 1.28 the DWARF gives that to a copy with no code.
func (f *Func) isCallSite(at *Inlining) bool {
	if len(at.Ranges) != 1 || !f.Unit.IsGo {
		return false
	}
	if file, line := f.lineAt(at.Ranges[0][0]); file != at.File || line != at.Line {
		return false
	}
	depth := 1
	for caller := at.Into; caller != f; caller = caller.Inlined.Into {
		depth++
	}
	return f.Unit.Module.inlinedDepth(at.Ranges[0][0]) < depth
}

// A callRef is the number of an inlined call in its unit.
type callRef struct {
	unit   *Unit
	number int32
}

func (r callRef) copy() *Func {
	x := r.unit.index()
	holder := x.inlining[sort.Search(len(x.inlining), func(i int) bool { return x.inlining[i].endCall > r.number })]
	return holder.Inlines()[r.number-holder.firstCall]
}

// IsInlined reports whether the function with an Origin has any copies. It indexes every unit.
func (m *Module) IsInlined(origin dwarf.Offset) bool {
	return slices.ContainsFunc(indexed(m.units), func(unit *Unit) bool {
		return slices.ContainsFunc(unit.index().calls, func(call inlinedCall) bool { return call.callee == origin })
	})
}

// Copies returns the inlined copies of the function that its module has. They are found by name,
// since a package that does not inline its own function describes that apart from the copies.
func (f *Func) Copies() []*Func {
	return f.copiesNamed(func(name string) bool { return name == f.Name })
}

// InstancesOfAnyShape adds the compiled function, and those of generic code's other shapes, each of which has a name of its own.
func (f *Func) InstancesOfAnyShape() []*Func {
	own := withoutShapes(f.Name)
	instances := f.copiesNamed(func(name string) bool { return withoutShapes(name) == own })
	for _, unit := range indexed(f.possibleCallers()) {
		for _, fn := range unit.index().compiled {
			if !fn.Wrapper && fn.Entry != 0 && withoutShapes(fn.Name) == own {
				instances = append(instances, fn)
			}
		}
	}
	return instances
}

func (f *Func) copiesNamed(isWanted func(name string) bool) (copies []*Func) {
	m, isCallee := f.Unit.Module, map[dwarf.Offset]bool{}
	for _, unit := range indexed(f.possibleCallers()) {
		for i, call := range unit.index().calls {
			wanted, known := isCallee[call.callee]
			if !known {
				wanted = isWanted(m.nameAt(call.callee))
				isCallee[call.callee] = wanted
			}
			if wanted {
				copies = append(copies, callRef{unit, int32(i)}.copy())
			}
		}
	}
	return copies
}

// possibleCallers returns the units that have seen any of the function's files. That is all of them if it has no code to tell those by.
func (f *Func) possibleCallers() []*Unit {
	m, starts := f.Unit.Module, []uint64{f.Entry}
	if f.Inlined != nil && len(f.Inlined.Ranges) > 0 {
		starts = []uint64{f.Inlined.Ranges[0][0]}
	} else if f.Inlined != nil || f.Entry == 0 {
		return m.units
	}
	for _, run := range once(&f.Compiled().lines, f.Compiled().readLines).files { // a //line comment can change the file
		starts = append(starts, run.end)
	}
	possible := map[*Unit]bool{}
	for _, pc := range starts {
		for _, call := range m.table.CallsAt(pc) {
			if call.Func != f {
				continue
			}
			for _, unit := range m.unitsWith(call.File) {
				possible[unit] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(m.units), func(unit *Unit) bool { return !possible[unit] })
}

// InlinedOn returns the copies whose calls are written on a line.
func (m *Module) InlinedOn(file string, line int) (copies []*Func) {
	for _, unit := range indexed(m.unitsWith(file)) {
		for i, call := range unit.index().calls {
			if int(call.line) != line {
				continue
			}
			if inlined := (callRef{unit, int32(i)}).copy(); inlined.Inlined.File == file {
				copies = append(copies, inlined)
			}
		}
	}
	return copies
}
