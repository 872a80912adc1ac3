package memory

import (
	"cmp"
	"debug/elf"
	"encoding/binary"
	"slices"

	"lull.example/lull/internal/reader/stack"
)

// Types, string literals and the like are read from the binary, so a copy of a process need not hold them.

// A constant segment never changes once the program runs.
type constantSegment struct {
	stack.Span
	data []byte // its part of the file, which may be shorter
}

// A fixup is a word that the loader writes.
type fixup struct {
	addr, value uint64
	foreign     bool // only the process has its value
}

// readFixups returns the words of constant data that the loader writes, in order.
func (e *File) readFixups(headers *elf.File) (fixups []fixup) {
	const entrySize = 3 * wordSize
	for _, section := range headers.Sections {
		for at := uint64(0); section.Type == elf.SHT_DYNAMIC && at < section.Size; at += wordSize {
			fixups = append(fixups, fixup{addr: section.Addr + e.Bias + at, foreign: true})
		}
		if section.Type != elf.SHT_RELA || section.Flags&elf.SHF_ALLOC == 0 { //nolint:misspell // it is ELF's name
			continue
		}
		data, _ := section.Data()
		for ; len(data) >= entrySize; data = data[entrySize:] {
			addr, kind := binary.LittleEndian.Uint64(data)+e.Bias, elf.R_X86_64(binary.LittleEndian.Uint32(data[wordSize:]))
			if e.IsConstant(addr) {
				fixups = append(fixups, fixup{addr, binary.LittleEndian.Uint64(data[2*wordSize:]) + e.Bias, kind != elf.R_X86_64_RELATIVE})
			}
		}
	}
	slices.SortFunc(fixups, func(a, b fixup) int { return cmp.Compare(a.addr, b.addr) })
	return fixups
}

// IsConstant reports whether an address is of something that never changes once the program runs.
func (e *File) IsConstant(addr uint64) bool {
	return slices.ContainsFunc(e.At(addr).constant, func(s constantSegment) bool { return s.Contains(addr) })
}

// ReadConstant reads bytes as the symbols would have them. It reports false if the file does not have them all.
func (e *File) ReadConstant(buf []byte, addr uint64) bool {
	return e.readConstant(buf, addr, Relocation{})
}

// readConstant reads bytes as a process has them, given its relocation.
// It reports false if the binary does not have them all.
func (e *File) readConstant(buf []byte, addr uint64, process Relocation) bool {
	if e = e.At(addr); !e.Image.Contains(addr) {
		return false
	}
	i := slices.IndexFunc(e.constant, func(s constantSegment) bool { return s.Contains(addr) })
	if i < 0 || addr-e.constant[i].Start+uint64(len(buf)) > uint64(len(e.constant[i].data)) {
		return false
	}
	copy(buf, e.constant[i].data[addr-e.constant[i].Start:])
	fixups := e.fixups()
	first, _ := slices.BinarySearchFunc(fixups, addr-wordSize+1, func(f fixup, addr uint64) int { return cmp.Compare(f.addr, addr) })
	for _, f := range fixups[first:] {
		if f.addr >= addr+uint64(len(buf)) {
			break
		}
		if f.foreign {
			return false
		}
		var word [wordSize]byte
		binary.LittleEndian.PutUint64(word[:], process.ToProcess(f.value))
		start := max(f.addr, addr)
		copy(buf[start-addr:], word[start-f.addr:])
	}
	return true
}
