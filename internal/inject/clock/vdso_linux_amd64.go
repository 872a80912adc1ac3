package clock

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"unsafe"
)

const largestVDSO = 1 << 20

// A vdso is a copy of the kernel's vDSO. Its code finds the kernel's data by
// relative address, so only the copy's symbol table is of use.
type vdso struct {
	bytes        []byte
	functions    []vdsoFunction
	clockGettime uint64 // the original's address
}

type vdsoFunction struct {
	name    string // without the __vdso_ prefix
	address uint64 // in the original
	value   int    // where the symbol's value is in bytes
}

func readVDSO(memory io.ReaderAt, base uint64) (*vdso, error) {
	image := io.NewSectionReader(memory, int64(base), largestVDSO)
	var header elf.Header64
	if err := binary.Read(image, binary.LittleEndian, &header); err != nil {
		return nil, fmt.Errorf("read the vDSO: %w", err)
	}
	size := min(header.Shoff+uint64(header.Shnum)*uint64(header.Shentsize), largestVDSO) // section headers come last
	v := &vdso{bytes: make([]byte, (size+63)&^63)}
	if _, err := image.ReadAt(v.bytes[:size], 0); err != nil {
		return nil, fmt.Errorf("read the vDSO: %w", err)
	}
	clear(v.bytes[min(header.Shoff, size):min(header.Shoff+uint64(header.Shentsize), size)]) // the null section, which package tracee borrows
	if err := v.findFunctions(base); err != nil {
		return nil, fmt.Errorf("parse the vDSO: %w", err)
	}
	return v, nil
}

func (v *vdso) findFunctions(base uint64) error {
	file, err := elf.NewFile(bytes.NewReader(v.bytes))
	if err != nil {
		return err
	}
	symbols, err := file.DynamicSymbols()
	if err != nil {
		return err
	}
	table := file.SectionByType(elf.SHT_DYNSYM)
	if table.Addr != table.Offset {
		return errors.New("it is not linked at address 0")
	}
	for i, symbol := range symbols {
		if elf.ST_TYPE(symbol.Info) != elf.STT_FUNC {
			continue
		}
		f := vdsoFunction{
			name:    strings.TrimPrefix(symbol.Name, "__vdso_"),
			address: base + symbol.Value,
			// DynamicSymbols leaves out the table's first entry.
			value: int(table.Offset) + (i+1)*elf.Sym64Size + int(unsafe.Offsetof(elf.Sym64{}.Value)),
		}
		if f.name == "clock_gettime" {
			v.clockGettime = f.address
		}
		v.functions = append(v.functions, f)
	}
	if v.clockGettime == 0 {
		return errors.New("it has no clock_gettime")
	}
	return nil
}

// relink prepares the copy for the address base. Each function leads to its
// replacement, or else back to the original. Loaders add base to a symbol's
// value modulo 2^64, so a value can reach any address.
func (v *vdso) relink(base uint64, replacements map[string]uint64) {
	for _, f := range v.functions {
		address, ok := replacements[f.name]
		if !ok {
			address = f.address
		}
		binary.LittleEndian.PutUint64(v.bytes[f.value:], address-base)
	}
}
