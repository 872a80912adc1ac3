package reloc

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"encoding/hex"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/inject/x86"
)

const from, to = 0x50_0000, 0x10_0000

func unhex(s string) []byte {
	code, err := hex.DecodeString(strings.ReplaceAll(s, " ", ""))
	if err != nil {
		panic(err)
	}
	return code
}

var examples = []struct{ name, code, slot string }{
	{"MOVQ BX, AX", "4889d8", "4889d8 e9fbff3f00"},
	{"LEAQ 16(PC), AX", "488d05 10000000", "488d05 10004000 e9fbff3f00"},
	{"CMPL 16(PC), $1", "833d 10000000 01", "833d 10004000 01 e9fbff3f00"},
	{"VPSHUFD $3, 16(PC), Y0", "c5fd7005 10000000 03", "c5fd7005 10004000 03 e9fbff3f00"},
	{"VMOVDQU64 16(PC), Z0", "62f1fe486f05 10000000", "62f1fe486f05 10004000 e9fbff3f00"},
	{"RORXQ $1, 16(PC), AX", "c4e3fbf005 10000000 01", "c4e3fbf005 10004000 01 e9fbff3f00"},
	{"JMP -2", "ebfe", "e9fbff3f00"},
	{"JEQ +16", "0f84 10000000", "7405 e9ffff3f00 e90a004000"},
	{"CALL +16", "e8 10000000", "ff35 05000000 e90a004000 0500500000000000"},
	{"CALL 8(R12)", "41ff542408", "41ff742408 ff3424 c7442408 05005000 c744240c 00000000 c3"},
	{"JMP (AX)(CX*8)", "ff24c8", "ff24c8 e9fbff3f00"},
	{"SYSCALL", "0f05", ""},
	{"INT3", "cc", ""},
	{"PUSHFQ", "9c", ""},
	{"out of reach", "488d05 f0ffff7f", "56 48be f7ff4f8000000000 488d06 5e e9f3ff3f00"},
	{"out of reach, into SI", "488b35 f0ffff7f", "57 48bf f7ff4f8000000000 488b37 5f e9f3ff3f00"},
	{"a call through a word out of reach", "ff15 f0ffff7f", ""},
	{"cut short", "c5fd7005 1000", ""},
}

func TestExamples(t *testing.T) {
	for _, e := range examples {
		slot, err := Relocate(unhex(e.code), from, to)
		if !bytes.Equal(slot.Code, unhex(e.slot)) || (err != nil) != (e.slot == "") {
			t.Errorf("%s became % x, %v", e.name, slot.Code, err)
		}
	}
}

// A plugin lies further from the slots than any displacement reaches.
func TestFarExamples(t *testing.T) {
	const from, next5, next6 = 0x7f00_0000_0000, "05000000007f0000", "06000000007f0000"
	for code, want := range map[string]string{
		"b8 01000000":   "b801000000 ff2500000000" + next5,
		"e8 10000000":   "ff350e000000 ff2500000000 15000000007f0000" + next5,
		"0f84 10000000": "740e ff2500000000" + next6 + "ff2500000000 16000000007f0000",
	} {
		if slot, err := Relocate(unhex(code), from, to); !bytes.Equal(slot.Code, unhex(want)) {
			t.Errorf("%s became % x, %v", code, slot.Code, err)
		}
	}
}

// reference returns the address that an instruction's relative field refers to.
func reference(inst x86.Inst, code []byte, at uint64) uint64 {
	if rel, ok := inst.Args[0].(x86asm.Rel); ok {
		return at + uint64(inst.Len) + uint64(rel)
	}
	return at + uint64(inst.Len) + uint64(int32(binary.LittleEndian.Uint32(code[inst.PCRelOff:])))
}

func FuzzRelocate(f *testing.F) {
	for _, e := range examples {
		f.Add(unhex(e.code), int32(to-from))
	}
	f.Fuzz(func(t *testing.T, code []byte, distance int32) {
		const from = 1 << 40
		to := from + uint64(distance)
		slot, err := Relocate(code, from, to)
		if err != nil {
			return
		}
		original, _ := x86.Decode(code)
		var refs []uint64
		end := 0
		for _, stop := range slot.Stops {
			inst, err := x86.Decode(slot.Code[stop.Offset:])
			if stop.Offset == end+8 && bytes.HasPrefix(slot.Code[end-6:], []byte{0xFF, 0x25}) { // a far jump's word
				end += 8
			}
			if err != nil || stop.Offset != end {
				t.Fatalf("% x has no instruction at %d: %v", slot.Code, stop.Offset, err)
			}
			if end += inst.Len; inst.PCRel != 0 {
				refs = append(refs, reference(inst, slot.Code[stop.Offset:], to+uint64(stop.Offset)))
			}
		}
		for at := range max(0, len(slot.Code)-7) { // far addresses are whole words
			refs = append(refs, binary.LittleEndian.Uint64(slot.Code[at:]))
		}
		if len(slot.Code) > SlotSize || slot.Stops[0] != (Stop{PC: from}) {
			t.Fatalf("bad slot %+v", slot)
		}
		if original.PCRel != 0 && !slices.Contains(refs, reference(original, code, from)) {
			t.Fatalf("% x lost the reference of % x", slot.Code, code)
		}
		next := from + uint64(original.Len)
		if original.Op != x86asm.JMP && original.Op != x86asm.CALL && !slices.Contains(refs, next) {
			t.Fatalf("% x does not go on after % x", slot.Code, code)
		}
		for _, arg := range original.Args {
			if mem, ok := arg.(x86asm.Mem); ok && (mem.Base == x86asm.RIP || mem.Base == x86asm.EIP) && original.PCRel == 0 {
				t.Fatalf("the relative operand of % x was not seen", code)
			}
		}
	})
}

var objdumpLine = regexp.MustCompile(`(?m)^ *([0-9a-f]+):\t([0-9a-f ]+)\t([^#\n]*)(?:# (?:0x)?([0-9a-f]+))?`)

// TestDecodeAgreesWithObjdump covers Go's assembly for AVX2, AVX-512, BMI, ADX,
// AES and SHA, and the compiler's output at its highest level.
func TestDecodeAgreesWithObjdump(t *testing.T) {
	if version, _ := exec.Command("objdump", "--version").Output(); !bytes.HasPrefix(version, []byte("GNU")) {
		t.Skip("needs GNU objdump")
	}
	program := filepath.Join(t.TempDir(), "program")
	build := exec.Command("go", "test", "-c", "-o", program, "crypto/rsa")
	build.Env = append(build.Environ(), "GOOS=linux", "GOARCH=amd64", "GOAMD64=v4", "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	listing, err := exec.Command("objdump", "-d", "-j", ".text", "--insn-width=15", program).Output()
	if err != nil {
		t.Fatal(err)
	}
	f, err := elf.Open(program)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	section := f.Section(".text")
	text, err := section.Data()
	if err != nil {
		t.Fatal(err)
	}
	lines, vector := objdumpLine.FindAllSubmatch(listing, -1), 0
	for _, line := range lines {
		if bytes.Contains(line[3], []byte("(bad)")) { // marks for tools that look for FIPS code
			continue
		}
		pc, _ := strconv.ParseUint(string(line[1]), 16, 64)
		code := text[pc-section.Addr:]
		inst, err := x86.Decode(code)
		if err != nil || inst.Len != len(unhex(string(line[2]))) {
			t.Errorf("%s: length %d, %v", line[0], inst.Len, err)
			continue
		}
		if want, _ := strconv.ParseUint(string(line[4]), 16, 64); want != 0 && (inst.PCRel == 0 || reference(inst, code, pc) != want) {
			t.Errorf("%s: the reference was misread", line[0])
		}
		if line[3][0] == 'v' {
			vector++
		}
	}
	if t.Logf("%d instructions, %d of them AVX", len(lines), vector); vector < 1000 {
		t.Error("too few AVX instructions")
	}
}
