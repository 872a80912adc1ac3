package goruntime

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"reflect"
)

// GAllocator is the symbol of the function that makes a g, and so refers to its type's descriptor.
const GAllocator = "runtime.malg"

const maxGSize = 4 << 10

// ReadG describes a goroutine with no debug information. It takes a process's memory, the
// bounds of GAllocator in it, and the address of the symbol runtime.types.
func ReadG(mem io.ReaderAt, start, end, types uint64) (G, error) {
	const loadAddress, instructionSize, maxCode = "\x48\x8d\x05", 7, 4 << 10 // LEAQ n(IP), AX
	code := make([]byte, min(end-start, maxCode))
	if _, err := mem.ReadAt(code, int64(start)); err != nil {
		return G{}, err
	}
	for at := 0; at+instructionSize <= len(code); at++ {
		if !bytes.HasPrefix(code[at:], []byte(loadAddress)) {
			continue
		}
		distance := int32(binary.LittleEndian.Uint32(code[at+len(loadAddress):]))
		if typ := (descriptor{mem, types, start + uint64(at+instructionSize+int(distance))}); typ.Name() == "runtime.g" {
			var r lookup
			g := r.goroutine(typ)
			if last := max(g.StackLo, g.StackHi, g.M, g.Status, g.ID, g.PC, g.SP, g.SyscallPC, g.SyscallSP); g.Size > maxGSize || last >= g.Size || last+wordSize > g.Size {
				r.fail("the type of a goroutine is damaged")
			}
			return g, r.err
		}
	}
	return G{}, errors.New(GAllocator + " does not refer to the type of a goroutine")
}

// A descriptor is a Type as the runtime itself has it. What cannot be read is zero.
type descriptor struct {
	mem         io.ReaderAt
	types, addr uint64
}

func (d descriptor) number(addr uint64, size int) uint64 {
	var word [wordSize]byte
	if _, err := d.mem.ReadAt(word[:size], int64(addr)); err != nil {
		return 0
	}
	return binary.LittleEndian.Uint64(word[:])
}

// text reads a name: a byte of flags, a length, and the text. All that matter here have a length of one byte.
func (d descriptor) text(addr uint64) string {
	text := make([]byte, d.number(addr+1, 1))
	if _, err := d.mem.ReadAt(text, int64(addr+2)); err != nil {
		return ""
	}
	return string(text)
}

func (d descriptor) Name() string {
	name := d.text(d.types + d.number(d.addr+TypeName, 4))
	if name != "" && d.number(d.addr+TypeFlags, 1)&ExtraStarFlag != 0 {
		return name[1:]
	}
	return name
}

func (d descriptor) Size() uint64 { return d.number(d.addr, wordSize) }

func (d descriptor) Field(name string) (uint64, Type) {
	const maxFields = 256
	if reflect.Kind(d.number(d.addr+TypeKind, 1)&KindMask) != reflect.Struct {
		return 0, nil
	}
	fields := make([]byte, min(d.number(d.addr+StructFieldCount, wordSize), maxFields)*FieldSize)
	if _, err := d.mem.ReadAt(fields, int64(d.number(d.addr+StructFields, wordSize))); err != nil {
		return 0, nil
	}
	for ; len(fields) > 0; fields = fields[FieldSize:] {
		if word := binary.LittleEndian.Uint64; d.text(word(fields)) == name {
			return word(fields[FieldOffset:]), descriptor{d.mem, d.types, word(fields[FieldType:])}
		}
	}
	return 0, nil
}
