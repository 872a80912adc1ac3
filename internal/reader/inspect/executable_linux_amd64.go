package inspect

import (
	"debug/buildinfo"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A span is a range of addresses, without its end.
type span struct{ start, end uint64 }

func (s span) contains(addr uint64) bool { return s.start <= addr && addr < s.end }
func (s span) overlaps(t span) bool      { return s.start < t.end && t.start < s.end }

// pieBias is where the symbols of every position-independent executable are
// taken to lie. No process can have memory there, so that such an address is
// never mistaken for a real one.
const pieBias = 0x3ea1 << 48

// An executable is an open binary, and what its headers say. Its addresses are
// those of its symbols, which differ from a process's if bias is not zero.
type executable struct {
	file        *os.File
	info        *buildinfo.BuildInfo
	bias        uint64
	entry       uint64
	image       span // all that is loaded
	constant    []constantSegment
	fixups      func() []fixup
	code        span
	codeOffset  int64
	callRecords uint64 // zero unless it was built by lull build
}

func readExecutable(file *os.File) (*executable, error) {
	headers, info, err := target.CheckBuild(file)
	if err != nil {
		return nil, err
	}
	stat, err := file.Stat()
	if err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, int(stat.Size()), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("mapping the binary: %w", err)
	}
	e := &executable{file: file, info: info, image: span{start: ^uint64(0)}}
	runtime.AddCleanup(e, func(mapped []byte) { _ = unix.Munmap(mapped) }, mapped)
	e.fixups = sync.OnceValue(func() []fixup { return e.readFixups(headers) })
	// Packed relocations are rare enough to leave what they touch to the process.
	packed := headers.Section(".relr.dyn") != nil
	if headers.Type == elf.ET_DYN {
		e.bias = pieBias
	}
	e.entry = headers.Entry + e.bias
	for _, prog := range headers.Progs {
		s := span{prog.Vaddr + e.bias, prog.Vaddr + prog.Memsz + e.bias}
		load := prog.Type == elf.PT_LOAD
		if load {
			e.image = span{min(e.image.start, s.start), max(e.image.end, s.end)}
		}
		if load && prog.Flags&elf.PF_W == 0 || prog.Type == elf.PT_GNU_RELRO {
			segment := constantSegment{span: s}
			if end := prog.Off + prog.Filesz; prog.Off <= end && end <= uint64(len(mapped)) && (load || !packed) {
				segment.data = mapped[prog.Off:end]
			}
			e.constant = append(e.constant, segment)
		}
		if load && s.contains(e.entry) {
			e.code, e.codeOffset = s, int64(prog.Off)
		}
	}
	switch woven, err := token.Locate(headers); {
	case err == nil:
		e.callRecords = woven.Core + e.bias
	case !errors.Is(err, token.ErrNotWoven):
		return nil, err
	}
	return e, nil
}

// ReadMemory reads code from the file, where there are no traps. With it, an
// executable stands in for a process when only its code matters.
func (e *executable) ReadMemory(buf []byte, addr uint64) (int, error) {
	if !e.code.contains(addr) {
		return 0, fmt.Errorf("address %#x is not code", addr)
	}
	if e.readConstant(buf, addr, 0) {
		return len(buf), nil
	}
	return e.file.ReadAt(buf, e.codeOffset+int64(addr-e.code.start))
}

// WriteMemory always fails.
func (e *executable) WriteMemory(uint64, []byte) (int, error) { return 0, errReadOnly }

// A relocation converts between the addresses of one process and those of its
// build's symbols. Addresses outside the executable's image are left alone.
type relocation struct {
	image span
	shift uint64 // from a symbol's address to the process's
}

func (r relocation) toProcess(addr uint64) uint64 {
	if r.image.contains(addr) {
		return addr + r.shift
	}
	return addr
}

func (r relocation) toSymbols(addr uint64) uint64 {
	if r.image.contains(addr - r.shift) {
		return addr - r.shift
	}
	return addr
}

// convert applies one of the two conversions to each whole word of data.
func (r relocation) convert(data []byte, addr uint64, conversion func(uint64) uint64) {
	if r.shift == 0 {
		return
	}
	for i := int(-addr % wordSize); i+wordSize <= len(data); i += wordSize {
		binary.LittleEndian.PutUint64(data[i:], conversion(binary.LittleEndian.Uint64(data[i:])))
	}
}
