package inspect

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"go/constant"
	"go/token"
	"reflect"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
)

// Limits on the result of Eval.
const (
	DefaultPage = 100
	MaxPage     = api.MaxPage
	// MaxString is the most bytes of one string. A longer one says how much is
	// missing, and can be read in parts as s[from:].
	MaxString = 4 << 20
)

// Locals returns the arguments and variables of a frame.
func (p *Process) Locals(place api.Place) (list []api.Variable, err error) {
	err = p.inScope(place, func(s *scope) error {
		list = s.locals(localsChildren)
		return nil
	})
	return list, err
}

// Eval evaluates a Go expression in a frame, or among the globals for a place
// with no goroutine. It never changes the process.
func (p *Process) Eval(place api.Place, source string, page api.Page) (result api.Variable, err error) {
	if page.Start < 0 || page.Count < 0 || page.Count > MaxPage {
		return result, fmt.Errorf("a page starts at 0 or later and has at most %d children", MaxPage)
	}
	e, err := parseExpression(source)
	if err != nil {
		return result, err
	}
	err = p.inScope(place, func(s *scope) (err error) {
		if result, err = s.show(e, page); s.isUnsure(e) {
			doubt(&result)
		}
		return err
	})
	return result, err
}

func (s *scope) show(e *expression, page api.Page) (api.Variable, error) {
	load := localLoad
	load.MaxStructFields, load.MaxArrayValues = -1, cmp.Or(page.Count, DefaultPage)
	v, err := s.evaluate(e, load)
	if err != nil {
		return api.Variable{}, err
	}
	r := renderer{mem: s.mem, width: maxLine}
	if v.Unreadable == nil && v.Kind == reflect.String && v.Base != 0 {
		text := make([]byte, min(v.Len, MaxString))
		v.Unreadable = s.mem.readExact(text, v.Base)
		v.Value = constant.MakeString(string(text))
	}
	v.Name = e.text(e.root)
	later := *v
	result := r.variable(v, e.operand(), 1, 0)
	if !result.Indexed || page.Start == 0 {
		return result, nil
	}
	result.Children = nil
	if int64(page.Start) < later.Len {
		later.Cap = max(later.Cap, later.Len)
		if v, err = later.LoadResliced(page.Start, load); err == nil {
			err = v.Unreadable
		}
		if err != nil {
			return api.Variable{}, err
		}
		v.Addr = later.Addr
		result.Children = r.variable(v, e.operand(), 1, page.Start).Children
	}
	return result, nil
}

// Set assigns a value to a variable, field or element of a frozen process, and
// returns its new value.
func (p *Process) Set(place api.Place, target, value string) (api.Variable, error) {
	to, errTarget := parseExpression(target)
	from, errValue := parseExpression(value)
	if err := cmp.Or(errTarget, errValue); err != nil {
		return api.Variable{}, err
	}
	if !p.isFrozen() {
		return api.Variable{}, errors.New("a variable can be set only while the fleet is paused")
	}
	if err := p.inScope(place, func(s *scope) error { return s.assign(to, from, p.local.Traps) }); err != nil {
		return api.Variable{}, err
	}
	return p.Eval(place, target, api.Page{})
}

func (s *scope) assign(to, from *expression, traps *trap.Process) error {
	old, err := s.whole(to)
	if err != nil {
		return err
	}
	value, err := s.whole(from)
	if err != nil {
		return err
	}
	if old.Addr == 0 || old.Flags&(proc.VariableConstant|proc.VariableCPURegister) != 0 {
		return fmt.Errorf("%s is not a variable", to.source)
	}
	if isInteger := old.Kind == reflect.Int || old.Kind == reflect.Uint; isInteger && value.Value != nil &&
		value.Value.Kind() == constant.Int && !fits(value.Value, old.RealType.Size(), old.Kind == reflect.Int) {
		return fmt.Errorf("%v does not fit in a value of type %s", value.Value, old.TypeString())
	}
	source := s.source(from)
	if old.Kind == reflect.String && value.Kind == reflect.String && value.Base == 0 && value.Len > 0 {
		header, err := s.keepString(from, traps)
		if err != nil {
			return err
		}
		source = exprAt(typeName(old.DwarfType), header)
	}
	s.mem.writable = true
	if err := s.globals.SetVariable(s.source(to), source); err != nil {
		return s.reword(err)
	}
	if s.still == nil {
		return nil
	}
	return s.still.updateCopies()
}

// maxNewString bounds a string that Set puts in a process, where it stays for good.
const maxNewString = 64 << 10

// keepString puts a string that the process does not have into it, and returns the
// address of an imagined string variable that holds it.
func (s *scope) keepString(e *expression, traps *trap.Process) (uint64, error) {
	v, err := s.evaluate(e, proc.LoadConfig{MaxStringLen: maxNewString, MaxArrayValues: maxNewString})
	switch {
	case err != nil:
		return 0, err
	case traps == nil:
		return 0, errCall
	case v.Value == nil || v.Len > maxNewString || int64(len(constant.StringVal(v.Value))) != v.Len:
		return 0, fmt.Errorf("a new string may have at most %d bytes", maxNewString)
	}
	text, err := traps.Keep(constant.StringVal(v.Value))
	return s.mem.imagine(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, text), uint64(v.Len)), nil), err
}

// updateCopies gives the registers that hold copies of stack slots the values that
// have just been written to those slots.
func (st *still) updateCopies() error {
	if st.at.saved || st.frames[0].Current.Fn == nil {
		return nil
	}
	fn, err := st.analyse(st.frames[0].Current.Fn)
	if err != nil || fn.code == nil {
		return err
	}
	top := st.scope(0).frames[0]
	for _, written := range st.mem.written {
		if !(span{st.at.SP(), top.address(cell{slot, maxArgumentBytes})}).overlaps(written) {
			continue
		}
		for addr := written.start; addr < written.end; addr += wordSize {
			changed, value := cell{slot, int64(addr) - top.Regs.CFA}, make([]byte, min(written.end-addr, wordSize))
			err = errors.Join(err, top.read(changed, value))
			for _, c := range fn.copiesOf(changed, int64(len(value)), fn.code.find(st.at.PC())) {
				err = errors.Join(err, top.write(st.mem, c, value))
			}
		}
	}
	return err
}

// maxArgumentBytes is how far above a frame its arguments are looked for.
const maxArgumentBytes = 4096

// whole evaluates an expression whose value must have no holes.
func (s *scope) whole(e *expression) (*proc.Variable, error) {
	missing, err := s.check(e)
	if err != nil {
		return nil, err
	}
	if missing != nil {
		return nil, missingValue(e.text(e.root), missing[0].why)
	}
	if s.isUnsure(e) {
		return nil, fmt.Errorf("%s is unsure, since this host lacks its source: build with `lull build`", e.text(e.root))
	}
	v, err := s.globals.EvalExpression(s.source(e), shallowLoad)
	if err == nil {
		err = v.Unreadable
	}
	if err != nil {
		return nil, s.reword(err)
	}
	return v, nil
}

// fits reports whether an integer is a value of a type of the given size.
func fits(n constant.Value, size int64, signed bool) bool {
	one, bits := constant.MakeInt64(1), uint(8*size)
	low, end := constant.MakeInt64(0), constant.Shift(one, token.SHL, bits)
	if signed {
		end = constant.Shift(one, token.SHL, bits-1)
		low = constant.UnaryOp(token.SUB, end, 0)
	}
	return constant.Compare(low, token.LEQ, n) && constant.Compare(n, token.LSS, end)
}
