package image

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/weighed"
	"lull.example/lull/internal/token"
)

func TestReadsGiveTheCopiedBytesOrFail(t *testing.T) {
	const base, size = 0x1000, 512
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var first, again [size]byte
		for i := range first {
			if first[i], again[i] = byte(i), byte(i); random.IntN(100) == 0 {
				again[i]++
			}
		}
		var m Image
		var copied [size]bool
		for range random.IntN(12) {
			start := random.IntN(size)
			length := 1 + random.IntN(min(60, size-start))
			m.Memory.Ranges = append(m.Memory.Ranges, Range{Addr: base + uint64(start), Size: uint64(length)})
			copy(copied[start:], slices.Repeat([]bool{true}, length))
		}
		m.Memory.Ranges = Merge(m.Memory.Ranges)
		for _, r := range m.Memory.Ranges {
			m.Memory.Bytes = append(m.Memory.Bytes, first[r.Addr-base:r.End()-base]...)
			m.Memory.NoteChanges(r.Addr, first[r.Addr-base:r.End()-base], again[r.Addr-base:r.End()-base])
		}
		memory := &must.Get(m.Pack().Unpack()).Memory
		for start := range size - 24 {
			buf := make([]byte, 1+random.IntN(24))
			end := start + len(buf)
			var want error
			for i := start &^ 7; i < (end+7)&^7; i++ {
				if copied[i] && first[i] != again[i] {
					want = ErrChanged
				}
			}
			if slices.Contains(copied[start:end], false) {
				want = ErrNotCaptured
			}
			if _, err := memory.ReadAt(buf, int64(base+start)); !errors.Is(err, want) || err == nil && !bytes.Equal(buf, first[start:end]) {
				t.Fatalf("%d bytes at %d of %v: got %v, %v; want %v", len(buf), start, memory.Ranges, buf, err, want)
			}
		}
	}
}

func sampleStack() (Stack, *Image) {
	link, handler := token.Link{Incarnation: 7, Record: 8, Sequence: 9}, token.Goroutine{Addr: 0x100, ID: 5}
	m := &Image{
		Arch: AMD64, Manner: WhileParked, Build: "b", Entry: 0x400000, Goroutine: 6, Stacks: []uint64{0x200, 0x100},
		Thread: &Thread{G: 0x200, PC: 0x401000, General: [16]uint64{1, 2}, Float: []byte{3}, Depth: 1},
		Chain: token.Chain{
			Goroutines: []token.Goroutine{{Addr: 0x200, ID: 6}, handler}, Between: []token.Goroutine{{Addr: 0x300, ID: 7}},
			Opener: true, Orphaned: true, Returned: true, Unproven: true,
			Origin: token.Remote, Token: token.Token{Caller: link, Tag: 4}, Request: token.Request{ID: 3, Handler: handler},
		},
		Proofs: []uint64{0x500}, Unproven: &token.Chain{Origin: token.Root},
		Memory: Memory{Ranges: []Range{{Addr: 0x100, Size: 4}}, Bytes: []byte("four"), Changed: []uint64{0x100}},
	}
	must.Get(0, m.Memory.Index())
	return Stack{
		{Caller: link, Incarnation: 1, Process: "p", Group: "g", Host: "h", Build: "b", Image: m.Pack(), Running: true},
		{Link: link, Gap: "returned"},
	}, m
}

// The file must never change: it stands for the stacks on users' disks.
func TestStackOfFormat3Opens(t *testing.T) {
	want, wantImage := sampleStack()
	got, err := ParseStack(must.Get(hex.DecodeString(string(bytes.TrimSpace(must.Get(os.ReadFile("testdata/format3.hex")))))))
	must.Succeed(t, err)
	gotImage := must.Get(got[0].Image.Unpack())
	if got[0].Image = want[0].Image; !reflect.DeepEqual(got, want) || !reflect.DeepEqual(gotImage, wantImage) {
		t.Errorf("got %+v with %+v", got, gotImage)
	}
}

func FuzzUnpack(f *testing.F) {
	stack, _ := sampleStack()
	f.Add(stack.Bytes(), uint64(0x100))
	f.Add([]byte(stack[0].Image), uint64(0x102))
	f.Fuzz(func(t *testing.T, data []byte, addr uint64) {
		if stack, err := ParseStack(data); err == nil {
			data = stack[0].Image
		}
		if m, err := Packed(data).Unpack(); err == nil {
			if n, err := m.Memory.ReadAt(make([]byte, 2), int64(addr)); err == nil && n != 2 {
				t.Errorf("a read gave %d bytes", n)
			}
		}
	})
}

func TestASmallImageCannotStandForALargeValue(t *testing.T) {
	nulls := append([]byte{0x9a, 0, 0x10, 0, 0}, bytes.Repeat([]byte{0xf6}, 1<<20)...)
	if _, err := ParseStack(nulls); !errors.Is(err, weighed.ErrTooHeavy) {
		t.Errorf("a million parts give %v", err)
	}
	if _, err := Packed(s2.Encode(nil, append([]byte{0xa1, 8, 0xa1, 1}, nulls...))).Unpack(); !errors.Is(err, weighed.ErrTooHeavy) { //nolint:staticcheck // as Pack does
		t.Errorf("a million ranges give %v", err)
	}
}

// FuzzImage gets past the compression, which FuzzUnpack seldom does.
func FuzzImage(f *testing.F) {
	_, sample := sampleStack()
	f.Add(must.Get(packing.Marshal(sample)), uint64(0x100), uint8(4))
	sample.Memory = Memory{Ranges: []Range{{Addr: 6, Size: 2}, {Addr: 4, Size: 2}}, Bytes: []byte("four"), Zero: []Range{{Size: 16}}, Mapped: []Range{{Size: 32}}}
	f.Add(must.Get(packing.Marshal(sample)), uint64(2), uint8(9))
	f.Fuzz(func(t *testing.T, data []byte, addr uint64, size uint8) {
		if m, err := Packed(s2.Encode(nil, data)).Unpack(); err == nil { //nolint:staticcheck // as Pack does
			buf := make([]byte, size)
			if n, err := m.Memory.ReadAt(buf, int64(addr)); err == nil && (n != len(buf) || !bytes.Equal(buf, slowRead(&m.Memory, addr, len(buf)))) {
				t.Errorf("a read gave %d bytes, %x", n, buf)
			}
		}
	})
}

// slowRead says what a read that succeeds must give, by searching for each byte. It is nil if the read must fail.
func slowRead(m *Memory, addr uint64, size int) (data []byte) {
	for at := addr; len(data) < size; at++ {
		has := func(r Range) bool { return r.Contains(at) }
		switch i := slices.IndexFunc(m.Ranges, has); {
		case slices.Contains(m.Changed, at&^7):
			return nil
		case i >= 0:
			data = append(data, m.Bytes[SizeOf(m.Ranges[:i])+at-m.Ranges[i].Addr])
		case slices.ContainsFunc(m.Zero, has):
			data = append(data, 0)
		default:
			return nil
		}
	}
	return data
}
