// Package debuginfo decodes a binary's DWARF at a fraction of what package dwarf costs, which
// allocates for every variable and field only for an index to step over most of them.
package debuginfo

import (
	"bytes"
	"debug/dwarf"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/adler32"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/flate"
)

// Sections holds a binary's DWARF sections, by their names without ".debug_".
type Sections map[string][]byte

// nameOf returns a section's key in Sections, if it is DWARF.
func nameOf(section *elf.Section) (string, bool) {
	name := strings.TrimPrefix(strings.TrimPrefix(section.Name, ".debug_"), ".zdebug_")
	return name, name != section.Name
}

// Size returns the bytes in all of a file's DWARF, uncompressed.
func Size(headers *elf.File) (total int64) {
	for _, section := range headers.Sections {
		if _, ok := nameOf(section); ok {
			total += int64(section.Size)
		}
	}
	return total
}

// Inflate reads some sections of a 64-bit file, side by side. They share no memory with it.
func Inflate(file []byte, headers *elf.File, names ...string) (Sections, error) {
	data, errs := make([][]byte, len(headers.Sections)), make([]error, len(headers.Sections))
	var reading sync.WaitGroup
	for i, section := range headers.Sections {
		if name, ok := nameOf(section); ok && slices.Contains(names, name) {
			reading.Go(func() { data[i], errs[i] = readSection(file, section) })
		}
	}
	reading.Wait()
	sections := Sections{}
	for i, section := range headers.Sections {
		if errs[i] != nil {
			return nil, fmt.Errorf("%s: %w", section.Name, errs[i])
		}
		if name, _ := nameOf(section); data[i] != nil {
			sections[name] = data[i]
		}
	}
	return sections, nil
}

// readSection does the two usual cases more quickly than debug/elf, which grows its
// buffer as it goes and has a slower inflater.
func readSection(file []byte, section *elf.Section) ([]byte, error) {
	if strings.HasPrefix(section.Name, ".zdebug_") || section.FileSize == 0 {
		return section.Data()
	}
	if section.Offset > uint64(len(file)) || section.FileSize > uint64(len(file))-section.Offset {
		return nil, io.ErrUnexpectedEOF
	}
	stored := file[section.Offset:][:section.FileSize]
	if section.Flags&elf.SHF_COMPRESSED == 0 {
		return bytes.Clone(stored), nil
	}
	const headers = 24 + 2 // ELF's and zlib's
	const maxRatio = 1032  // of deflate
	if len(stored) < headers || elf.CompressionType(binary.LittleEndian.Uint32(stored)) != elf.COMPRESS_ZLIB {
		return section.Data()
	}
	if section.Size/maxRatio > section.FileSize {
		return nil, errors.New("its size is impossible")
	}
	data := make([]byte, section.Size)
	if _, err := io.ReadFull(flate.NewReader(bytes.NewReader(stored[headers:])), data); err != nil {
		return nil, err
	}
	// Most damage still inflates, to other bytes. zlib's stream ends with their sum.
	if adler32.Checksum(data) != binary.BigEndian.Uint32(stored[len(stored)-adler32.Size:]) {
		return nil, errors.New("its checksum is wrong")
	}
	return data, nil
}

// Data returns a reader of the sections, which shares their memory.
func (s Sections) Data() (*dwarf.Data, error) {
	data, err := dwarf.New(s["abbrev"], nil, nil, s["info"], s["line"], nil, s["ranges"], s["str"])
	if err != nil {
		return nil, err
	}
	for name, section := range s {
		if err := data.AddSection(".debug_"+name, section); err != nil {
			return nil, err
		}
	}
	return data, nil
}
