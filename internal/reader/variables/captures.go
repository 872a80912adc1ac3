package variables

import (
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// A closure has the value of a variable that never changes, and the address of any other. The DWARF calls the second kind &v.
// But it does so too for a value that is too large for registers, and is used where it lies. Only the code tells those apart.

// A Capturing says what a closure has of a variable.
type Capturing int

// The ways.
const (
	UnknownCapturing Capturing = iota
	ByValue
	ByAddress
)

// largestCopied is the size above which a closure never has the value.
const largestCopied = 128

var closureRegister = machine.Cell{Kind: machine.Register, At: int64(machine.Closure)}

// Capturing takes a function literal, and the entry of a variable that it has captured.
func (f *Finder) Capturing(literal *symbols.Func, entry *godwarf.Tree) Capturing {
	return capturing(literal, f.program.Code(literal), entry)
}

func capturing(literal *symbols.Func, code machine.Code, entry *godwarf.Tree) Capturing {
	name, _ := declaredAs(entry)
	offset, _ := entry.Val(godwarf.AttrGoClosureOffset).(int64)
	typ := typeOf(literal, entry)
	switch {
	case !strings.HasPrefix(name, "&"):
		return ByValue
	case typ == nil:
		return UnknownCapturing
	}
	claims := claimsOn(literal, entry, shape{size: wordSize})
	for i := range min(withClosure(code)+1, len(code)-1) {
		switch in := &code[i]; {
		case in.Operand.Base != closureRegister || int64(in.Operand.Offset) != offset:
		case in.Operand.IsResult:
			return ByValue
		case in.Operand.IsLoaded && !literal.Unit.Optimised,
			in.Operand.IsLoaded && slices.ContainsFunc(claimedAt(claims, code[i+1].PC), func(p Piece) bool { return p.Cells[0] == in.To }):
			return ByAddress
		}
	}
	if typ = pointee(typ); typ.Size() > largestCopied || splitWords(typ, 0) != nil {
		return ByAddress
	}
	return UnknownCapturing
}

var literalSuffix = lazy.Regexp(`(\.(func)?|-range)\d+$`)

// CapturedType returns that of a variable which generic code has captured, with its place in the dictionary, or nil. Only
// the function that declares the variable has that in its DWARF, and its literals share its dictionary.
func (f *Finder) CapturedType(frame Frame, name string) *godwarf.ParametricType {
	if !strings.Contains(frame.Func.Name, "go.shape.") {
		return nil
	}
	return f.captured.Get(capturedKey{frame.Func, name, frame.Sources != nil}, func() *godwarf.ParametricType { return f.findCapturedType(frame, name) })
}

type capturedKey struct {
	literal   *symbols.Func
	name      string
	hasSource bool
}

func (f *Finder) findCapturedType(frame Frame, name string) *godwarf.ParametricType {
	begins, declaredOn := frame.Func.DeclLine(), 0
	for _, source := range frame.Sources[name] {
		if source.Declared <= begins && begins <= source.Ends || source.Until == begins || source.Declared == declaredOn {
			return nil // a line does not say which comes first
		} else if source.IsInScope(begins) {
			declaredOn = max(declaredOn, source.Declared)
		}
	}
	for function := frame.Func.Name; declaredOn != 0 && literalSuffix().MatchString(function); {
		function = literalSuffix().ReplaceAllString(function, "")
		outer := f.table.Func(function)
		if outer == nil {
			continue
		}
		tree, err := outer.Tree()
		if err != nil {
			return nil
		}
		for _, entry := range declarations(tree) {
			if declared, line := declaredAs(entry); declared == name && line == declaredOn {
				if parameter, ok := typeOf(outer, entry).(*godwarf.ParametricType); ok {
					return parameter
				}
			}
		}
	}
	return nil
}

// withClosure returns the last instruction before which a function surely has its closure's address in the register that it came in.
func withClosure(code machine.Code) (last int) {
	for last+1 < len(code) && !code[last].Writes(closureRegister, wordSize) && !code[last+1].Joins && slices.Contains(code[last].Next, last+1) {
		last++
	}
	return last
}

// findInClosure gives a captured variable its place there, if the function has only just been entered.
func (x *lister) findInClosure(v *Variable, offset int64) {
	isEntering := (x.Line == v.Line || x.Line == x.Compiled.DeclLine()) && x.At <= x.Compiled.PrologueEnd()
	// A step ends a little further on, where optimised code may have yet to store the copy that lull build keeps.
	isEntering = isEntering || x.fn.isOptimised() && x.Line == x.Compiled.DeclLine()
	if !isEntering || x.InCall || x.Inlined() || x.goal < 0 || x.goal > withClosure(x.fn.code) {
		return
	}
	switch capturing(x.Compiled, x.fn.code, v.entry) {
	case ByValue:
		if v.InClosure = offset; v.Escaped {
			v.Declared, v.Escaped = v.Type, false
		}
	case ByAddress:
		v.InClosure = offset
	}
}
