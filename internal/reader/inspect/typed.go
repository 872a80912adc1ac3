package inspect

import (
	"errors"
	"go/types"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/reader/variables"
)

// typed returns the scope in which expressions are checked. It has an image if s has a process's memory.
func (s *scope) typed() *expr.Scope {
	if s.checked != nil {
		return s.checked
	}
	s.checked = &expr.Scope{Program: s.tables.programFor(s.process), Package: "main"}
	if s.mem != nil {
		s.checked.Image = s.image()
	}
	if len(s.frames) > 0 {
		f := s.frames[0]
		s.checked.Package, s.checked.Line, s.checked.FunctionLine = f.Func.Package(), f.Line, f.Func.DeclLine()
		s.checked.File = s.process.finder(s.tables).Digest(f.File).Names
		if s.checked.File != nil && strings.Contains(f.Func.Name, ".func") {
			s.checked.Package = (&index{s.tables, s.process}).packageOfFile(s.checked.Package, s.checked.File.Package, f.File)
		}
		s.checked.Frame = &frameNames{s, map[string]*expr.Variable{}}
		if s.mem == nil {
			s.checked.Doubted = s.spansOf(f.Frame, s.findDoubts)
			s.checked.Stale = s.spansOf(f.Frame, s.findStale)
			s.checked.Unsettled = s.spansOf(f.Frame, s.findUnsettled)
		}
	}
	return s.checked
}

// explained says what to do about a part of an expression that is optimised away.
func (s *scope) explained(err error) error {
	if failure, ok := errors.AsType[*expr.Failure](err); ok && errors.Is(err, errOptimised) && len(s.frames) > 0 {
		return s.frames[0].missingValue(failure.Part, errOptimised)
	}
	return err
}

// frameNames implements expr.Frame.
type frameNames struct {
	*scope
	variables map[string]*expr.Variable
}

func (f *frameNames) Names() (names []string) {
	for _, b := range f.bindings() {
		names = append(names, b.Name)
	}
	return names
}

func (f *frameNames) Variable(name string) *expr.Variable {
	v, known := f.variables[name]
	if !known {
		v = f.find(name)
		f.variables[name] = v
	}
	return v
}

func (f *frameNames) find(name string) *expr.Variable {
	if name == "runtime.curg" {
		return f.goroutine(name)
	}
	// In a range-over-func body, the function around the loop has variables that are found only at a hit.
	at := f.local(name)
	if f.loopParent != "" && (at == nil && f.aroundLoop(name) || at != nil && at.Captured && !at.Found()) {
		if f.checked.File == nil && f.frames[0].Compiled.Unit.Optimised { // only the source would show where it is
			return &expr.Variable{Name: name, Missing: f.frames[0].missingValue(name, errOptimised)}
		}
		return &expr.Variable{Name: name, Inferred: f.frames[0].Compiled.Unit.Optimised && !f.tables.variables.IsKept(f.frames[0].Func)}
	}
	if at == nil {
		if why := f.absence(name); why != nil && !errors.Is(why, errNotAssigned) {
			return &expr.Variable{Name: name, Missing: f.frames[0].missingValue(name, why)}
		}
		return nil
	}
	v := &expr.Variable{Name: name, Line: at.Line, Inferred: at.Inferred, Addr: func() (*cond.Expr, error) { return f.followedAddr(at) }}
	v.Code = func(offset, size int64) (*cond.Expr, error) { return f.followedCode(at, offset, size) }
	if !at.Found() {
		v.Missing = f.frames[0].missingValue(name, at.why())
	}
	if at.Type != nil {
		if len(f.checked.Doubted)+len(f.checked.Unsettled) > 0 {
			v.Private = f.privateSlots(at)
		}
		v.Type, v.Value = f.typeOf(at), func() (expr.Value, error) { return f.valueOf(at), nil }
		v.Isolated = at.isIsolated(v.Type)
	}
	return v
}

// Unknown implements expr.Frame.
func (f *frameNames) Unknown(name string) error {
	if why := f.absence(name); why != nil {
		return f.frames[0].missingValue(name, why)
	}
	return nil
}

func (f *frameNames) goroutine(name string) *expr.Variable {
	typ := f.checked.Program.Lookup("runtime.g")
	return &expr.Variable{
		Name: name, Type: types.NewPointer(typ),
		Value: func() (expr.Value, error) {
			return f.checked.Image.Words(types.NewPointer(typ), f.mem.ToProcess(f.still.at.G)), nil
		},
		Code: func(int64, int64) (*cond.Expr, error) { return cond.Reg(cond.G), nil },
		Addr: func() (*cond.Expr, error) { return nil, expr.ErrNotInStub },
	}
}

// aroundLoop reports whether a function around a range-over-func body has a variable of the name.
func (s *scope) aroundLoop(name string) bool {
	return slices.ContainsFunc(s.frames[0].Compiled.Unit.Funcs(), func(fn *symbols.Func) bool {
		return variables.LoopOwner(fn.Name) == s.loopParent && s.tables.variables.Declares(fn, name)
	})
}

// stubAddr returns the stub's code for the address of a variable that is whole in memory.
func (b *binding) stubAddr() (*cond.Expr, error) {
	switch addr, whole := b.inOneSlot(); {
	case b.InClosure != 0:
	case b.Escaped:
		return b.code(0, wordSize)
	case whole:
		return cond.Frame(int64(addr - stack.ImaginedSP)), nil
	}
	return nil, expr.ErrNotInStub
}

func typeName(typ godwarf.Type) string {
	if name := typ.Common().Name; name != "" {
		return name
	}
	return typ.String()
}
