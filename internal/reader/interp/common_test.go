package interp

import (
	"debug/elf"
	"math/rand/v2"
	"os"
	"testing"

	"lull.example/lull/internal/base/must"
)

// checkCommon reports whether decodeCommon knows an instruction. If so, x86asm must make the same of it.
func checkCommon(t *testing.T, text []byte) (length int, isCommon bool) {
	var got, want instruction
	op, wantOp := decodeCommon(text, &got), decodeAny(text, &want)
	if op != 0 && (op != wantOp || got.a != want.a || got.b != want.b || want.c.kind != absent || got.length != want.length || want.locks || want.repeats) {
		t.Fatalf("% x is %v %+v, and to x86asm %v %+v", text[:maxInstruction], op, got, wantOp, want)
	}
	return max(1, int(want.length)), op != 0
}

func TestCommonEncodingsDecodeAsAnyOther(t *testing.T) {
	r, text := rand.New(rand.NewPCG(1, 2)), make([]byte, maxInstruction)
	for range 400_000 {
		for i := range text {
			text[i] = byte(r.Uint32())
		}
		copy(text, [][]byte{nil, {0x0f}, {0x40 | text[14]&15}, {0x40 | text[14]&15, 0x0f}}[r.IntN(4)])
		checkCommon(t, text)
	}
}

func TestNearlyAllCompiledGoIsCommon(t *testing.T) {
	file, err := elf.Open(must.Get(os.Executable()))
	if err != nil || file.Machine != elf.EM_X86_64 {
		t.Skip("the test itself is no program for x86-64 Linux")
	}
	defer file.Close()
	all, common := 0, 0
	for text := must.Get(file.Section(".text").Data()); len(text) >= maxInstruction && all < 300_000; {
		length, isCommon := checkCommon(t, text)
		if text[0] != 0xcc { // which pads functions
			all, common = all+1, common+int(bit(isCommon))
		}
		text = text[length:]
	}
	if common*100 < all*85 {
		t.Errorf("only %d of %d instructions are common", common, all)
	}
	t.Log(common, "of", all)
}

func FuzzCommonEncodings(f *testing.F) {
	f.Add([]byte{0x48, 0x8b, 0x44, 0x24, 0x08})
	f.Fuzz(func(t *testing.T, text []byte) { checkCommon(t, append(text, make([]byte, maxInstruction)...)) })
}
