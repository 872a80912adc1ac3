package places

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// A Function is one compiled function's part of the table. Instructions are given by their indexes in its Code.
type Function struct {
	*symbols.Func
	Code machine.Code

	flow      *machine.Blocks
	aside     []bool         // by block: see isAside
	innermost []symbols.Call // by instruction
	body      int            // the first instruction after the prologue
	entry     int            // where a step into it ends
	firstLine int
	marks     func() []bool // by instruction: the compiler's, at the start of a statement

	joined *statement // nil, unless it is a view in which that has one line

	sites memo.Map[lineKey, []Site]
	stops memo.Map[lineKey, []Stop]
}

// A lineKey names a copy of a line. Its source may be missing for one process, and not for the next.
type lineKey struct {
	symbols.Call
	isMissing bool
}

// Function returns nil if a compiled function cannot be decoded.
func (b *Build) Function(compiled *symbols.Func) *Function {
	return b.functions.Share(compiled, func() *Function {
		code := b.Machine.Code(compiled)
		if code == nil {
			return nil
		}
		f := &Function{Func: compiled, Code: code, flow: code.Blocks(), innermost: make([]symbols.Call, len(code))}
		for i := range code {
			file, line := b.Table.LineAt(code[i].PC)
			f.innermost[i] = symbols.Call{Func: compiled, File: file, Line: line}
		}
		for _, inlined := range compiled.Inlines() { // a callee comes after its caller
			for _, addresses := range inlined.Inlined.Ranges {
				for i := max(code.Find(addresses[0]), 0); i < len(code) && code[i].PC < addresses[1]; i++ {
					f.innermost[i].Func = inlined
				}
			}
		}
		for block := range f.flow.Rank {
			f.aside = append(f.aside, f.isAside(block))
		}
		f.body, f.firstLine, f.marks = f.afterPrologue(), cmp.Or(compiled.DeclLine(), f.innermost[0].Line), sync.OnceValue(f.readMarks)
		if f.entry = f.body; IsLiteral(compiled) || IsLoopBody(compiled) {
			f.entry = f.afterCaptures()
		}
		return f
	})
}

func (f *Function) readMarks() []bool {
	marks := make([]bool, len(f.Code))
	for _, row := range f.Rows() {
		if row.IsStatement {
			marks[f.Code.Find(row.PC)] = true
		}
	}
	return marks
}

// afterPrologue skips the stack check, which runs again if the stack grows. The line table's
// word for the end of that is not enough, as its next statement may be in a loop or past a branch.
func (f *Function) afterPrologue() (i int) {
	c, body := f.Code, f.Body()
	for c[i].PC < body && slices.Contains(c[i].Next, i+1) && !c[i+1].Joins && (len(c[i].Next) == 1 || f.checksStack(i)) {
		i++
	}
	return i
}

// AfterStackCheck returns the first instruction that a call runs only once.
func (f *Function) AfterStackCheck() (first int) {
	for i := range f.body {
		if len(f.Code[i].Next) > 1 {
			first = i + 1
		}
	}
	return first
}

// checksStack reports whether a branch leads to the call that grows the stack.
func (f *Function) checksStack(branch int) bool {
	return strings.HasPrefix(f.Code[f.Code.PastMoves(slices.Max(f.Code[branch].Next))].Callee, "runtime.morestack")
}

// CallsAt returns the calls that are under way at an instruction, innermost first.
func (f *Function) CallsAt(i int) []symbols.Call {
	if f.joined != nil {
		return f.joined.in.CallsAt(i)
	}
	calls := []symbols.Call{f.innermost[i]}
	for call := f.innermost[i]; call.Func.Inlined != nil; calls = append(calls, call) {
		call = callerOf(call.Func)
	}
	return calls
}

func callerOf(inlined *symbols.Func) symbols.Call {
	return symbols.Call{Func: inlined.Inlined.Into, File: inlined.Inlined.File, Line: inlined.Inlined.Line}
}

// siteWhere returns the site at an instruction of the innermost call that is wanted, if there is one.
func (f *Function) siteWhere(i int, wanted func(symbols.Call) bool) (Site, bool) {
	for depth, call := 0, f.innermost[i]; ; depth, call = depth+1, f.joined.onFirstLine(callerOf(call.Func)) {
		if wanted(call) {
			return Site{PC: f.Code[i].PC, Call: call, Depth: depth}, true
		}
		if call.Func.Inlined == nil {
			return Site{}, false
		}
	}
}

// siteIn returns the site at an instruction of the function itself, or of one copy that is inlined in it.
func (f *Function) siteIn(instance *symbols.Func, i int) (Site, bool) {
	return f.siteWhere(i, func(call symbols.Call) bool { return call.Func == instance })
}

// lineIn returns the line of an instruction as an instance sees it, which is that of the call for what is inlined there. It is zero for
// what is outside the instance. With a file, so it is for the instance's own code in another, as the compiler's and that after a //line comment is.
func (f *Function) lineIn(instance *symbols.Func, file string, i int) int {
	at, _ := f.siteIn(instance, i)
	if file != "" && at.Depth == 0 && at.File != file {
		return 0
	}
	return at.Line
}

// Precedes reports whether an instruction can follow another only in a later turn of a loop.
func (f *Function) Precedes(i, other int) bool {
	a, b := f.flow.Of[i], f.flow.Of[other]
	return f.flow.Rank[a] < f.flow.Rank[b] || a == b && i <= other
}
