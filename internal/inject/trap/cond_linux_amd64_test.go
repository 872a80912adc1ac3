package trap

import (
	"errors"
	"math"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap/cond"
)

// argumentRegisters are Go's, in order, by DWARF number.
var argumentRegisters = []cond.Register{0, 3, 2, 5, 4, 8, 9, 10, 11}

var words = rapid.OneOf(rapid.Uint64(), rapid.SampledFrom([]uint64{0, 1, 2, 63, 64, 1 << 63, math.MaxInt64, math.MaxUint64}))

// conditions draws expressions over the argument registers and the 48 bytes at memory.
type conditions struct {
	t      *rapid.T
	memory uint64
}

func (c conditions) number(most int) int { return rapid.IntRange(0, most).Draw(c.t, "n") }

func (c conditions) address() *cond.Expr {
	if c.number(9) == 9 {
		return cond.Const(rapid.SampledFrom([]uint64{0, 1 << 47, 1 << 63}).Draw(c.t, "bad address"))
	}
	return cond.Offset(cond.Const(c.memory), int64(c.number(16)))
}

func (c conditions) text() cond.String {
	if c.number(1) == 0 {
		return cond.Literal(rapid.SampledFrom([]string{"", "a", "abc", "abcd", "abce", "\xff", "abcdabceabc\x00\xff\x80\x7fthe"}).Draw(c.t, "text"))
	}
	return cond.String{Data: c.address(), Len: cond.Const(uint64(c.number(20)))}
}

func (c conditions) expr(depth int) *cond.Expr {
	size, signed := 1<<c.number(3), c.number(1) == 1
	switch kind := c.number(min(9, 3+6*depth)); kind {
	case 0:
		return cond.Const(words.Draw(c.t, "constant"))
	case 1:
		return cond.Reg(rapid.SampledFrom(argumentRegisters).Draw(c.t, "register"))
	case 2:
		return cond.Load(c.address(), size)
	case 3:
		return []func(x, y cond.String) *cond.Expr{cond.Compare, cond.StringEqual, cond.StringLess}[c.number(2)](c.text(), c.text())
	case 4:
		return cond.Extend(c.expr(depth-1), size, signed)
	case 5:
		return []func(x, y *cond.Expr, signed bool) *cond.Expr{cond.Less, cond.Rem}[c.number(1)](c.expr(depth-1), c.expr(depth-1), signed)
	}
	binary := []func(x, y *cond.Expr) *cond.Expr{
		cond.And, cond.Or, cond.Equal, cond.Add, cond.Sub, cond.Mul, cond.BitAnd, cond.BitOr, cond.BitXor, cond.Shl, cond.Shr, cond.Sar,
	}
	return binary[c.number(len(binary)-1)](c.expr(depth-1), c.expr(depth-1))
}

// stubAgreesWithEval checks an expression's whole value: one breakpoint hits if
// the stub gets the value that Eval got, and the other if it gets any other.
func stubAgreesWithEval(x *target) func(*rapid.T) {
	pc := x.symbol("main.probe").Value
	memory := must.Get(strconv.ParseUint(x.ask("memory"), 10, 64))
	return func(t *rapid.T) {
		machine, request := cond.Machine{Memory: x.memory}, []any{"probe"}
		for _, r := range argumentRegisters {
			machine.Registers[r] = words.Draw(t, "argument")
			request = append(request, machine.Registers[r])
		}
		e := conditions{t, memory}.expr(4)
		want, err := machine.Eval(e)
		same := cond.Equal(e, cond.Const(want))
		x.arm(Breakpoint{ID: 1, Mode: Record, Places: []Place{{PC: pc, Condition: same}}})
		x.arm(Breakpoint{ID: 2, Mode: Record, Places: []Place{{PC: pc, Condition: cond.Not(same)}}})
		x.ask(request...)
		hits := x.fresh()
		if errors.Is(err, cond.ErrFault) {
			if len(hits) != 0 || x.Faults(1) != 1 {
				t.Fatalf("a fault gave hits %v and %d faults", hits, x.Faults(1))
			}
		} else if len(hits) != 1 || hits[0].Breakpoint != 1 {
			t.Fatalf("the stub did not get %#x: %v", want, hits)
		}
	}
}

func TestStubAgreesWithEval(t *testing.T) {
	property := stubAgreesWithEval(start(t))
	for range 20 {
		rapid.Check(t, property)
	}
}

func FuzzStubAgreesWithEval(f *testing.F) {
	f.Fuzz(func(t *testing.T, input []byte) { rapid.MakeFuzz(stubAgreesWithEval(start(t)))(t, input) })
}

func TestConditionsPastTheLimitsAreRefused(t *testing.T) {
	x := start(t)
	pc := x.symbol("main.work").Value
	deepest := cond.Const(1)
	for range cond.MaxDepth - 1 {
		deepest = cond.Add(cond.Const(1), deepest)
	}
	x.arm(Breakpoint{Mode: Record, Places: []Place{{PC: pc, Condition: cond.Equal(deepest, cond.Const(cond.MaxDepth))}}})
	long := cond.Literal(string(make([]byte, cond.MaxBytes)))
	for _, e := range []*cond.Expr{cond.Add(cond.Const(1), deepest), cond.StringEqual(long, long)} {
		if err := x.Arm(Breakpoint{Places: []Place{{PC: pc, Condition: e}}}); !errors.Is(err, cond.ErrTooComplex) {
			t.Errorf("got %v", err)
		}
	}
	if x.ask("work", 1, 1); len(x.fresh()) != 1 {
		t.Error("the deepest condition was not true")
	}
}
