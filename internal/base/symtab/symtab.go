// Package symtab scans an ELF symbol table in place. debug/elf makes a string of
// every name, which takes ten times as long, and a launch waits for it.
package symtab

import (
	"debug/elf"
	"encoding/binary"
	"iter"
)

// A Table is the bytes of a 64-bit little-endian symbol table, and of its names.
type Table struct{ Symbols, Names []byte }

// Sections returns a file's symbol table and its names, or elf.ErrNoSymbols.
func Sections(file *elf.File) (symbols, names *elf.Section, err error) {
	symbols = file.SectionByType(elf.SHT_SYMTAB)
	if symbols == nil || int(symbols.Link) >= len(file.Sections) {
		return nil, nil, elf.ErrNoSymbols
	}
	return symbols, file.Sections[symbols.Link], nil
}

// All yields each symbol's name offset, info, value and size.
func (t Table) All() iter.Seq[elf.Sym64] {
	return func(yield func(elf.Sym64) bool) {
		le := binary.LittleEndian
		for s := t.Symbols; len(s) >= elf.Sym64Size; s = s[elf.Sym64Size:] {
			if !yield(elf.Sym64{Name: le.Uint32(s), Info: s[4], Value: le.Uint64(s[8:]), Size: le.Uint64(s[16:])}) {
				return
			}
		}
	}
}

// IsNamed reports whether a symbol has a name.
func (t Table) IsNamed(symbol elf.Sym64, name string) bool {
	start, end := int(symbol.Name), int(symbol.Name)+len(name)
	return end < len(t.Names) && t.Names[end] == 0 && string(t.Names[start:end]) == name
}
