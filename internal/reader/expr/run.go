package expr

import (
	"encoding/binary"
	"errors"
	"fmt"
	"go/types"
	"slices"

	"lull.example/lull/internal/reader/interp"
)

// A view is the memory that the calls of one level copy: the process's with its holes, the temporaries, and the levels below.
type view struct {
	Memory
	im    *Image
	level int
}

func (v view) Read(buf []byte, addr uint64) error {
	if err := v.im.Hidden(addr, uint64(len(buf))); err != nil {
		return err
	}
	return v.im.readBelow(v.level, buf, addr)
}

// machine returns the one for calls now.
func (im *Image) machine() (*interp.Machine, error) {
	level := len(im.copies) - 1
	if im.makeshift != nil {
		return nil, im.makeshift
	}
	if im.copies[level] == nil {
		code, err := im.build.Code()
		if err != nil {
			return nil, err
		}
		name := func(pc uint64) string { return readable(im.build.FunctionAt(im.memory.ToSymbols(pc))) }
		bubble, err := im.bubble()
		if err != nil {
			return nil, err
		}
		im.copies[level] = code.New(interp.Process{Memory: view{im.memory, im, level}, Identity: im.memory.Identity(), Function: name, Bubble: bubble}, level)
	}
	return im.copies[level], nil
}

// bubble returns that of the Goroutine: see interp.Process.
func (im *Image) bubble() (uint64, error) {
	offset, err := im.offset("runtime.g", "bubble")
	if im.Goroutine == 0 || err != nil { // a Go with no bubbles
		return 0, nil
	}
	return im.Word(im.Goroutine + offset)
}

// forgetCalls starts an expression from the process's own memory.
func (im *Image) forgetCalls() { im.copies[len(im.copies)-1], im.makeshift = nil, nil }

// isChanged reports whether calls have left the process's memory different.
func (im *Image) isChanged() bool {
	return slices.ContainsFunc(im.copies, func(m *interp.Machine) bool { return m != nil && m.Changed() })
}

// aside runs f, and then forgets what its calls have done and allocated.
func (im *Image) aside(f func() error) error {
	if len(im.copies) == interp.Levels {
		return errTooDeep
	}
	im.copies = append(im.copies, nil)
	defer func() { im.copies = im.copies[:len(im.copies)-1] }()
	return f()
}

// HasMethod reports whether what an interface holds has an exported method.
func (v Value) HasMethod(name string) bool {
	_, err := v.listed(methodName{name: name})
	return !errors.Is(err, errNoMethod)
}

var errNoMethod = errors.New("it has no such method")

// IsNoCode reports whether a call failed because the binary lacks the function.
func IsNoCode(err error) bool { return errors.Is(err, errNoCode) }

// listed finds a method of what an interface holds. It goes by the type's list and not by the itab, whose methods a capture may lack.
func (v Value) listed(name methodName) (method, error) {
	descriptor, err := v.typeWord()
	if err != nil || descriptor == 0 {
		return method{}, firstError(err, ErrNilPointer)
	}
	all, err := v.Image.methods(descriptor)
	if i := slices.IndexFunc(all, func(m method) bool { return m.methodName == name }); i >= 0 {
		return all[i], err
	}
	return method{}, firstError(err, errNoMethod)
}

// Ask calls a method of a value, and gives use the result. Then it forgets the call, so
// that nothing else that is shown changes. It takes at most a number of steps, which it subtracts.
func (v Value) Ask(name string, steps *int, use func(Value) error, arguments ...Value) error {
	im := v.Image
	return im.aside(func() error {
		allowed := max(min(im.steps, *steps), 0)
		spare := im.steps - allowed
		im.steps = allowed
		result, err := v.ask(methodName{name: name}, arguments)
		*steps, im.steps = *steps-allowed+im.steps, im.steps+spare
		if err != nil {
			return err
		}
		return use(result)
	})
}

func (v Value) ask(name methodName, arguments []Value) (Value, error) {
	if !types.IsInterface(v.Type) {
		return v.Image.callMethod(v, name, arguments)
	}
	m, err := v.listed(name)
	if err != nil {
		return Value{}, err
	}
	if m.signature == 0 {
		if v, err = v.Dynamic(); err != nil {
			return Value{}, err
		}
		return v.Image.callMethod(v, name, arguments)
	}
	typ, err := v.Image.signatureOf(m)
	if err != nil {
		return Value{}, err
	}
	result, errResult := signature{Signature: typ}.result()
	if err := firstError(errResult, checkArguments(typ, arguments)); err != nil {
		return Value{}, err
	}
	return v.Image.dispatch(&node{method: name, typ: result}, append([]Value{v}, arguments...))
}

func checkArguments(s *types.Signature, arguments []Value) error {
	if !slices.EqualFunc(slices.Collect(s.Params().Variables()), arguments, func(p *types.Var, v Value) bool { return types.Identical(p.Type(), v.Type) }) {
		return errSignature
	}
	return nil
}

var errSignature = errors.New("the method has other parameters")

// callMethod checks and evaluates a call, once the receiver and the arguments are known.
func (im *Image) callMethod(receiver Value, name methodName, arguments []Value) (Value, error) {
	if im.depth++; im.depth > maxNesting { // a value may embed an interface that holds the value
		im.depth--
		return Value{}, errTooDeep
	}
	defer func() { im.depth-- }()
	const checkSteps = 500
	if err := im.spend(checkSteps); err != nil {
		return Value{}, err
	}
	c := &checker{Scope: &Scope{Program: im.Program, Image: im, Package: name.pkg}, shared: &shared{expr: &Expr{}}}
	n, err := c.method(knownNode(receiver), name.name, func(s signature) (list []*node, _ error) {
		for _, v := range arguments {
			list = append(list, knownNode(v))
		}
		return list, checkArguments(s.Signature, arguments)
	}, 0)
	if err != nil {
		return Value{}, err
	}
	return im.eval(n)
}

func knownNode(v Value) *node { return &node{kind: known, typ: v.Type, value: v} }

func (im *Image) let(n *node) (v Value, err error) {
	parameters, body := n.in[:len(n.in)-1], n.in[len(n.in)-1]
	defer func() {
		for _, p := range parameters {
			p.value = Value{}
		}
	}()
	for _, p := range parameters {
		if p.value, err = im.eval(p.in[0]); err != nil {
			return v, err
		}
	}
	if v, err = im.eval(body); err != nil {
		return v, err
	}
	return v.Copy()
}

// isFinal reports whether the outcome of a call is the program's own.
func isFinal(err error) bool { return err == nil || errors.As(err, new(*Panic)) }

// orElse tries another way if a call was refused. It keeps the first reason.
func orElse(v Value, err error, other func() (Value, error)) (Value, error) {
	if isFinal(err) {
		return v, err
	}
	if v, errOther := other(); isFinal(errOther) || errors.Is(err, errNoCode) {
		return v, errOther
	}
	return v, err
}

func (im *Image) either(n *node) (Value, error) {
	v, err := im.eval(n.in[0])
	return orElse(v, err, func() (Value, error) {
		model, err := n.model()
		if err != nil {
			return Value{}, err
		}
		return im.eval(model)
	})
}

func (im *Image) run(n *node, in []Value) (Value, error) {
	if n.addr != 0 {
		return im.invoke(im.toProcess(n.addr), 0, in, n.typ)
	}
	closure, entry, err := in[0].code()
	if err != nil {
		return Value{}, err
	}
	return im.invoke(entry, closure, in[1:], n.typ)
}

// code returns the address of a function value's object, and that of its code.
func (v Value) code() (closure, entry uint64, err error) {
	if closure, err = v.Word(0); err != nil || closure == 0 {
		return 0, 0, firstError(err, ErrNilPointer)
	}
	entry, err = v.Image.Word(closure)
	return closure, entry, err
}

func (im *Image) dispatch(n *node, in []Value) (v Value, err error) {
	m, err := in[0].listed(n.method)
	switch {
	case err != nil:
		return v, err
	case m.code == 0:
		err = errNoCode
	default:
		v, err = im.invoke(m.code, 0, append([]Value{in[0].part(uintptrType, wordSize)}, in[1:]...), n.typ)
	}
	return orElse(v, err, func() (Value, error) {
		inner, err := in[0].Dynamic()
		if err == nil {
			inner, err = im.callMethod(inner, n.method, in[1:])
		}
		if err == nil && inner.Size() != im.Size(n.typ) {
			err = errSignature
		}
		return inner.As(n.typ), err
	})
}

// invoke runs code on the copy, and returns its result as a temporary.
func (im *Image) invoke(entry, closure uint64, arguments []Value, result types.Type) (Value, error) {
	machine, err := im.machine()
	if err != nil {
		return Value{}, err
	}
	out, err := im.zero(result)
	if err != nil {
		return Value{}, err
	}
	results := []Value{out}
	if IsResults(result) {
		results = nil
		for i := range result.Underlying().(*types.Struct).NumFields() {
			results = append(results, out.Field(i))
		}
	}
	var a assigner
	inputs, outputs := a.assign(arguments), a.assign(results)
	if a.stack > interp.MaxFrame {
		return Value{}, fmt.Errorf("%w: its arguments and results have over %d KiB", interp.ErrLimit, interp.MaxFrame>>10)
	}
	frame := &interp.Frame{Closure: closure, Stack: make([]byte, a.stack+spillBytes)}
	for _, p := range inputs {
		data, err := im.allocate(max(p.size, wordSize))
		if err = firstError(err, im.Read(data[:min(p.size, uint64(len(data)))], p.addr)); err != nil {
			return Value{}, err
		}
		if register := p.registerIn(frame); register != nil {
			*register = binary.LittleEndian.Uint64(data)
		} else {
			copy(frame.Stack[p.at:], data[:p.size])
		}
	}
	if err := machine.Call(entry, frame, &im.steps); err != nil {
		if raised, ok := errors.AsType[*interp.Panic](err); ok {
			return Value{}, &Panic{raised.Error()}
		}
		return Value{}, err
	}
	for _, p := range outputs {
		data := frame.Stack[p.at:]
		if register := p.registerIn(frame); register != nil {
			data = binary.LittleEndian.AppendUint64(nil, *register)
		}
		copy(im.temporary(p.addr)[:p.size], data)
	}
	return out, nil
}
