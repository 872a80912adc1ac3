package target

import (
	"debug/elf"
	"encoding/binary"
	"io"
	"math"
)

// ExpandedSize returns the most bytes that reading all of a binary's sections and their names can take. Sections may be
// compressed and may overlap, so a small file can claim any number. Package elf would expand some of them to tell.
func ExpandedSize(file io.ReaderAt) (total uint64, _ error) {
	read := func(offset uint64, order binary.ByteOrder, into any) error {
		return binary.Read(io.NewSectionReader(file, int64(min(offset, math.MaxInt64/2)), math.MaxInt64/2), order, into)
	}
	var header elf.Header64
	if err := read(0, binary.LittleEndian, &header); err != nil || header.Shnum == 0 || header.Shstrndx >= header.Shnum ||
		elf.Class(header.Ident[elf.EI_CLASS]) != elf.ELFCLASS64 || elf.Data(header.Ident[elf.EI_DATA]) != elf.ELFDATA2LSB {
		return 0, ErrNotGo
	}
	for i := range header.Shnum {
		var section elf.Section64
		if err := read(header.Shoff+uint64(i)*uint64(header.Shentsize), binary.LittleEndian, &section); err != nil {
			return 0, ErrNotGo
		}
		if elf.SectionType(section.Type) == elf.SHT_NOBITS {
			continue
		}
		size := section.Size
		var compressed elf.Chdr64
		var older struct { // as .zdebug sections are compressed
			Magic [4]byte
			Size  uint64
		}
		if elf.SectionFlag(section.Flags)&elf.SHF_COMPRESSED != 0 && read(section.Off, binary.LittleEndian, &compressed) == nil {
			size = max(size, compressed.Size)
		} else if read(section.Off, binary.BigEndian, &older) == nil && string(older.Magic[:]) == "ZLIB" {
			size = max(size, older.Size)
		}
		size = min(size, 1<<40) // so that no sum wraps
		if i == header.Shstrndx {
			size *= uint64(header.Shnum)
		}
		total += size
	}
	return total, nil
}
