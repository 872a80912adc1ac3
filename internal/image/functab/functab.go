// Package functab reads the Go runtime's table of functions: the size of each
// frame, and the collector's maps of it. It needs no debug information.
package functab

import (
	"bytes"
	"encoding/binary"
	"iter"
	"sort"

	"lull.example/lull/internal/base/goruntime"
)

// The numbers of the tables that follow a function's record.
const (
	stackMapIndexes                    = 1
	argsMaps, localsMaps, stackObjects = 0, 1, 2
)

const wordSize = 8

// A Table is that of one module, at the addresses of one process.
type Table struct {
	// View returns some memory. Its owner notes any failure, after which no answer counts.
	View                   func(addr, size uint64) []byte
	Header, Text, FuncData uint64
}

func (t *Table) number(addr, size uint64) uint64 {
	var word [wordSize]byte
	copy(word[:], t.View(addr, size))
	return binary.LittleEndian.Uint64(word[:])
}

func (t *Table) u32(addr uint64) uint64 { return t.number(addr, 4) }
func (t *Table) i32(addr uint64) int    { return int(int32(t.u32(addr))) }

func (t *Table) section(offset uint64) uint64 { return t.Header + t.number(t.Header+offset, wordSize) }

// A Function is an entry of a Table.
type Function struct {
	table      *Table
	record     uint64
	Entry, End uint64
}

// Find returns the function that an address is in.
func (t *Table) Find(pc uint64) (f Function, found bool) {
	index, count := t.section(goruntime.HeaderFunctions), int(t.u32(t.Header+goruntime.HeaderCount))
	entry := func(i int) uint64 { return t.Text + t.u32(index+8*uint64(i)) }
	i := sort.Search(count+1, func(i int) bool { return entry(i) > pc }) - 1
	if i < 0 || i == count {
		return f, false
	}
	return Function{t, index + t.u32(index+8*uint64(i)+4), entry(i), entry(i + 1)}, true
}

// Name returns the start of its name.
func (f Function) Name() string {
	const longEnough = 200
	name, _, _ := bytes.Cut(f.table.View(f.table.section(goruntime.HeaderNames)+f.table.u32(f.record+goruntime.FuncName), longEnough), []byte{0})
	return string(name)
}

// ArgumentBytes is the size of its arguments and results.
func (f Function) ArgumentBytes() int { return max(0, f.table.i32(f.record+goruntime.FuncArgs)) }

// FrameBytes is how far below the return address the stack pointer is, or -1.
func (f Function) FrameBytes(pc uint64) int64 { return f.valueAt(goruntime.FuncFrameSizes, pc) }

// valueAt looks an address up in the table whose offset is at a place in the function's record.
func (f Function) valueAt(field, pc uint64) int64 {
	for end, value := range f.values(field) {
		if pc < end {
			return value
		}
	}
	return -1
}

// values yields each value of such a table, after the address at which it ends.
func (f Function) values(field uint64) iter.Seq2[uint64, int64] {
	return func(yield func(uint64, int64) bool) {
		offset := f.table.u32(f.record + field)
		addr, end, value := f.table.section(goruntime.HeaderValues)+offset, f.Entry, int64(-1)
		for offset != 0 && end < f.End {
			data := f.table.View(addr, 2*binary.MaxVarintLen32)
			change, n := binary.Varint(data)
			if n <= 0 || change == 0 && end > f.Entry {
				return
			}
			length, m := binary.Uvarint(data[n:])
			if m <= 0 || length == 0 && change == 0 {
				return
			}
			addr, end, value = addr+uint64(n+m), end+length, value+change
			if !yield(end, value) {
				return
			}
		}
	}
}

// data returns the address of one of the function's tables, or 0.
func (f Function) data(number uint64) uint64 {
	offset := f.table.u32(f.record + goruntime.FuncSize + 4*(f.table.u32(f.record+goruntime.FuncTables)+number))
	if number >= f.table.number(f.record+goruntime.FuncDataCount, 1) || offset == 1<<32-1 {
		return 0
	}
	return f.table.FuncData + offset
}

// A Slot is a word of a frame, counted from the first of its arguments. So the
// return address is -1, the saved frame pointer -2, and the locals lie below that.
type Slot = int

const localsEnd Slot = -2

// maxSlots is more than the compiler puts in a frame's map, since it moves a large variable to the heap.
const maxSlots = 1 << 21

// LiveSlots returns the words that hold pointers which the function will use again, after the call at an address.
func (f Function) LiveSlots(pc uint64) (live []Slot) {
	var index uint64
	if f.table.u32(f.record+goruntime.FuncTables) > stackMapIndexes {
		index = uint64(max(f.valueAt(goruntime.FuncSize+4*stackMapIndexes, pc), 0))
	}
	for _, number := range []uint64{argsMaps, localsMaps} {
		maps := f.data(number)
		if maps == 0 || index >= f.table.u32(maps) {
			continue
		}
		count, first := f.table.u32(maps+4), 0
		if number == localsMaps {
			first = localsEnd - int(count)
		}
		if count > maxSlots {
			continue
		}
		size := (count + 7) / 8
		for i, bits := range f.table.View(maps+8+index*size, size) {
			for bit := range 8 {
				if bits>>bit&1 != 0 {
					live = append(live, first+8*i+bit)
				}
			}
		}
	}
	return live
}

// An Object is a variable whose address is taken. It is in use while something points into it.
type Object struct {
	First Slot
	// Its pointers are all in its first PointerWords.
	Words, PointerWords int
}

// Objects returns those that have pointers.
func (f Function) Objects() (objects []Object) {
	const recordSize = 16
	list := f.data(stackObjects)
	for i := uint64(0); list != 0 && i < min(f.table.u32(list), maxSlots); i++ {
		at := list + wordSize + i*recordSize
		object := Object{f.table.i32(at) / wordSize, f.table.i32(at+4) / wordSize, f.table.i32(at+8) / wordSize}
		if object.First < 0 {
			object.First += localsEnd
		}
		objects = append(objects, object)
	}
	return objects
}
