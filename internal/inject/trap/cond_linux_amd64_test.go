package trap

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strconv"
	"strings"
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
	names  []*cond.Expr
}

func (c conditions) with(name *cond.Expr) conditions {
	c.names = append(slices.Clip(c.names), name)
	return c
}

func (c conditions) float(depth, size int, signed bool) *cond.Expr {
	x, y := c.expr(depth), c.expr(depth)
	switch c.number(3) {
	case 0:
		return cond.FloatToInt(x, size, signed)
	case 1:
		x, y = cond.IntToFloat(x, signed, size), cond.IntToFloat(y, signed, size)
	}
	if c.number(1) == 0 {
		return []func(x, y *cond.Expr, size int) *cond.Expr{cond.FloatEqual, cond.FloatLess, cond.FloatLessEqual}[c.number(2)](x, y, size)
	}
	z := []func(x, y *cond.Expr, size int) *cond.Expr{cond.FloatAdd, cond.FloatSub, cond.FloatMul, cond.FloatQuo}[c.number(3)](x, y, size)
	return cond.Let(z, func(z *cond.Expr) *cond.Expr { return cond.Mul(z, cond.FloatEqual(z, z, size)) }) // NaNs differ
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
	switch kind := c.number(min(14, 3+11*depth)); kind {
	case 0:
		return cond.Const(words.Draw(c.t, "constant"))
	case 1:
		if len(c.names) > 0 {
			return c.names[c.number(len(c.names)-1)]
		}
		return cond.Reg(rapid.SampledFrom(argumentRegisters).Draw(c.t, "register"))
	case 2:
		return cond.Load(c.address(), size)
	case 3:
		return []func(x, y cond.String) *cond.Expr{cond.Compare, cond.StringEqual, cond.StringLess, cond.HasPrefix, cond.HasSuffix, cond.Contains}[c.number(5)](c.text(), c.text())
	case 4:
		return cond.Extend(c.expr(depth-1), size, signed)
	case 5:
		return []func(x, y *cond.Expr, signed bool) *cond.Expr{cond.Less, cond.Rem, cond.Quo, cond.ShiftRight}[c.number(3)](c.expr(depth-1), c.expr(depth-1), signed)
	case 6:
		return cond.If(c.expr(depth-1), c.expr(depth-1), cond.Index(c.expr(depth-1), c.expr(0)))
	case 7:
		return cond.Let(c.expr(depth-1), func(x *cond.Expr) *cond.Expr { return c.with(x).expr(depth - 1) })
	case 8:
		return cond.Find(cond.Const(uint64(c.number(4))), func(i *cond.Expr) *cond.Expr { return c.with(i).expr(depth - 1) })
	case 9, 10:
		return c.float(depth-1, max(size, 4), signed)
	}
	binary := []func(x, y *cond.Expr) *cond.Expr{
		cond.Try, cond.Try, cond.And, cond.Or, cond.Equal, cond.Add, cond.Sub, cond.Mul, cond.BitAnd, cond.BitOr, cond.BitXor, cond.Shl, cond.Shr, cond.Sar, cond.ShiftLeft,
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
		e := conditions{t: t, memory: memory}.expr(4)
		if _, err := cond.Compile(cond.Not(cond.Not(e)), 0); errors.Is(err, cond.ErrTooComplex) {
			t.Skip(err)
		}
		var stored struct{ Condition *cond.Expr }
		must.Succeed(x.t, json.Unmarshal(must.Get(json.Marshal(Place{Condition: e})), &stored))
		want, err := machine.Eval(e)
		must.Succeed(x.t, x.Disarm(1)) // which resets its faults
		same := cond.Equal(stored.Condition, cond.Const(want))
		x.arm(Breakpoint{ID: 1, Mode: Record, Places: []Place{{PC: pc, Condition: same}}})
		x.arm(Breakpoint{ID: 2, Mode: Record, Places: []Place{{PC: pc, Condition: cond.Not(same)}}})
		x.ask(request...)
		hits := x.fresh()
		if fault := cond.Fault(0); errors.As(err, &fault) {
			if len(hits) != 0 || x.Faults(1)[fault] != 1 {
				t.Fatalf("%q gave hits %v and faults %v", fault, hits, x.Faults(1))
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

// holds reports whether a condition is true when a request makes the target pass a function.
func (x *target) holds(e *cond.Expr, function string, request ...any) bool {
	x.t.Helper()
	x.arm(Breakpoint{Mode: Record, Places: []Place{{PC: x.symbol(function).Value, Condition: e}}})
	x.ask(request...)
	return len(x.fresh()) > 0
}

func TestFloatsInRegisters(t *testing.T) {
	t.Parallel()
	x := start(t)
	sum := cond.FloatAdd(cond.Reg(cond.X0), cond.Reg(cond.X0+1), 8)
	for y, want := range map[float64]bool{0.25: true, 0.5: false, math.NaN(): false} {
		if x.holds(cond.FloatLessEqual(sum, cond.Const(math.Float64bits(1.75)), 8), "main.floats", "floats", math.Float64bits(1.5), math.Float64bits(y)) != want {
			t.Errorf("1.5 + %v <= 1.75 was not %v", y, want)
		}
	}
}

func TestLongSearchFails(t *testing.T) {
	t.Parallel()
	x := start(t)
	if x.holds(cond.Find(cond.Const(math.MaxUint64), func(*cond.Expr) *cond.Expr { return cond.Const(0) }), "main.work", "work", 1, 1) || x.Faults(0)[cond.TooLong] != 1 {
		t.Errorf("the faults are %v", x.Faults(0))
	}
}

func TestFollowEndsAtZeroOrInACircle(t *testing.T) {
	t.Parallel()
	x := start(t)
	countDown := cond.Follow(cond.Const(1000), func(n *cond.Expr) *cond.Expr { return cond.Offset(n, -1) })
	endsAtOne := cond.Equal(cond.Const(1), countDown)
	if modelled, err := new(cond.Machine).Eval(endsAtOne); modelled != 1 || err != nil || !x.holds(endsAtOne, "main.work", "work", 1, 1) {
		t.Errorf("it did not end at 1; the model gives %d, %v", modelled, err)
	}
	if x.holds(cond.Follow(cond.Const(1), func(n *cond.Expr) *cond.Expr { return n }), "main.work", "work", 1, 1) || x.Faults(0)[cond.TooLong] != 1 {
		t.Errorf("the faults are %v", x.Faults(0))
	}
}

// maps fills the target's maps, and returns the addresses of the elements under a key in each.
func (x *target) maps(size uint64) (byNumber func(*cond.Expr) *cond.Expr, byName func(cond.String) *cond.Expr) {
	answer := strings.NewReader(x.ask("maps", size))
	next := func() (m *cond.Expr, layout cond.Map, hash func(key ...*cond.Expr) func(*cond.Expr) *cond.Expr) {
		var address, hasher uint64
		must.Get(fmt.Fscan(answer, &address, &hasher, &layout.GroupBytes, &layout.KeyAt, &layout.KeyStride, &layout.ElemAt, &layout.ElemStride))
		return cond.Const(address), layout, func(key ...*cond.Expr) func(*cond.Expr) *cond.Expr {
			return func(seed *cond.Expr) *cond.Expr { return cond.Hash(cond.Const(hasher), seed, key...) }
		}
	}
	numbers, numberLayout, hashNumber := next()
	names, nameLayout, hashName := next()
	byNumber = func(key *cond.Expr) *cond.Expr {
		return numberLayout.Lookup(numbers, hashNumber(key), func(at *cond.Expr) *cond.Expr { return cond.Equal(cond.Load(at, 8), key) })
	}
	return byNumber, func(key cond.String) *cond.Expr {
		return nameLayout.Lookup(names, hashName(key.Data, key.Len), func(at *cond.Expr) *cond.Expr {
			return cond.StringEqual(cond.String{Data: cond.Load(at, 8), Len: cond.Load(cond.Offset(at, 8), 8)}, key)
		})
	}
}

func TestMapLookup(t *testing.T) {
	for _, debug := range []string{"", "cpu.aes=off"} {
		t.Setenv("GODEBUG", debug)
		x := start(t)
		for _, size := range []uint64{0, 1, 5, 100, 5000} {
			byNumber, byName := x.maps(size)
			right := cond.Let(byNumber(cond.Reg(0)), func(elem *cond.Expr) *cond.Expr {
				return cond.If(cond.Less(cond.Reg(0), cond.Const(size), false), cond.Equal(cond.Load(elem, 8), cond.Mul(cond.Reg(0), cond.Const(3))), cond.Not(elem))
			})
			x.arm(Breakpoint{Mode: Record, Places: []Place{{PC: x.symbol("main.work").Value, Condition: right}}})
			if x.ask("work", 1, 2*size+1); len(x.fresh()) != int(2*size+1) {
				t.Errorf("some keys of %d were looked up wrongly, with faults %v", size, x.Faults(0))
			}
			name := func(n uint64) *cond.Expr { return byName(cond.Literal(fmt.Sprint("key ", n))) }
			if size > 0 && !x.holds(cond.And(cond.Not(name(size)), cond.Equal(cond.Load(name(size-1), 8), cond.Const(3*size-3))), "main.work", "work", 1, 1) {
				t.Errorf("a name among %d was looked up wrongly, with faults %v", size, x.Faults(0))
			}
		}
		_, byName := x.maps(100)
		if x.holds(byName(cond.String{Data: cond.Const(1 << 46), Len: cond.Const(40)}), "main.work", "work", 1, 1) || x.Faults(0)[cond.BadAddress] != 1 {
			t.Errorf("a hasher's fault was counted as %v", x.Faults(0))
		}
	}
}

// The assembly of crypto/sha3 keeps data in R14.
func TestGoroutineInAssembly(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{nil, {"-buildmode=pie"}, {"-ldflags=-linkmode=external"}} {
		if _, err := exec.LookPath("gcc"); err != nil && flags != nil {
			continue
		}
		x := start(t, flags...)
		places := x.instructions("crypto/internal/fips140/sha3.keccakF1600.abi0")
		stack := func(end int64) *cond.Expr { return cond.Load(cond.Offset(cond.Reg(cond.G), end), 8) }
		for i := range places {
			places[i].Condition = cond.And(cond.Less(stack(0), cond.Reg(cond.SP), false), cond.Less(cond.Reg(cond.SP), stack(8), false))
		}
		x.arm(Breakpoint{ID: 1, Mode: Record, Places: places})
		x.arm(Breakpoint{ID: 2, Mode: Record, Places: x.instructions("crypto/internal/fips140/sha3.keccakF1600.abi0")})
		x.ask("digest", 1)
		var counts [3]int
		for _, hit := range x.fresh() {
			counts[hit.Breakpoint]++
		}
		if counts[1] != counts[2] || counts[1] == 0 {
			t.Errorf("with %v, g was right at %d of %d instructions", flags, counts[1], counts[2])
		}
	}
}
