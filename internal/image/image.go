// Package image is a part of a process, copied at one moment so that it can be read
// later and elsewhere. An agent makes one with no knowledge of the program's
// variables (package copier), and a reader gives it meaning.
//
// An image is partial, and never lies about that: a read of anything that was not
// copied, or that cannot be trusted, fails and says why.
package image

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lull.example/lull/internal/token"
)

// Reasons that a read fails.
var (
	ErrNotCaptured = errors.New("not captured")
	ErrChanged     = fmt.Errorf("%w: another goroutine changed it while it was being copied", ErrNotCaptured)
)

const wordSize = 8

// An Image is one process's part of a request.
type Image struct {
	// Build names the executable, which has the code and the constants.
	Build string `cbor:"1,keyasint"`
	// Entry is where the process had the executable's entry point, which gives its load address.
	Entry uint64 `cbor:"2,keyasint"`
	// Plugins has the bias of each plugin in the build.
	Plugins []uint64 `cbor:"20,keyasint,omitempty"`
	// Thread is the thread at a breakpoint. It is nil for a caller.
	Thread *Thread `cbor:"3,keyasint,omitempty"`
	// Start is the address of the first goroutine, if that is neither at a breakpoint nor a caller.
	Start uint64 `cbor:"33,keyasint,omitempty"`
	// Busy has the threads of the request's other goroutines that a pause found running, and Detours is for them.
	Busy    []Thread `cbor:"31,keyasint,omitempty"`
	Detours Detours  `cbor:"32,keyasint,omitempty"`
	// Goroutine is the id of the first of the request's goroutines, which Chain lists.
	Goroutine int64 `cbor:"9,keyasint,omitempty"`
	// Stacks has the addresses of those that stayed where they were while they were copied.
	Stacks []uint64    `cbor:"10,keyasint"`
	Chain  token.Chain `cbor:"4,keyasint"`
	// Proofs, if there are any, are the words on the stack that looked like contexts of
	// Chain's request. Unless one is a variable's, the chain is Unproven instead. If that
	// is disputed, they are another request's, and it is the chain only if one is a variable's.
	Proofs   []uint64     `cbor:"5,keyasint,omitempty"`
	Unproven *token.Chain `cbor:"6,keyasint,omitempty"`
	// Running says that other goroutines ran meanwhile, so shared objects may be of different moments.
	Running bool   `cbor:"7,keyasint,omitempty"`
	Memory  Memory `cbor:"8,keyasint"`
	// CutShort says that the request went on before a larger size than usual could be copied.
	CutShort bool `cbor:"21,keyasint,omitempty"`
	// Clock is zero in the images of older releases.
	Clock Clock `cbor:"30,keyasint,omitzero"`
}

// A Clock is what a process would have read from its own at some moment, in nanoseconds.
type Clock struct {
	Wall      int64 `json:"wall"`
	Monotonic int64 `json:"monotonic"`
}

// GuessesTrace reports whether only a reader can say that Chain's trace id is the goroutine's.
func (m *Image) GuessesTrace() bool { return m.Unproven != nil && !m.Chain.Trace.IsZero() }

// SureTrace returns the trace id that the goroutine is known to work for without a reader, or "".
func (m *Image) SureTrace() string {
	if m.Unproven != nil {
		return ""
	}
	return m.Chain.ProvenTrace()
}

// A Thread is the state of a thread just before a breakpoint's instruction, or where a pause found it.
type Thread struct {
	G       uint64     `cbor:"1,keyasint"` // the address of its goroutine
	PC      uint64     `cbor:"2,keyasint"`
	General [16]uint64 `cbor:"3,keyasint"` // in DWARF's order
	Float   []byte     `cbor:"4,keyasint"` // 16 bytes for each register
	// Depth counts the frames above the one that the breakpoint asked for.
	Depth int `cbor:"5,keyasint,omitempty"`
	// Line, if not zero, is the one that the thread's branch leads into.
	Line int `cbor:"20,keyasint,omitempty"`
	// InKernel means that only the PC and the stack pointer are known.
	InKernel bool `cbor:"21,keyasint,omitempty"`
}

// Detours say, by PC, where a thread that is in a trap's code would be without it.
type Detours map[uint64]Detour

// A Detour is such a place, and what has to be added to the stack pointer.
type Detour struct{ PC, Pushed uint64 }

// Original is trap.Process.Original.
func (d Detours) Original(pc, sp uint64) (uint64, uint64) {
	if detour, found := d[pc]; found {
		return detour.PC, sp + detour.Pushed
	}
	return pc, sp
}

// A Range is Size bytes of a process's addresses.
type Range struct {
	_    struct{} `cbor:",toarray"`
	Addr uint64
	Size uint64
}

// End returns the address after the range.
func (r Range) End() uint64 { return r.Addr + r.Size }

// Contains reports whether an address is in the range.
func (r Range) Contains(addr uint64) bool { return addr-r.Addr < r.Size }

// Merge sorts ranges, and joins those that touch.
func Merge(ranges []Range) []Range {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Addr, b.Addr) })
	merged := ranges[:0]
	for _, r := range ranges {
		if last := len(merged) - 1; last >= 0 && r.Addr <= merged[last].End() {
			merged[last].Size = max(merged[last].End(), r.End()) - merged[last].Addr
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// Memory is sparse memory.
type Memory struct {
	// Ranges are in order and do not touch. Bytes has their contents, one after another.
	Ranges []Range `cbor:"1,keyasint"`
	Bytes  []byte  `cbor:"2,keyasint"`
	// Changed lists, in order, the words that differed between two reads.
	Changed []uint64 `cbor:"3,keyasint,omitempty"`

	starts []uint64 // of each range in Bytes; set by Index
}

var errDamaged = errors.New("the image is damaged")

// Index checks memory that has just been decoded, and readies it for ReadAt.
func (m *Memory) Index() error {
	var size, end uint64
	m.starts = make([]uint64, len(m.Ranges))
	for i, r := range m.Ranges {
		if r.Addr < end || r.End() < r.Addr || r.Size > uint64(len(m.Bytes))-size {
			return errDamaged
		}
		m.starts[i], size, end = size, size+r.Size, r.End()
	}
	if !slices.IsSorted(m.Changed) {
		return errDamaged
	}
	return nil
}

// ReadAt fills all of buf from an address of an unpacked image, or fails with ErrNotCaptured or ErrChanged.
func (m *Memory) ReadAt(buf []byte, offset int64) (int, error) {
	addr, size := uint64(offset), uint64(len(buf))
	if size == 0 {
		return 0, nil
	}
	i, found := slices.BinarySearchFunc(m.Ranges, addr, func(r Range, addr uint64) int { return cmp.Compare(r.Addr, addr) })
	if !found {
		i--
	}
	if i < 0 || !m.Ranges[i].Contains(addr) || size > m.Ranges[i].End()-addr {
		return 0, ErrNotCaptured
	}
	if next, _ := slices.BinarySearch(m.Changed, addr&^(wordSize-1)); next < len(m.Changed) && m.Changed[next] < addr+size {
		return 0, ErrChanged
	}
	return copy(buf, m.Bytes[m.starts[i]+addr-m.Ranges[i].Addr:]), nil
}

// NoteChanges compares the copy of a range with a later read of it.
func (m *Memory) NoteChanges(addr uint64, first, again []byte) {
	if bytes.Equal(first, again) {
		return
	}
	for i := range first {
		word := (addr + uint64(i)) &^ (wordSize - 1)
		if last := len(m.Changed) - 1; (i >= len(again) || first[i] != again[i]) && (last < 0 || m.Changed[last] != word) {
			m.Changed = append(m.Changed, word)
		}
	}
}
