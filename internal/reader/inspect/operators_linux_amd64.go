package inspect

import (
	"cmp"
	"errors"
	"fmt"
	"go/constant"
	"go/token"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	delve "github.com/go-delve/delve/service/api"

	"lull.example/lull/internal/inject/trap/cond"
)

var errNotBool = errors.New("it is not true or false: compare it with something")

// truth returns the code for a boolean.
func truth(v value) (*cond.Expr, error) {
	if v.constant != nil && v.constant.Kind() == constant.Bool {
		if constant.BoolVal(v.constant) {
			return cond.Const(1), nil
		}
		return cond.Const(0), nil
	}
	if _, ok := v.underlying().(*godwarf.BoolType); !ok || v.read == nil {
		return nil, errNotBool
	}
	word, err := v.read(0, 1)
	if err != nil || v.typ == boolType {
		return word, err
	}
	return cond.Extend(word, 1, false), nil
}

func isSigned(typ godwarf.Type) bool {
	_, signed := godwarf.ResolveTypedef(typ).(*godwarf.IntType)
	return signed
}

// integer returns the code for an integer that has a type, widened to a word.
func integer(v value) (*cond.Expr, error) {
	switch v.underlying().(type) {
	case *godwarf.IntType, *godwarf.UintType:
	default:
		return nil, errNotInStub
	}
	size, signed := v.typ.Size(), isSigned(v.typ)
	if v.read != nil {
		word, err := v.read(0, size)
		return cond.Extend(word, int(size), signed), err
	}
	if v.isNil || v.constant.Kind() != constant.Int || !fits(v.constant, size, signed) {
		return nil, notOfType(v)
	}
	if n, exact := constant.Int64Val(v.constant); exact {
		return cond.Const(uint64(n)), nil
	}
	n, _ := constant.Uint64Val(v.constant)
	return cond.Const(n), nil
}

func notOfType(v value) error {
	if v.isNil {
		return fmt.Errorf("a value of type %s cannot be nil", typeName(v.typ))
	}
	return fmt.Errorf("%v is not a value of type %s", v.constant, typeName(v.typ))
}

func typeName(typ godwarf.Type) string {
	if typ == intType {
		return "int"
	}
	return delve.PrettyTypeName(typ)
}

func text(v value) (cond.String, error) {
	if v.read == nil {
		if v.isNil || v.constant.Kind() != constant.String {
			return cond.String{}, notOfType(v)
		}
		return cond.Literal(constant.StringVal(v.constant)), nil
	}
	data, errData := v.read(0, wordSize)
	size, errSize := v.read(wordSize, wordSize)
	return cond.String{Data: data, Len: size}, cmp.Or(errData, errSize)
}

// operate compiles a binary operator.
func operate(operator token.Token, x, y value) (value, error) {
	switch {
	case operator == token.LAND, operator == token.LOR:
		a, errX := truth(x)
		b, errY := truth(y)
		if err := cmp.Or(errX, errY); err != nil {
			return value{}, err
		}
		if operator == token.LAND {
			return computed(boolType, cond.And(a, b)), nil
		}
		return computed(boolType, cond.Or(a, b)), nil
	case operator == token.SHL, operator == token.SHR:
		return shift(operator, x, y)
	case x.typ == nil && y.typ == nil:
		return fold(operator, x.constant, y.constant)
	case x.typ == nil:
		x.typ = y.typ
	case y.typ == nil:
		y.typ = x.typ
	case typeName(x.typ) != typeName(y.typ):
		return value{}, errNotInStub // Delve knows what generic types stand for, and has the words for a mistake
	}
	if _, isFloat := x.underlying().(*godwarf.FloatType); isFloat {
		for _, v := range []value{x, y} {
			if v.isNil || v.constant != nil && constant.ToFloat(v.constant).Kind() != constant.Float {
				return value{}, notOfType(v)
			}
		}
	}
	if operator.Precedence() == token.EQL.Precedence() {
		word, err := compare(operator, x, y)
		return computed(boolType, word), err
	}
	return arithmetic(operator, x, y)
}

// fold does arithmetic on constants, as in -1 or 4*1024.
func fold(operator token.Token, x, y constant.Value) (value, error) {
	if x == nil || y == nil || x.Kind() != constant.Int || y.Kind() != constant.Int ||
		operator != token.ADD && operator != token.SUB && operator != token.MUL {
		return value{}, errNotInStub
	}
	return value{constant: constant.BinaryOp(x, operator, y)}, nil
}

func shift(operator token.Token, x, y value) (value, error) {
	if y.constant == nil || y.constant.Kind() != constant.Int {
		return value{}, errNotInStub
	}
	bits, exact := constant.Uint64Val(y.constant)
	if !exact || bits >= 64 {
		return value{}, errNotInStub
	}
	if x.constant != nil && x.constant.Kind() == constant.Int {
		return value{constant: constant.Shift(x.constant, operator, uint(bits))}, nil
	}
	word, err := integer(x)
	switch {
	case err != nil:
		return value{}, err
	case operator == token.SHL:
		return computed(x.typ, cond.Shl(word, cond.Const(bits))), nil
	case isSigned(x.typ):
		return computed(x.typ, cond.Sar(word, cond.Const(bits))), nil
	}
	return computed(x.typ, cond.Shr(word, cond.Const(bits))), nil
}

var wordOperators = map[token.Token]func(x, y *cond.Expr) *cond.Expr{
	token.ADD: cond.Add, token.SUB: cond.Sub, token.MUL: cond.Mul,
	token.AND: cond.BitAnd, token.OR: cond.BitOr, token.XOR: cond.BitXor,
}

func arithmetic(operator token.Token, x, y value) (value, error) {
	a, errX := integer(x)
	b, errY := integer(y)
	switch err := cmp.Or(errX, errY); {
	case err != nil:
		return value{}, err
	case operator == token.REM:
		return computed(x.typ, cond.Rem(a, b, isSigned(x.typ))), nil
	case wordOperators[operator] != nil:
		return computed(x.typ, wordOperators[operator](a, b)), nil
	}
	return value{}, errNotInStub
}

// compare compiles a comparison of two values of one type.
func compare(operator token.Token, x, y value) (*cond.Expr, error) {
	switch operator {
	case token.GTR:
		return compare(token.LSS, y, x)
	case token.LEQ:
		return compare(token.GEQ, y, x)
	case token.NEQ:
		word, err := compare(token.EQL, x, y)
		return cond.Not(word), err
	case token.GEQ:
		word, err := compare(token.LSS, x, y)
		return cond.Not(word), err
	}
	switch x.underlying().(type) {
	case *godwarf.StringType:
		a, errX := text(x)
		b, errY := text(y)
		if operator == token.LSS {
			return cond.StringLess(a, b), cmp.Or(errX, errY)
		}
		return cond.StringEqual(a, b), cmp.Or(errX, errY)
	case *godwarf.IntType, *godwarf.UintType:
		a, errX := integer(x)
		b, errY := integer(y)
		if operator == token.LSS {
			return cond.Less(a, b, isSigned(x.typ)), cmp.Or(errX, errY)
		}
		return cond.Equal(a, b), cmp.Or(errX, errY)
	}
	if operator == token.LSS {
		return nil, errNotInStub
	}
	a, errX := identity(x, y)
	b, errY := identity(y, x)
	return cond.Equal(a, b), cmp.Or(errX, errY)
}

// identity returns the one word that decides whether v equals other.
func identity(v, other value) (*cond.Expr, error) {
	switch v.underlying().(type) {
	case *godwarf.BoolType:
		return truth(v)
	case *godwarf.PtrType, *godwarf.ChanType:
	case *godwarf.InterfaceType, *godwarf.SliceType, *godwarf.MapType, *godwarf.FuncType:
		if !v.isNil && !other.isNil {
			return nil, errNotInStub
		}
	default:
		return nil, errNotInStub
	}
	switch {
	case v.isNil:
		return cond.Const(0), nil
	case v.read == nil:
		return nil, notOfType(v)
	}
	return v.read(0, wordSize)
}
