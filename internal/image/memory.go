package image

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/token"
)

// Reasons that a read fails.
var (
	ErrNotCaptured = errors.New("not captured")
	ErrChanged     = fmt.Errorf("%w: another goroutine changed it while it was being copied", ErrNotCaptured)
	// ErrLeftOut is for memory that the process is known to have had.
	ErrLeftOut  = fmt.Errorf("%w %w", ErrNotCaptured, token.ErrLeftOut)
	ErrUnmapped = errors.New("there is no memory")

	errDamaged = errors.New("the image is damaged")
)

// Unmapped returns the error for an address with no memory.
func Unmapped(addr uint64) error { return fmt.Errorf("%w at %#x", ErrUnmapped, addr) }

const wordSize = 8

// Memory says what an image knows of each address. The first of Same, Ranges, Zero and Mapped that has an address decides.
type Memory struct {
	// Ranges were copied. Their contents lie one after another, in this order: in Bytes, or in Chunks, or still on their host.
	Ranges []Range `cbor:"1,keyasint"`
	Bytes  []byte  `cbor:"2,keyasint,omitempty"`
	Chunks []Chunk `cbor:"4,keyasint,omitempty"`
	// Layers, if there are any, divide the Chunks among them, in order. Those then have only the live words of the Ranges.
	Layers []Layer `cbor:"9,keyasint,omitempty"`
	// Changed lists, in order, the words that differed between two reads.
	Changed []uint64 `cbor:"3,keyasint,omitempty"`

	// Same is as it is in Base, which is an earlier image of the process. This list and the next two are in order.
	Same []Range `cbor:"5,keyasint,omitempty"`
	Base Chunk   `cbor:"6,keyasint,omitzero"`
	Zero []Range `cbor:"7,keyasint,omitempty"`
	// Mapped is all the memory that the process had. It is empty if that is not known.
	Mapped []Range `cbor:"8,keyasint,omitempty"`

	// Index sets these: Ranges in the order of their addresses, and where each starts among the contents.
	ordered []Range
	starts  []uint64
}

// A Layer is a sparse copy of memory, which hides the layers after it. It has the number of the first page in each of its chunks.
type Layer []uint64

// A Chunk is a block of a segment, or with no Segment some bytes of the file that has the image.
type Chunk struct {
	Offset  int64      `cbor:"1,keyasint,omitempty"`
	Size    int64      `cbor:"2,keyasint"`
	Coding  Coding     `cbor:"3,keyasint,omitempty"`
	Segment segment.ID `cbor:"4,keyasint,omitempty"`
}

// A Coding says how a chunk's bytes stand for their contents. Each chunk has its own, so a later one needs no change to the others.
type Coding uint8

// Codings. The numbers are stored.
const (
	Zstd       Coding = 0
	S2ThenZstd Coding = 1
	// Lines is for the chunks of Layers. Package snapshot describes it.
	Lines Coding = 2
)

// A Store has the contents that an image does not hold itself.
type Store interface {
	// ReadCopied fills at least the start of buf, or fails. Buf lies in one of the memory's Ranges: at addr in the process, and at offset among the contents.
	ReadCopied(m *Memory, buf []byte, addr, offset uint64) (int, error)
	// Base returns that of a memory, which is itself depth bases away from the image that is being read.
	Base(m *Memory, depth int) (*Memory, error)
}

// Size counts the bytes that were copied.
func (m *Memory) Size() int { return int(SizeOf(m.Ranges)) }

// Index checks memory that has just been decoded, and readies it for reading.
func (m *Memory) Index() error {
	type placed struct {
		Range
		start uint64
	}
	all, size := make([]placed, len(m.Ranges)), uint64(0)
	for i, r := range m.Ranges {
		all[i], size = placed{r, size}, size+r.Size
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.Addr, b.Addr) })
	m.ordered, m.starts = make([]Range, len(all)), make([]uint64, len(all))
	for i, p := range all {
		m.ordered[i], m.starts[i] = p.Range, p.start
	}
	if !areOrdered(m.ordered, m.Same, m.Zero, m.Mapped) || !slices.IsSorted(m.Changed) { // so the sizes cannot have wrapped either
		return errDamaged
	}
	return nil
}

// ReadAt is ReadFrom for an image that holds its own contents.
func (m *Memory) ReadAt(buf []byte, addr int64) (int, error) {
	return m.ReadFrom(nil, buf, uint64(addr))
}

// ReadFrom fills all of buf from an address, or says why the rest cannot be known. The store is nil if Bytes has the contents.
func (m *Memory) ReadFrom(store Store, buf []byte, addr uint64) (n int, _ error) {
	if store == nil {
		store = ownBytes{}
	}
	for n < len(buf) {
		at := addr + uint64(n)
		more, err := m.readRun(store, buf[n:], at, 0)
		if more > 0 && m.hasChanged(at, uint64(more)) {
			return n, ErrChanged
		}
		if n += more; err != nil {
			return n, err
		}
	}
	return n, nil
}

func (m *Memory) hasChanged(addr, size uint64) bool {
	next, _ := slices.BinarySearch(m.Changed, addr&^(wordSize-1))
	return next < len(m.Changed) && m.Changed[next] < addr+size
}

// readRun fills the start of buf, as far as one list decides.
func (m *Memory) readRun(store Store, buf []byte, addr uint64, depth int) (int, error) {
	i, buf := cut(m.Same, buf, addr)
	if i >= 0 {
		base, err := store.Base(m, depth)
		if err != nil {
			return 0, err
		}
		return base.readRun(store, buf, addr, depth+1)
	}
	if i, buf = cut(m.ordered, buf, addr); i >= 0 {
		return store.ReadCopied(m, buf, addr, m.starts[i]+addr-m.ordered[i].Addr)
	}
	if i, buf = cut(m.Zero, buf, addr); i >= 0 {
		clear(buf)
		return len(buf), nil
	}
	if _, found := Find(m.Mapped, addr); found {
		return 0, ErrLeftOut
	}
	if len(m.Mapped) > 0 {
		return 0, Unmapped(addr)
	}
	return 0, ErrNotCaptured
}

// cut returns the index of the range that has an address, or -1, and the part of a buffer for that address of which the same is true.
func cut(ranges []Range, buf []byte, addr uint64) (int, []byte) {
	i, found := search(ranges, addr)
	switch {
	case found:
		return i, buf[:min(uint64(len(buf)), ranges[i].End()-addr)]
	case i < len(ranges):
		return -1, buf[:min(uint64(len(buf)), ranges[i].Addr-addr)]
	}
	return -1, buf
}

// ownBytes is the store of an image that needs none.
type ownBytes struct{}

func (ownBytes) ReadCopied(m *Memory, buf []byte, _, offset uint64) (int, error) {
	if offset >= uint64(len(m.Bytes)) {
		return 0, errDamaged
	}
	return copy(buf, m.Bytes[offset:]), nil
}

func (ownBytes) Base(*Memory, int) (*Memory, error) { return nil, errDamaged }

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
