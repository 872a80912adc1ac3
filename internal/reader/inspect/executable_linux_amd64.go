package inspect

import (
	"debug/buildinfo"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"lull.example/lull/internal/token"
)

// Errors from Open. Such a process still pauses with the fleet.
var (
	ErrNotGo    = errors.New("the process is not a Go program, so it has no breakpoints, stacks or variables")
	ErrStripped = errors.New("the binary is stripped of its debug information: rebuild it without -ldflags=-s and -w, and do not run strip on it")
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
	image       span   // all that is loaded
	constant    []span // what never changes once the program runs
	code        span
	codeOffset  int64
	callRecords uint64 // zero unless it was built by lull build

	pages     sync.Map // see memory.fetchShared
	pageCount atomic.Int64
}

// identify returns a key that is equal for copies of one build.
func identify(file *os.File, headers *elf.File) (string, error) {
	stat, err := file.Stat()
	if err != nil {
		return "", err
	}
	const noteHeader, shortestHash = 16, 40
	if note := headers.Section(".note.go.buildid"); note != nil && note.Size >= noteHeader+shortestHash {
		if id, err := note.Data(); err == nil && strings.Count(string(id[noteHeader:]), "/") == 3 {
			return fmt.Sprintf("%d %s", stat.Size(), id[noteHeader:]), nil
		}
	}
	// The ID was set by hand, as reproducible builds do, and proves nothing.
	sys := stat.Sys().(*syscall.Stat_t)
	return fmt.Sprint(sys.Dev, sys.Ino, stat.Size(), sys.Ctim), nil
}

func readExecutable(file *os.File, headers *elf.File) (*executable, error) {
	info, err := buildinfo.Read(file)
	if err != nil || headers.Machine != elf.EM_X86_64 {
		return nil, ErrNotGo
	}
	if err := CheckVersion(info.GoVersion); err != nil {
		return nil, err
	}
	if headers.Section(".debug_info") == nil && headers.Section(".zdebug_info") == nil {
		return nil, ErrStripped
	}
	e := &executable{file: file, info: info, image: span{start: ^uint64(0)}}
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
			e.constant = append(e.constant, s)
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

func (e *executable) isConstant(addr uint64) bool {
	for _, s := range e.constant {
		if s.contains(addr) {
			return true
		}
	}
	return false
}

// ReadMemory reads code from the file, where there are no traps. With it, an
// executable stands in for a process when only its code matters.
func (e *executable) ReadMemory(buf []byte, addr uint64) (int, error) {
	if !e.code.contains(addr) {
		return 0, fmt.Errorf("address %#x is not code", addr)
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

// locate finds where a process has loaded the executable.
func (e *executable) locate(auxv io.Reader) (relocation, error) {
	const atEntry = 9
	var entry struct{ Tag, Value uint64 }
	for entry.Tag != atEntry {
		if err := binary.Read(auxv, binary.LittleEndian, &entry); err != nil {
			return relocation{}, fmt.Errorf("finding the program's entry point: %w", err)
		}
	}
	return relocation{e.image, entry.Value - e.entry}, nil
}
