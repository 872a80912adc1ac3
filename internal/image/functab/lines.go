package functab

import (
	"bytes"
	"iter"

	"lull.example/lull/internal/base/goruntime"
)

// All yields the functions in the order of their addresses.
func (t *Table) All() iter.Seq[Function] {
	return func(yield func(Function) bool) {
		index := t.section(goruntime.HeaderFunctions)
		for i := range t.u32(t.Header + goruntime.HeaderCount) {
			at := index + 8*i
			if !yield(Function{t, index + t.u32(at+4), t.Text + t.u32(at), t.Text + t.u32(at+8)}) {
				return
			}
		}
	}
}

// IsOutermost reports whether the function begins a stack, and so has no caller.
func (f Function) IsOutermost() bool {
	const topFrame = 1
	return f.table.number(f.record+goruntime.FuncFlags, 1)&topFrame != 0
}

// Lines yields the line of each run of the function's code, after the address at which that ends.
func (f Function) Lines() iter.Seq2[uint64, int64] { return f.values(goruntime.FuncLines) }

// Files is Lines for the files.
func (f Function) Files() iter.Seq2[uint64, string] {
	return func(yield func(uint64, string) bool) {
		const longestPath = 4096
		t, names := f.table, map[int64]string{}
		for end, number := range f.values(goruntime.FuncFiles) {
			name, known := names[number]
			if offset := t.u32(t.section(goruntime.HeaderUnits) + 4*(t.u32(f.record+goruntime.FuncUnit)+uint64(number))); !known && offset != 1<<32-1 {
				text, _, _ := bytes.Cut(t.View(t.section(goruntime.HeaderFiles)+offset, longestPath), []byte{0})
				name = string(text)
				names[number] = name
			}
			if !yield(end, name) {
				return
			}
		}
	}
}

// inlinedAt yields the record of each inlined call that is under way at an address, innermost first, and the address of its call site.
func (f Function) inlinedAt(pc uint64) iter.Seq2[uint64, uint64] {
	const indexes, tree, deepest = 2, 3, 1 << 10
	return func(yield func(record, site uint64) bool) {
		if f.table.u32(f.record+goruntime.FuncTables) <= indexes {
			return
		}
		for range deepest {
			index := f.valueAt(goruntime.FuncSize+4*indexes, pc)
			if index < 0 {
				return
			}
			record := f.data(tree) + uint64(index)*goruntime.InlinedSize
			pc = f.Entry + f.table.u32(record+goruntime.InlinedCallSite)
			if !yield(record, pc) {
				return
			}
		}
	}
}

// InlinedDepth returns how many inlined calls are under way at an address.
func (f Function) InlinedDepth(pc uint64) (depth int) {
	for range f.inlinedAt(pc) {
		depth++
	}
	return depth
}

// A Call is a function, as the linker spells it, and the line at which it is.
type Call struct {
	Function, File string
	Line           int
}

// CallsAt returns the calls that are under way at an address: the innermost inlined one first, and the function's own last.
func (f Function) CallsAt(pc uint64) (calls []Call) {
	add := func(nameField uint64) {
		const longestName = 4096
		name, _, _ := bytes.Cut(f.table.View(f.table.section(goruntime.HeaderNames)+f.table.u32(nameField), longestName), []byte{0})
		call := Call{Function: string(name)} // before the next view
		call.Line = int(f.valueAt(goruntime.FuncLines, pc))
		for end, file := range f.Files() {
			if pc < end {
				call.File = file
				break
			}
		}
		calls = append(calls, call)
	}
	for record, site := range f.inlinedAt(pc) {
		add(record + goruntime.InlinedName)
		pc = site
	}
	add(f.record + goruntime.FuncName)
	return calls
}
