package cond

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// A sum of reads through register 0 keeps its value, unless one is from a span. Registers 1 to 15 may point to the same memory.
func TestAvoidFailsOnlyAtASpanAndStaysShort(t *testing.T) {
	const at, room = nilBytes, 2048
	memory := make([]byte, at+2*room)
	for i := range memory {
		memory[i] = byte(i * 7)
	}
	rapid.Check(t, func(t *rapid.T) {
		number := func(least, most int) int { return rapid.IntRange(least, most).Draw(t, "n") }
		m := Machine{Memory: bytes.NewReader(memory), Bias: at}
		for r := range Registers {
			m.Registers[r] = uint64(at + 8*number(0, room/16))
		}
		var spans []Span
		for range number(1, 8) * number(1, 8) {
			addr := Offset(Reg(Register(number(1, 15))), int64(8*number(0, room/8)))
			if number(0, 4) == 0 {
				addr = Global(uint64(8 * number(0, room/8)))
			}
			spans = append(spans, Span{addr, 1 << number(0, 4), number(0, 4) == 0})
		}
		e, meets := Const(0), false
		for range 12 {
			offset, size := uint64(4*number(0, room/4)), uint64(1)<<number(0, 3)
			e = Add(e, Load(Offset(Reg(0), int64(offset)), int(size)))
			meets = meets || slices.ContainsFunc(spans, func(s Span) bool {
				start, _ := m.Eval(s.Addr)
				addr := m.Registers[0] + offset
				return start < addr+size && addr < start+s.Size && (!s.FitsOne || start != addr || s.Size != size)
			})
		}
		want, _ := m.Eval(e)
		a := avoider{areas: areasOf(spans), free: 1}
		if got, err := m.Eval(a.inRounds(e)); meets != (err != nil) || !meets && got != want {
			t.Fatalf("got %d and %v, want %d; reads a span: %t", got, err, want, meets)
		}
		if _, err := m.Eval(a.inRounds(Try(e, Const(0)))); meets && err == nil {
			t.Fatal("a Try hid a failure")
		}
		if size := sizeOf(Avoid(e, spans, nil)); size > MaxBytes*3/4 {
			t.Fatalf("%d spans take %d bytes", len(spans), size)
		}
	})
}

func TestALookupAvoidsThousandsOfSpansInLittleCode(t *testing.T) {
	hash := func(seed *Expr) *Expr { return Hash(Reg(1), seed, Reg(2)) }
	e := Load(Map{}.Lookup(Load(Reg(0), 8), hash, func(key *Expr) *Expr { return Equal(Load(key, 8), Reg(2)) }), 8)
	var spans []Span
	for i := range int64(1000) {
		reloaded := Try(Load(Frame(8*(i%4)), 8), Const(0))
		for _, addr := range []*Expr{Offset(Reg(Register(3+i%4)), 16*i), Offset(reloaded, 16*i), Global(uint64(16 * i))} {
			spans = append(spans, Span{Addr: addr, Size: 8})
		}
	}
	if size := sizeOf(Avoid(e, spans, nil)); size > MaxBytes/2 {
		t.Errorf("it takes %d bytes", size)
	}
}
