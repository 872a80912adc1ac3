package interp

import (
	"bytes"
	"debug/elf"
	"errors"
	"math/rand/v2"
	"testing"

	"lull.example/lull/internal/target"
)

const textStart, dataStart = 0x40_0000, 0x80_0000

// A window is memory that has only some bytes at one address.
type window struct {
	addr uint64
	data []byte
}

func (w window) Prefetch([]target.Range) {}

func (w window) Read(buf []byte, addr uint64) error {
	if offset := addr - w.addr; offset > uint64(len(w.data)) || copy(buf, w.data[offset:]) < len(buf) {
		return target.ErrNotCaptured
	}
	return nil
}

// machineFor makes a program of bare code. Its last bytes stand for each hooked function.
func machineFor(text, data []byte) *Machine {
	segment := &elf.Prog{ProgHeader: elf.ProgHeader{Vaddr: textStart, Filesz: 4096}, ReaderAt: bytes.NewReader(text)}
	m := &module{
		file: &elf.File{}, start: textStart, end: textStart + segment.Filesz, text: segment, presets: func() []preset { return nil },
		symbols: map[string]uint64{exitSymbol: textStart + 4000, "runtime.sigpanic": textStart + 1}, hooks: map[uint64]hook{textStart + 4001: exit},
	}
	for i, name := range []string{"runtime.memmove", "runtime.memclrNoHeapPointers", "runtime.cmpstring", "runtime.mallocgc", "runtime.fatalpanic", "aeshashbody"} {
		m.hooks[textStart+100+uint64(i)] = hookFor([]byte(name))
	}
	p := &Program{modules: []*module{m}, layout: func(_, field string) (uint64, bool) { return uint64(64 - len(field)), true }}
	return p.New(Process{Memory: window{dataStart, data}, Function: func(uint64) string { return "" }}, 0)
}

func TestAFailedCallLeavesTheCopyAsItWas(t *testing.T) {
	const second = 3
	data := []byte{1, 2, 3, 4}
	m := machineFor([]byte{0xfe, 0x00, 0xc3, 0xfe, 0x00, 0x8a, 0x58, 0x04}, data) // INCB (AX); RET; INCB (AX); MOVB 4(AX), BX
	call := func(entry uint64) error {
		work := 1000
		return m.Call(textStart+entry, &Frame{Integers: [9]uint64{dataStart}}, &work)
	}
	if err := call(0); err != nil || !m.Changed() {
		t.Fatalf("the first call gives %v", err)
	}
	if err := call(second); !errors.Is(err, target.ErrNotCaptured) {
		t.Errorf("a read of a byte that is missing gives %v", err)
	}
	got := make([]byte, len(data))
	if err := m.Read(got, dataStart); err != nil || got[0] != 2 || data[0] != 1 {
		t.Errorf("the copy has %v (%v), and the process %v", got, err, data)
	}
}

// Any bytes, run as code, end within their work and never panic.
func FuzzCode(f *testing.F) {
	r := rand.NewChaCha8([32]byte{})
	for range 200 {
		text := make([]byte, 120)
		_, _ = r.Read(text)
		f.Add(text, r.Uint64()>>(r.Uint64()%64))
	}
	f.Add([]byte{0xeb, 0xfe}, uint64(0))                         // a loop
	f.Add([]byte{0xf3, 0x48, 0xab}, uint64(1<<60))               // a long fill
	f.Add([]byte{0xe9, 95, 0, 0, 0}, uint64(1<<40))              // a long memmove
	f.Add([]byte{0x90, 0x8a, 0x04, 0x25, 0, 0, 0, 0}, uint64(0)) // a fault whose handler faults
	f.Fuzz(func(t *testing.T, text []byte, count uint64) {
		work := 20_000
		frame := &Frame{Integers: [9]uint64{dataStart, dataStart + 8, count, dataStart, dataStart + 64}}
		m := machineFor(text, bytes.Repeat(text, 8))
		if err := m.Call(textStart, frame, &work); work < 0 || err == nil && !m.returned {
			t.Errorf("%d instructions are left, with %v", work, err)
		}
	})
}
