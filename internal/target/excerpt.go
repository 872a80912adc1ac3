package target

import (
	"encoding/binary"
	"errors"
	"io"
)

// BlockSize is the unit in which memory travels to a reader. Most objects are far smaller than a page.
const BlockSize = 512

// MaxExcerpt is the most bytes in one Excerpt.
const MaxExcerpt = 16 << 20

// An Excerpt is some blocks of a frozen process's memory.
type Excerpt struct {
	Addrs    []uint64 `json:"addrs,omitempty"`
	Data     []byte   `json:"data,omitempty"`     // BlockSize for each address
	Unmapped []uint64 `json:"unmapped,omitempty"` // blocks that were asked for
}

// An Excerpter gathers an Excerpt, out of all that is read through it.
type Excerpter struct {
	Excerpt
	memory  io.ReaderAt
	offsets map[uint64]int // in Data, or -1
}

// NewExcerpter returns an Excerpter with nothing in it.
func NewExcerpter(memory io.ReaderAt) *Excerpter {
	return &Excerpter{memory: memory, offsets: map[uint64]int{}}
}

var errExcerptFull = errors.New("too much memory was asked for at once")

// Add adds the blocks of a range, up to the first that is unmapped.
func (e *Excerpter) Add(r Range) error {
	if int64(r.Addr) < 0 { // the kernel's half, at whose top the blocks would wrap round
		return Unmapped(r.Addr)
	}
	end := r.Addr + min(r.Size, MaxExcerpt)
	for addr := r.Addr &^ (BlockSize - 1); addr < end; {
		if offset, known := e.offsets[addr]; known && offset < 0 {
			return Unmapped(max(addr, r.Addr))
		} else if known {
			addr += BlockSize
			continue
		}
		size := BlockSize
		for ; addr+uint64(size) < end; size += BlockSize {
			if _, known := e.offsets[addr+uint64(size)]; known {
				break
			}
		}
		if err := e.read(addr, size); err != nil {
			return err
		}
	}
	return nil
}

// read adds a run of new blocks with one system call.
func (e *Excerpter) read(addr uint64, size int) error {
	start := len(e.Data)
	if start+size > MaxExcerpt {
		return errExcerptFull
	}
	e.Data = append(e.Data, make([]byte, size)...)
	n, err := e.memory.ReadAt(e.Data[start:], int64(addr))
	e.Data = e.Data[:start+n&^(BlockSize-1)]
	for offset := start; offset < len(e.Data); offset, addr = offset+BlockSize, addr+BlockSize {
		e.offsets[addr], e.Addrs = offset, append(e.Addrs, addr)
	}
	if errors.Is(err, ErrUnmapped) {
		e.offsets[addr], e.Unmapped = -1, append(e.Unmapped, addr)
	}
	return err
}

// ReadAt implements io.ReaderAt.
func (e *Excerpter) ReadAt(buf []byte, addr int64) (n int, err error) {
	if err := e.Add(Range{Addr: uint64(addr), Size: uint64(len(buf))}); err != nil {
		return 0, err
	}
	for n < len(buf) {
		at := uint64(addr) + uint64(n)
		offset, found := e.offsets[at&^(BlockSize-1)]
		if !found {
			return n, Unmapped(at)
		}
		n += copy(buf[n:], e.Data[offset : offset+BlockSize][at%BlockSize:])
	}
	return n, nil
}

// Follow adds up to budget bytes of what some memory may point to, fewest pointers away first.
// It is a guess at what a reader will ask for next, and saves a round trip when it is right.
func (e *Excerpter) Follow(from []Range, budget int) {
	const objectBytes = 128 // searched for further pointers, in each object
	const arenaBits = 36    // the Go heap and its stacks are this close together
	if len(from) == 0 {
		return
	}
	arena, limit := from[0].Addr>>arenaBits, len(e.Data)+budget
	queue, seen := append([]Range(nil), from...), map[uint64]bool{}
	var words []byte
	for i := 0; i < len(queue) && len(e.Data) < limit; i++ {
		words = append(words[:0], make([]byte, min(queue[i].Size, uint64(budget))&^7)...)
		if _, err := e.ReadAt(words, int64(queue[i].Addr&^7)); err != nil {
			continue
		}
		for rest := words; len(rest) > 0 && len(queue) < len(from)+budget/objectBytes; rest = rest[8:] {
			if addr := binary.LittleEndian.Uint64(rest); addr>>arenaBits == arena && arena != 0 && !seen[addr/objectBytes] {
				seen[addr/objectBytes] = true
				queue = append(queue, Range{Addr: addr, Size: objectBytes})
			}
		}
	}
}
