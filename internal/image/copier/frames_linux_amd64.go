package copier

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// Offsets in the runtime's pcHeader and _func, and the numbers of the tables that follow a _func.
const (
	headerCount, headerNames, headerValues, headerFunctions = 8, 32, 56, 64

	funcName, funcArgs, funcFrameSizes, funcTables, funcDataCount, funcSize = 4, 8, 16, 28, 43, 44

	stackMapIndexes      = 1
	argsMaps, localsMaps = 0, 1
)

// A function is an entry of the runtime's function table.
type function struct {
	*copying
	record     uint64
	entry, end uint64
}

func (c *copying) functionAt(pc uint64) (f function, found bool) {
	header, text := c.functions+c.bias, c.text+c.bias
	table := header + c.tables.word(header+headerFunctions)
	count := int(c.tables.u32(header + headerCount))
	entry := func(i int) uint64 { return text + c.tables.u32(table+8*uint64(i)) }
	i := sort.Search(count+1, func(i int) bool { return entry(i) > pc }) - 1
	if i < 0 || i == count {
		return f, false
	}
	return function{c, table + c.tables.u32(table+8*uint64(i)+4), entry(i), entry(i + 1)}, true
}

func (f function) section(offset uint64) uint64 {
	header := f.functions + f.bias
	return header + f.tables.word(header+offset)
}

func (f function) name() string {
	const longEnough = 200
	name, _, _ := bytes.Cut(f.tables.view(f.section(headerNames)+f.tables.u32(f.record+funcName), longEnough), []byte{0})
	return string(name)
}

// values is a table that gives a number for each address of a function.
type values []struct {
	end   uint64
	value int64
}

func (v values) at(pc uint64) int64 {
	if i := sort.Search(len(v), func(i int) bool { return v[i].end > pc }); i < len(v) {
		return v[i].value
	}
	return -1
}

// valuesAt decodes the table whose offset is at a place in the function's record.
func (f function) valuesAt(field uint64) (table values) {
	offset := f.tables.u32(f.record + field)
	addr, pc, value := f.section(headerValues)+offset, f.entry, int64(-1)
	for offset != 0 && pc < f.end {
		data := f.tables.view(addr, 2*binary.MaxVarintLen32)
		change, n := binary.Varint(data)
		if n <= 0 || change == 0 && len(table) > 0 {
			break
		}
		length, m := binary.Uvarint(data[n:])
		if m <= 0 {
			break
		}
		addr, pc, value = addr+uint64(n+m), pc+length, value+change
		table = append(table, values{{pc, value}}...)
	}
	return table
}

func (f function) mapIndexes() values {
	if f.tables.u32(f.record+funcTables) <= stackMapIndexes {
		return nil
	}
	return f.valuesAt(funcSize + 4*stackMapIndexes)
}

// data returns the address of one of the function's tables, or 0.
func (f function) data(number uint64) uint64 {
	offset := f.tables.u32(f.record + funcSize + 4*(f.tables.u32(f.record+funcTables)+number))
	if number >= f.tables.number(f.record+funcDataCount, 1) || offset == 1<<32-1 {
		return 0
	}
	return f.funcData + f.bias + offset
}

// A slot is a word of a frame, counted from the first of its arguments. So the
// return address is -1, the saved frame pointer -2, and the locals lie below that.
type slot = int

const localsEnd slot = -2

// liveSlots returns the words that hold pointers which the function will use again, by one of its stack maps.
func (f function) liveSlots(index int64) (live []slot) {
	index = max(index, 0)
	for _, number := range []uint64{argsMaps, localsMaps} {
		maps := f.data(number)
		if maps == 0 || uint64(index) >= f.tables.u32(maps) {
			continue
		}
		count, first := f.tables.u32(maps+4), 0
		if number == localsMaps {
			first = localsEnd - int(count)
		}
		size := (count + 7) / 8
		for i, bits := range f.tables.view(maps+8+uint64(index)*size, size) {
			for bit := range 8 {
				if bits>>bit&1 != 0 {
					live = append(live, first+8*i+bit)
				}
			}
		}
	}
	return live
}

// A frameShape describes a function's frame at one address.
type frameShape struct {
	entry    uint64 // of its function, in the file
	words    int    // below the return address
	args     int
	live     []slot // at the last call
	own      bool
	last     bool // it has no caller
	injected bool // a signal made its caller call it, from any instruction
}

// frameAt returns the frame that a return address leads to, or that is about to run an instruction.
// It returns nil outside Go's code.
func (c *copying) frameAt(pc uint64, atCall bool) *frameShape {
	if atCall {
		pc--
	}
	key := pc - c.bias
	if known, ok := c.learnt.frames.Load(key); ok {
		return known.(*frameShape)
	}
	f, found := c.functionAt(pc)
	if !found {
		return nil
	}
	sizes, name := f.valuesAt(funcFrameSizes), f.name()
	if sizes.at(pc) < 0 {
		return nil
	}
	frame := &frameShape{
		entry: f.entry - c.bias, words: int(sizes.at(pc) / wordSize), args: max(0, int(int32(c.tables.u32(f.record+funcArgs)))/wordSize),
		live: f.liveSlots(f.mapIndexes().at(pc)), own: c.owns(name), last: name == "runtime.goexit",
		injected: name == "runtime.sigpanic" || name == "runtime.asyncPreempt",
	}
	if !c.tables.failed {
		c.learnt.frames.Store(key, frame)
	}
	return frame
}
