package inspect

import (
	"errors"
	"go/types"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"
	delve "github.com/go-delve/delve/service/api"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
)

// Read implements expr.Memory.
func (m *memory) Read(buf []byte, addr uint64) error { return m.readExact(buf, addr) }

// typed returns the scope in which expressions are checked. It has an image if s has a process's memory.
func (s *scope) typed() *expr.Scope {
	if s.checked != nil {
		return s.checked
	}
	s.checked = &expr.Scope{Program: s.symbols.programFor(s.process), Package: "main"}
	if s.mem != nil {
		s.checked.Image = s.image()
	}
	if len(s.frames) > 0 {
		f := s.frames[0]
		s.checked.Package, s.checked.Line = packageOf(f.Fn), f.Line
		s.checked.File = s.process.digest(s.symbols, f.File).Names
		if s.checked.File != nil && strings.Contains(f.Fn.Name, ".func") {
			s.checked.Package = s.symbols.index.packageOfFile(s.checked.Package, s.checked.File.Package, f.File)
		}
		s.checked.Frame = &frameNames{s, map[string]*expr.Variable{}}
	}
	return s.checked
}

// packageOf returns the path of the package whose source a function is in.
func packageOf(fn *proc.Function) string {
	name, _, _ := strings.Cut(fn.Name, "[")
	slash := strings.LastIndex(name, "/") + 1
	last, _, _ := strings.Cut(name[slash:], ".")
	return expr.Unescape(name[:slash] + last)
}

// value evaluates an expression, and reports whether that rests on a variable that is unsure.
func (s *scope) value(source string) (v expr.Value, unsure bool, err error) {
	e, err := s.typed().Check(source)
	if err != nil {
		return v, false, err
	}
	v, err = e.Eval()
	return v, e.Unsure() != nil, explained(err)
}

// explained says what to do about a part of an expression that is optimised away.
func explained(err error) error {
	if failure, ok := errors.AsType[*expr.Failure](err); ok && errors.Is(err, errOptimised) {
		return missingValue(failure.Part, errOptimised)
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
		names = append(names, b.name)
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
	if f.loopParent != "" && (at == nil && f.aroundLoop(name) || at != nil && at.captured && !at.found()) {
		own := f.frames[0]
		return &expr.Variable{Name: name, Unsure: f.checked.File == nil && isOptimised(own.compiled)}
	}
	if at == nil {
		if why := f.absence(name); why != nil && !errors.Is(why, errNotAssigned) {
			return &expr.Variable{Name: name, Missing: missingValue(name, why)}
		}
		return nil
	}
	v := &expr.Variable{Name: name, Line: at.line, Unsure: at.unsure, Code: at.stubCode, Addr: at.stubAddr}
	if !at.found() {
		v.Missing = missingValue(name, at.why())
	}
	if at.typ != nil {
		v.Type, v.Value = f.typeOf(at), func() (expr.Value, error) { return f.valueOf(at), nil }
	}
	return v
}

// Unknown implements expr.Frame.
func (f *frameNames) Unknown(name string) error {
	if why := f.absence(name); why != nil {
		return missingValue(name, why)
	}
	return nil
}

// Uses implements expr.Frame.
func (f *frameNames) Uses(addr, size uint64) bool {
	own := f.frames[0]
	fn, err := f.symbols.analyse(own.compiled)
	return err == nil && slices.ContainsFunc(fn.code, func(in instruction) bool {
		if in.global-addr >= size {
			return false
		}
		frames, _ := f.symbols.imagineFrames(in.pc)
		return len(frames) > 0 && frames[0].Call.Fn != nil && instanceOf(frames[0].Call.Fn) == instanceOf(own.Fn)
	})
}

func (f *frameNames) goroutine(name string) *expr.Variable {
	typ := f.checked.Program.TypeOf(f.symbols.index.Type("runtime.g"))
	return &expr.Variable{
		Name: name, Type: types.NewPointer(typ),
		Value: func() (expr.Value, error) {
			return f.checked.Image.Words(types.NewPointer(typ), f.mem.toProcess(f.still.at.g)), nil
		},
		Code: func(int64, int64) (*cond.Expr, error) { return cond.Reg(cond.G), nil },
		Addr: func() (*cond.Expr, error) { return nil, expr.ErrNotInStub },
	}
}

// aroundLoop reports whether a function around a range-over-func body has a variable of the name.
func (s *scope) aroundLoop(name string) bool {
	for i := range s.symbols.info.Functions {
		if fn := &s.symbols.info.Functions[i]; strings.HasPrefix(fn.Name, s.loopParent) && rangeParent(fn.Name) == s.loopParent {
			if vars, _ := s.symbols.scopeOfGlobals(fn, nil).Locals(allLocals, name); len(vars) > 0 {
				return true
			}
		}
	}
	return false
}

// stubCode returns the stub's code for size bytes of the variable.
func (b *binding) stubCode(offset, size int64) (*cond.Expr, error) {
	if !b.escaped && b.inClosure == 0 {
		return b.code(offset, size)
	}
	addr, err := b.stubAddr()
	if err != nil {
		return nil, err
	}
	return cond.Load(cond.Offset(addr, offset), int(size)), nil
}

// stubAddr returns the stub's code for the address of a variable that is whole in memory.
func (b *binding) stubAddr() (*cond.Expr, error) {
	switch addr, whole := b.inOneSlot(); {
	case b.inClosure != 0:
	case b.escaped:
		return b.code(0, wordSize)
	case whole:
		return cond.Frame(int64(addr - imaginedSP)), nil
	}
	return nil, expr.ErrNotInStub
}

func typeName(typ godwarf.Type) string { return delve.PrettyTypeName(typ) }
