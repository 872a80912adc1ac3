package expr

import (
	"errors"
	"go/constant"
	"go/token"
	"go/types"
)

// Eval works out the expression in its scope's Image. The result is not read: a variable,
// field or element keeps its own address.
func (e *Expr) Eval() (Value, error) {
	if e.scope.Image == nil {
		return Value{}, errNeedsValues
	}
	im := e.scope.Image
	im.forgetCalls()
	v, err := im.eval(e.root)
	e.result = v
	if err == nil && e.assigned && im.isChanged() {
		return Value{}, errChanges
	}
	return v, err
}

var errChanges = errors.New("the call changes the service's memory, which it can do only to a copy, so its result cannot be stored")

// Test evaluates a condition.
func (s *Scope) Test(source string) (bool, error) {
	e, err := s.Check(source)
	if err != nil {
		return false, err
	}
	if err := e.checkCondition(); err != nil {
		return false, err
	}
	s.Image.forgetCalls()
	return s.Image.truth(e.root)
}

// A Failure says which part of an expression could not be worked out.
type Failure struct {
	Part string
	Err  error
}

func (f *Failure) Error() string { return f.Part + ": " + f.Err.Error() }
func (f *Failure) Unwrap() error { return f.Err }

// about names the innermost node that failed.
func about(n *node, err error) error {
	var failure *Failure
	if err == nil || n.text == "" || errors.As(err, &failure) || errors.Is(err, errNeedsValues) {
		return err
	}
	return &Failure{n.text, err}
}

// blame names the operand that has a hole, if that is why an operation failed.
func blame(n *node, in []Value, err error) error {
	for i, v := range in {
		if err != nil && v.Type != nil && errors.Is(v.Image.Hidden(v.Addr, v.Size()), err) {
			return about(n.in[i], err)
		}
	}
	return about(n, err)
}

func (im *Image) eval(n *node) (Value, error) {
	const nodeSteps = 4 * partSteps // which also bounds the temporaries
	if err := im.spend(nodeSteps); err != nil {
		return Value{}, err
	}
	switch {
	case n.kind == operation && (n.op == token.LAND || n.op == token.LOR):
		result, err := im.truth(n.in[0])
		if err == nil && result == (n.op == token.LAND) {
			result, err = im.truth(n.in[1])
		}
		return im.boolean(n.typ, result), err
	case n.kind == parameter && n.value.Type != nil:
		return n.value, nil
	case n.kind == let:
		v, err := im.let(n)
		return v, about(n, err)
	case n.kind == either:
		return im.either(n)
	case n.kind == choice:
		chosen, err := im.truth(n.in[0])
		if err != nil {
			return Value{}, err
		}
		return im.eval(n.in[map[bool]int{true: 1, false: 2}[chosen]])
	}
	in := make([]Value, len(n.in))
	for i, operand := range n.in {
		if operand == nil {
			continue
		}
		var err error
		if in[i], err = im.eval(operand); err != nil {
			return Value{}, err
		}
	}
	v, err := im.apply(n, in)
	return v, blame(n, in, err)
}

func (im *Image) truth(n *node) (bool, error) {
	v, err := im.eval(n)
	if err != nil {
		return false, err
	}
	result, err := v.Bool()
	return result, about(n, err)
}

// apply works out a node from the values of its operands.
func (im *Image) apply(n *node, in []Value) (Value, error) {
	switch n.kind {
	case literal:
		return im.constant(n.typ, n.constant)
	case local:
		return n.variable.Value()
	case global:
		return im.At(n.typ, im.toProcess(n.addr)), nil
	case function:
		return im.Words(n.typ, im.Words(uintptrType, im.toProcess(n.addr)).Addr), nil
	case known:
		return n.value, nil
	case parameter: // outside its let, as when a type depends on it
		return in[0], nil
	case run:
		return im.run(n, in)
	case dispatch:
		return im.dispatch(n, in)
	case captured:
		return im.captured(n, in[0])
	case field:
		return in[0].Field(n.index), nil
	case deref:
		return in[0].Deref()
	case address:
		return im.addressOf(n, in[0])
	case index:
		return indexed(in[0], in[1])
	case slice:
		return sliced(n.typ, in[0], in[1:])
	case unary:
		return negated(n.op, in[0])
	case operation:
		return im.operate(n.op, n.typ, in[0], in[1])
	case conversion:
		return im.convert(n.typ, in[0])
	case reinterpret:
		word, err := in[0].Uint()
		return im.Words(n.typ, word), err
	case assertion:
		return im.assert(n.typ, in[0])
	case call:
		return im.call(n, in)
	case composite:
		return im.compose(n, in)
	}
	return Value{}, n.err
}

var errNoAddress = errors.New("it is in registers or in pieces, so it has no address")

func (im *Image) addressOf(n *node, v Value) (Value, error) {
	root := n.in[0]
	for root.kind == field || root.kind == index && is[*types.Array](root.in[0].typ.Underlying()) {
		root = root.in[0]
	}
	if root.kind == local && IsTemporary(v.Addr) && n.op == token.AND { // a method's receiver needs no real one
		return Value{}, errNoAddress
	}
	return im.Words(n.typ, v.Addr), nil
}

// constant makes the value of a constant, or of nil.
func (im *Image) constant(typ types.Type, value constant.Value) (Value, error) {
	switch {
	case value == nil:
		return im.zero(typ)
	case has(typ, types.IsString):
		text := constant.StringVal(value)
		data, err := im.allocate(uint64(len(text)))
		return im.sequence(typ, data, copy(data, text)), err
	case has(typ, types.IsComplex):
		half := im.half(typ)
		return im.complex(typ, complex(floatOf(half, constant.Real(value)), floatOf(half, constant.Imag(value)))), nil
	case has(typ, types.IsFloat):
		return im.float(typ, floatOf(typ, value)), nil
	}
	return im.Words(typ, wordOf(value)), nil
}

// floatOf rounds once, to the type's own size.
func floatOf(typ types.Type, value constant.Value) float64 {
	if typ.Underlying() == types.Typ[types.Float32] {
		f, _ := constant.Float32Val(constant.ToFloat(value))
		return float64(f)
	}
	f, _ := constant.Float64Val(constant.ToFloat(value))
	return f
}

// wordOf takes a boolean or an integer.
func wordOf(value constant.Value) uint64 {
	if value.Kind() == constant.Bool {
		return map[bool]uint64{true: 1}[constant.BoolVal(value)]
	}
	if n, exact := constant.Int64Val(constant.ToInt(value)); exact {
		return uint64(n)
	}
	n, _ := constant.Uint64Val(constant.ToInt(value))
	return n
}

func indexed(x, i Value) (Value, error) {
	if is[*types.Map](x.Type.Underlying()) {
		return x.Lookup(i)
	}
	at, err := i.Int()
	if err != nil {
		return Value{}, err
	}
	return x.Index(at)
}

// sliced needs a slice's capacity only to go past its length: the optimiser often drops it.
func sliced(typ types.Type, x Value, bounds []Value) (Value, error) {
	im := x.Image
	first, count, err := x.Elements()
	if err != nil {
		return Value{}, err
	}
	capacity, errCap := x.Cap()
	if errCap != nil {
		capacity = count
	}
	at := [3]int64{0, count, capacity}
	for i, bound := range bounds {
		if bound.Type == nil {
			continue
		}
		if at[i], err = bound.Int(); err != nil {
			return Value{}, err
		}
	}
	switch low, high, most := at[0], at[1], at[2]; {
	case errCap != nil && max(high, most) > count:
		return Value{}, errCap
	case low < 0 || low > high || high > most || most > capacity:
		return Value{}, panics("slice bounds out of bounds [%d:%d] with capacity %d", low, high, capacity)
	case low < most || errCap != nil: // as in Go, an empty one does not point past the end
		first = first.Next(low)
	}
	result := im.Words(typ, first.Addr, uint64(at[1]-at[0]), uint64(at[2]-at[0]))
	if errCap != nil && bounds[2].Type == nil {
		im.Hide(result.Addr+2*wordSize, wordSize, errCap)
	}
	return result, nil
}

func (im *Image) assert(typ types.Type, x Value) (Value, error) {
	descriptor, err := x.typeWord()
	switch {
	case err != nil:
		return Value{}, err
	case descriptor == 0:
		return Value{}, panics("interface conversion: %s is nil, not %s", TypeName(x.Type), TypeName(typ))
	case types.IsInterface(typ):
		return im.box(typ, x)
	}
	inner, holds, err := x.holds(typ)
	if err == nil && !holds {
		err = panics("interface conversion: %s is %s, not %s", TypeName(x.Type), im.nameAt(descriptor), TypeName(typ))
	}
	return inner, err
}

// holds returns what an interface holds if that has a type.
func (v Value) holds(typ types.Type) (inner Value, ok bool, err error) {
	if _, described := v.Image.descriptor(typ); described { // then no other type need be known
		have, errHave := v.typeWord()
		want, errWant := v.Image.TypeAddr(typ)
		if err := firstError(errHave, errWant); err != nil || have != want && !IsTemporary(have) && len(v.Image.modules) == 1 {
			return Value{}, false, err
		}
	}
	inner, err = v.Dynamic()
	return inner, err == nil && inner.Type != nil && types.Identical(inner.Type, typ), err
}

func (im *Image) compose(n *node, in []Value) (Value, error) {
	typ := n.typ
	if is[*types.Slice](typ.Underlying()) {
		typ = types.NewArray(elem(typ), int64(n.index))
	}
	whole, err := im.zero(typ)
	for i := 0; i < len(in) && err == nil; i++ {
		if is[*types.Struct](typ.Underlying()) {
			err = im.store(whole.Field(n.parts[i]).Addr, in[i])
		} else {
			err = im.store(whole.As(elem(typ)).Next(int64(n.parts[i])).Addr, in[i])
		}
	}
	if typ != n.typ {
		return im.Words(n.typ, whole.Addr, uint64(n.index), uint64(n.index)), err
	}
	return whole, err
}

func (im *Image) call(n *node, in []Value) (Value, error) {
	switch n.name {
	case "len", "cap":
		x := in[0]
		if is[*types.Pointer](x.Type.Underlying()) {
			x = x.As(elem(x.Type))
		}
		count, err := map[string]func() (int64, error){"len": x.Len, "cap": x.Cap}[n.name]()
		return im.Words(intType, uint64(count)), err
	case "real":
		return in[0].half(0).As(n.typ), nil
	case "imag":
		return in[0].half(1).As(n.typ), nil
	case "complex":
		re, errReal := in[0].Float()
		imaginary, errImaginary := in[1].Float()
		return im.complex(n.typ, complex(re, imaginary)), firstError(errReal, errImaginary)
	case "C.GoString", "C.GoStringN", "C.GoBytes":
		return im.copyFromC(n.typ, in)
	case "min", "max":
		return im.extreme(n.name == "max", in)
	}
	return library[n.name].run(im, in)
}
