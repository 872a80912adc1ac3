// Package debuginfo gets a binary's DWARF ready for Delve at a fraction of what
// Delve's own loader costs. That inflates each section twice, and decodes every
// variable, field and inlined call in the program only to step over most of them.
// Here each section is read once, and Delve indexes an [Outline].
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
	"strings"
	"sync"

	"github.com/klauspost/compress/flate"
)

// Sections holds a binary's DWARF sections, by their names without ".debug_".
type Sections map[string][]byte

// nameOf returns a section's key in Sections, if it is one that Delve reads.
func nameOf(section *elf.Section) (string, bool) {
	name := strings.TrimPrefix(strings.TrimPrefix(section.Name, ".debug_"), ".zdebug_")
	switch name {
	case "abbrev", "addr", "frame", "info", "line", "line_str", "loc", "loclists", "ranges", "rnglists", "str", "str_offsets":
		return name, name != section.Name
	}
	return "", false
}

// Size returns the bytes in all the sections.
func (s Sections) Size() (total int64) {
	for _, section := range s {
		total += int64(len(section))
	}
	return total
}

// Read reads the sections of a 64-bit file, side by side.
func Read(file io.ReaderAt, headers *elf.File) (Sections, error) {
	data, errs := make([][]byte, len(headers.Sections)), make([]error, len(headers.Sections))
	var reading sync.WaitGroup
	for i, section := range headers.Sections {
		if _, ok := nameOf(section); ok {
			reading.Go(func() { data[i], errs[i] = readSection(file, section) })
		}
	}
	reading.Wait()
	sections := Sections{}
	for i, section := range headers.Sections {
		if errs[i] != nil {
			return nil, fmt.Errorf("%s: %w", section.Name, errs[i])
		}
		if name, ok := nameOf(section); ok {
			sections[name] = data[i]
		}
	}
	return sections, nil
}

// readSection does the two usual cases more quickly than debug/elf, which grows its
// buffer as it goes and has a slower inflater.
func readSection(file io.ReaderAt, section *elf.Section) ([]byte, error) {
	if strings.HasPrefix(section.Name, ".zdebug_") || section.FileSize == 0 {
		return section.Data()
	}
	// A damaged header must not make the agent ask for more memory than there is.
	if _, err := file.ReadAt(make([]byte, 1), int64(section.Offset+section.FileSize-1)); err != nil {
		return nil, err
	}
	stored := make([]byte, section.FileSize)
	if _, err := file.ReadAt(stored, int64(section.Offset)); err != nil || section.Flags&elf.SHF_COMPRESSED == 0 {
		return stored, err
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
