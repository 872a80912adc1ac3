package target

import (
	"encoding/binary"
	"errors"
	"slices"

	"lull.example/lull/internal/inject/trap"
)

// A Change is an assignment that a reader has worked out for a frozen process.
type Change struct {
	// Kept is new data, such as a string's bytes. It stays in the process for good, outside Go's heap.
	Kept Bytes `json:"kept,omitzero"`
	// Writes are made in order.
	Writes []Write `json:"writes,omitempty"`
	// Registers are those of Hit's thread.
	Registers []RegisterWrite `json:"registers,omitempty"`
	Hit       trap.Hit        `json:"hit,omitzero"`
}

// Bytes may have words that point into a Change's new data.
type Bytes struct {
	Data []byte `json:"data,omitempty"`
	// Links says where they are. Each holds an offset in the new data.
	Links []uint64 `json:"links,omitempty"`
}

// A Write replaces memory, which must still be as it Was.
type Write struct {
	Addr uint64 `json:"addr"`
	Was  []byte `json:"was"`
	Bytes
}

// A RegisterWrite replaces some bytes of a register, which has its DWARF number.
type RegisterWrite struct {
	Number uint64 `json:"number"`
	Offset uint64 `json:"offset,omitempty"`
	Bytes
}

const wordSize = 8

// Part returns some of the bytes. It must not split a link.
func (b Bytes) Part(start, end uint64) Bytes {
	part := Bytes{Data: b.Data[start:end]}
	for _, link := range b.Links {
		if start <= link && link < end {
			part.Links = append(part.Links, link-start)
		}
	}
	return part
}

func (b Bytes) isValid() bool {
	return !slices.ContainsFunc(b.Links, func(link uint64) bool { return link > uint64(len(b.Data)) || uint64(len(b.Data))-link < wordSize })
}

// Linked returns the bytes as they are once the new data is at an address.
func (b Bytes) Linked(base uint64) []byte {
	data := slices.Clone(b.Data)
	for _, link := range b.Links {
		binary.LittleEndian.PutUint64(data[link:], base+binary.LittleEndian.Uint64(data[link:]))
	}
	return data
}

// SetRegisters makes the writes to registers, once the new data is at an address.
func (c Change) SetRegisters(regs *trap.Registers, base uint64) error {
	for _, w := range c.Registers {
		if !setRegister(regs, w.Number, w.Offset, w.Linked(base)) {
			return errBadChange
		}
	}
	return nil
}

func setRegister(regs *trap.Registers, number, offset uint64, data []byte) bool {
	const firstFloat, floats, floatsAt, floatSize = 17, 16, 160, 16
	switch end := offset + uint64(len(data)); {
	case number < uint64(len(regs.General)) && offset < wordSize && end <= wordSize:
		word := binary.LittleEndian.AppendUint64(nil, regs.General[number])
		copy(word[offset:], data)
		regs.General[number] = binary.LittleEndian.Uint64(word)
	case number-firstFloat < floats && offset < floatSize && end <= floatSize:
		copy(regs.Float[floatsAt+(number-firstFloat)*floatSize+offset:], data)
	default:
		return false
	}
	return true
}

// ErrNotPaused is why a running process cannot be changed.
var ErrNotPaused = errors.New("a variable can be set only while the fleet is paused")

var errBadChange = errors.New("the change is malformed")
