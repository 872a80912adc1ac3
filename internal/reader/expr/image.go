package expr

import (
	"encoding/binary"
	"errors"
	"fmt"
	"go/types"
	"slices"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/target"
)

// Memory is a process's memory, or a copy of some of it.
type Memory interface {
	interp.Memory
	Identity() target.Identity
	// ToProcess converts a symbol's address to the process's, and ToSymbols is its inverse.
	ToProcess(addr uint64) uint64
	ToSymbols(addr uint64) uint64
}

// ErrNotCaptured is what a Memory's error wraps if its copy lacks the bytes.
var ErrNotCaptured = target.ErrNotCaptured

// A Missing error says which bytes a copy lacks some of.
type Missing struct {
	Addr, Size uint64
	err        error
}

func (m *Missing) Error() string { return m.err.Error() }
func (m *Missing) Unwrap() error { return m.err }

// A Panic says that Go would have panicked.
type Panic struct{ Reason string }

func (p *Panic) Error() string { return p.Reason }

func panics(format string, args ...any) error { return &Panic{fmt.Sprintf(format, args...)} }

// ErrNilPointer is the Panic of a nil pointer that is followed.
var ErrNilPointer error = &Panic{"nil pointer dereference"}

// Temporaries lie at even steps from an address that no process can have.
const temporaryBase, temporaryStep = 0x3ea3 << 48, 1 << 26

// MaxTemporaries bounds the bytes of all the values that one Image makes.
const MaxTemporaries = 32 << 20

var errTooLarge = fmt.Errorf("the expression needs over %d MiB for its own values: ask for a smaller part", MaxTemporaries>>20)

// maxSteps bounds all the work on one Image: its reads, and the instructions of its calls. It is about half a second's.
const maxSteps = 20_000_000

var errTooLong = errors.New("the expression takes more work than the limit allows: ask for a smaller part")

// IsTemporary reports whether an address is one that an Image has made up, or that a call has allocated.
func IsTemporary(addr uint64) bool { return addr>>48 == temporaryBase>>48 }

// An Image is a program at one moment: its memory, and the temporary values of
// expressions over it.
type Image struct {
	*Program
	// Goroutine is the address of the g that calls are made for, or zero.
	Goroutine uint64
	// OnString, if it is not nil, is told where a string's bytes are before they are read. They never change.
	OnString func(addr, size uint64)

	memory Memory
	steps  int // that are left
	depth  int // of callMethod

	// copies has what calls have done to the memory, each on top of the one before. One is nil until a call needs it.
	copies []*interp.Machine
	// makeshift, if not nil, says why there is an itab with no methods. No call may see that.
	makeshift error

	temporaries [][]byte
	spent       uint64
	holes       []hole
	unsettled   []image.Range // see Unsettle
	// ReadUnsettled is set by each read of unsettled memory. The caller clears it.
	ReadUnsettled bool
	corrections   map[uint64]uint64     // words, by address
	invented      map[uint64]types.Type // by descriptor, those that the DWARF lacks; see TypeAt and TypeAddr
	modules       []module
}

// A hole is a range of addresses that holds nothing of use.
type hole struct {
	start, end uint64
	why        error
	fitsOne    bool // a read of just these bytes is allowed
}

// NewImage reads nothing.
func NewImage(program *Program, memory Memory) *Image {
	return &Image{Program: program, memory: memory, steps: maxSteps, copies: []*interp.Machine{nil}, invented: map[uint64]types.Type{}}
}

func (im *Image) toProcess(addr uint64) uint64 { return im.memory.ToProcess(addr) }

// spend counts some work.
func (im *Image) spend(steps int) error {
	if im.steps -= steps; im.steps < 0 {
		return errTooLong
	}
	return nil
}

// descend counts the work on one part of a value.
func (im *Image) descend(depth int) error {
	if depth > maxNesting {
		return errTooDeep
	}
	return im.spend(partSteps)
}

// partSteps is the price of a read, or of looking at a type, in instructions.
const partSteps = 8

// At is the value at an address.
func (im *Image) At(typ types.Type, addr uint64) Value {
	return Value{Image: im, Type: typ, Addr: addr}
}

// Temporary gives an address to bytes that have none in the process. It keeps data.
func (im *Image) Temporary(typ types.Type, data []byte) Value {
	im.temporaries = append(im.temporaries, data)
	return im.At(typ, temporaryBase+uint64(len(im.temporaries)-1)*temporaryStep)
}

// Words makes a temporary value of some words. A smaller type has the low bytes.
func (im *Image) Words(typ types.Type, words ...uint64) Value {
	data := make([]byte, 0, wordSize*len(words))
	for _, word := range words {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return im.Temporary(typ, data)
}

// allocate returns bytes for a temporary, within the limit.
func (im *Image) allocate(size uint64) ([]byte, error) {
	if size > MaxTemporaries-im.spent {
		return nil, errTooLarge
	}
	im.spent += size
	return make([]byte, size), nil
}

func (im *Image) zero(typ types.Type) (Value, error) {
	data, err := im.allocate(im.Size(typ))
	return im.Temporary(typ, data), err
}

// Hide makes every read of a range fail with a reason.
func (im *Image) Hide(addr, size uint64, why error) {
	im.holes = append(im.holes, hole{addr, addr + size, why, false})
}

// HideUnlessOne hides a range unless it is read as one value, which is then neither more nor less than it.
func (im *Image) HideUnlessOne(addr, size uint64, why error) {
	im.holes = append(im.holes, hole{addr, addr + size, why, true})
}

// Reveal undoes the hiding of a range for one reason.
func (im *Image) Reveal(addr, size uint64, why error) {
	var left []hole
	for _, h := range im.holes {
		if !errors.Is(h.why, why) || h.end <= addr || addr+size <= h.start {
			left = append(left, h)
			continue
		}
		if h.start < addr {
			left = append(left, hole{h.start, addr, h.why, false})
		}
		if addr+size < h.end {
			left = append(left, hole{addr + size, h.end, h.why, false})
		}
	}
	im.holes = left
}

// Unsettle notes a range that can be read, but is only inferred to be as the source has it.
func (im *Image) Unsettle(addr, size uint64) {
	im.unsettled = append(im.unsettled, image.Range{Addr: addr, Size: size})
}

// Correct makes every read of a word give another value.
func (im *Image) Correct(addr, word uint64) {
	if im.corrections == nil {
		im.corrections = map[uint64]uint64{}
	}
	im.corrections[addr] = word
}

// applyCorrections edits bytes that were read from an address.
func (im *Image) applyCorrections(buf []byte, addr uint64) {
	for at, word := range im.corrections {
		for i := range uint64(wordSize) {
			if offset := at + i - addr; offset < uint64(len(buf)) {
				buf[offset] = byte(word >> (8 * i))
			}
		}
	}
}

// Hidden returns the reason why some of a range is hidden, or nil.
func (im *Image) Hidden(addr, size uint64) error {
	for _, h := range im.holes {
		if size > 0 && h.start < addr+size && addr < h.end && (!h.fitsOne || addr != h.start || addr+size != h.end) {
			return h.why
		}
	}
	return nil
}

// Read fills buf from the process or a temporary.
func (im *Image) Read(buf []byte, addr uint64) error {
	if err := im.Hidden(addr, uint64(len(buf))); err != nil {
		return err
	}
	return im.readAll(buf, addr)
}

// readAll reads holes too.
func (im *Image) readAll(buf []byte, addr uint64) error {
	const bytesPerStep = 32
	if err := im.spend(partSteps + len(buf)/bytesPerStep); err != nil {
		return err
	}
	return im.readBelow(len(im.copies), buf, addr)
}

// readBelow reads memory as it is before the calls of one level.
func (im *Image) readBelow(level int, buf []byte, addr uint64) error {
	if len(buf) == 0 {
		return nil
	}
	for _, machine := range slices.Backward(im.copies[:level]) {
		if machine != nil && machine.Holds(addr, uint64(len(buf))) {
			return machine.Read(buf, addr)
		}
	}
	defer im.applyCorrections(buf, addr)
	if !IsTemporary(addr) {
		for _, r := range im.unsettled {
			im.ReadUnsettled = im.ReadUnsettled || r.Addr < addr+uint64(len(buf)) && addr < r.Addr+r.Size
		}
		err := im.memory.Read(buf, addr)
		if errors.Is(err, ErrNotCaptured) {
			return &Missing{addr, uint64(len(buf)), err}
		}
		return err
	}
	data := im.temporary(addr)
	if len(data) < len(buf) {
		return fmt.Errorf("there is no memory at %#x", addr)
	}
	copy(buf, data)
	return nil
}

// temporary returns the bytes from an address to the end of its temporary.
func (im *Image) temporary(addr uint64) []byte {
	i, offset := (addr-temporaryBase)/temporaryStep, addr%temporaryStep
	if i >= uint64(len(im.temporaries)) || offset > uint64(len(im.temporaries[i])) {
		return nil
	}
	return im.temporaries[i][offset:]
}

// store copies a value into a temporary, with its holes.
func (im *Image) store(addr uint64, v Value) error {
	size := v.Size()
	for _, h := range im.holes {
		if start, end := max(h.start, v.Addr), min(h.end, v.Addr+size); start < end {
			fitsOne := h.fitsOne && start == h.start && end == h.end
			im.holes = append(im.holes, hole{addr + start - v.Addr, addr + end - v.Addr, h.why, fitsOne})
			if end-start == size && !fitsOne {
				return nil
			}
		}
	}
	return im.readAll(im.temporary(addr)[:size], v.Addr)
}

// Word reads eight bytes.
func (im *Image) Word(addr uint64) (uint64, error) { return im.number(addr, wordSize) }

func (im *Image) number(addr, size uint64) (uint64, error) {
	var buf [wordSize]byte
	err := im.Read(buf[:size], addr)
	return binary.LittleEndian.Uint64(buf[:]), err
}

// member reads a word of one of the runtime's structs.
func (im *Image) member(addr uint64, typeName, field string) (uint64, error) {
	offset, err := im.offset(typeName, field)
	if err != nil {
		return 0, err
	}
	return im.Word(addr + offset)
}

// Global finds a variable by the linker's name for it.
func (im *Image) Global(name string) (Value, error) {
	typ, addr := im.build.Global(name)
	if typ == nil {
		return Value{}, fmt.Errorf("the build has no variable %s", name)
	}
	return im.At(im.TypeOf(typ), im.toProcess(addr)), nil
}
