package clock

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A vdso is what is known of the kernel's vDSO. Its code stays as it is, for the stub to call.
type vdso struct {
	size    uint64
	symbols []byte // the table
	tableAt uint64
	offsets map[string]uint64 // of functions, by name without the __vdso_ prefix
	values  map[string][]int  // where in symbols those offsets are
}

// kernelVDSO reads this process's, since all start with the same, and nothing has changed ours.
var kernelVDSO = sync.OnceValues(func() (*vdso, error) {
	auxv, err := unix.Auxv()
	at := slices.IndexFunc(auxv, func(pair [2]uintptr) bool { return pair[0] == atSysinfoEhdr })
	if at < 0 {
		return nil, errors.Join(errors.New("the kernel gives processes no vDSO; boot it without vdso=0"), err)
	}
	header := *(**elf.Header64)(unsafe.Pointer(&auxv[at][1]))
	size := header.Shoff + uint64(header.Shnum)*uint64(header.Shentsize) // section headers come last
	v, err := parseVDSO(unsafe.Slice(&header.Ident[0], size))
	if err != nil {
		return nil, fmt.Errorf("parse the vDSO: %w", err)
	}
	return v, nil
})

func parseVDSO(image []byte) (*vdso, error) {
	file, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return nil, err
	}
	symbols, err := file.DynamicSymbols()
	if err != nil {
		return nil, err
	}
	table := file.SectionByType(elf.SHT_DYNSYM)
	if table.Addr != table.Offset {
		return nil, errors.New("it is not linked at address 0")
	}
	v := &vdso{size: uint64(len(image)), tableAt: table.Offset, offsets: map[string]uint64{}, values: map[string][]int{}}
	for i, symbol := range symbols {
		name := strings.TrimPrefix(symbol.Name, "__vdso_")
		v.offsets[name] = symbol.Value
		// DynamicSymbols leaves out the table's first entry.
		v.values[name] = append(v.values[name], (i+1)*elf.Sym64Size+int(unsafe.Offsetof(elf.Sym64{}.Value)))
	}
	if v.offsets["clock_gettime"] == 0 || v.offsets["gettimeofday"] == 0 {
		return nil, errors.New("it lacks clock_gettime or gettimeofday")
	}
	v.symbols, err = table.Data()
	return v, err
}

// relink makes symbols of the vDSO at base lead to their replacements. Some programs
// refuse a symbol that lies outside the vDSO, so each goes by a jump in the rest of the
// last page, while there is room. Others add base to a value modulo 2^64, and reach any address.
func (v *vdso) relink(memory io.WriterAt, base uint64, replacements map[string]uint64) error {
	const jumpThroughNext, jumpSize = "\xff\x25\x00\x00\x00\x00", 14 // JMP *0(IP)
	symbols, room := slices.Clone(v.symbols), -v.size%4096
	var jumps []byte
	for name, address := range replacements {
		value := address - base
		if uint64(len(jumps))+jumpSize <= room {
			value = v.size + uint64(len(jumps))
			jumps = binary.LittleEndian.AppendUint64(append(jumps, jumpThroughNext...), address)
		}
		for _, at := range v.values[name] {
			binary.LittleEndian.PutUint64(symbols[at:], value)
		}
	}
	if _, err := memory.WriteAt(jumps, int64(base+v.size)); err != nil {
		return err
	}
	_, err := memory.WriteAt(symbols, int64(base+v.tableAt))
	return err
}
