package inspect

import (
	"debug/buildinfo"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/trap/cond"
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
	file        *io.SectionReader
	mapping     *mapping
	plugins     []*executable // of a bundle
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

// A mapping keeps a build's file in memory for as long as something refers to it.
type mapping struct{ file *os.File }

// readExecutable reads an executable, and the plugins that are bundled with it.
func readExecutable(file *os.File) (*executable, error) {
	stat, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if _, _, err := target.CheckBuild(file); err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, int(stat.Size()), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("mapping the binary: %w", err)
	}
	owner := &mapping{file}
	runtime.AddCleanup(owner, func(mapped []byte) { _ = unix.Munmap(mapped) }, mapped)
	var all []*executable
	start := int64(0)
	for i, part := range target.Unbundle(mapped) {
		e := &executable{file: io.NewSectionReader(file, start, int64(len(part))), mapping: owner, image: span{start: ^uint64(0)}}
		if err := e.readHeaders(part, uint64(i)*cond.PluginStride); err != nil {
			return nil, err
		}
		all, start = append(all, e), start+int64(len(part))
	}
	all[0].plugins = all[1:]
	return all[0], nil
}

// readHeaders takes the file's bytes, and where it lies in the addresses of its bundle.
func (e *executable) readHeaders(mapped []byte, base uint64) error {
	headers, info, err := target.CheckBuild(e.file)
	if err != nil {
		return err
	}
	e.info = info
	e.fixups = sync.OnceValue(func() []fixup { return e.readFixups(headers) })
	// Packed relocations are rare enough to leave what they touch to the process.
	packed := headers.Section(".relr.dyn") != nil
	if headers.Type == elf.ET_DYN {
		e.bias = pieBias + base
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
		if load && prog.Flags&elf.PF_X != 0 && (s.contains(e.entry) || base != 0) {
			e.code, e.codeOffset = s, int64(prog.Off)
		}
	}
	switch woven, err := token.Locate(headers); {
	case err == nil:
		e.callRecords = woven.Core + e.bias
	case !errors.Is(err, token.ErrNotWoven):
		return err
	}
	return nil
}

// at returns the plugin that has an address, or else the executable.
func (e *executable) at(addr uint64) *executable {
	if n := (addr - pieBias) / cond.PluginStride; n-1 < uint64(len(e.plugins)) {
		return e.plugins[n-1]
	}
	return e
}

func (e *executable) isCode(addr uint64) bool { return e.at(addr).code.contains(addr) }

// ReadMemory reads code from the file, where there are no traps. With it, an
// executable stands in for a process when only its code matters.
func (e *executable) ReadMemory(buf []byte, addr uint64) (int, error) {
	if e = e.at(addr); !e.code.contains(addr) {
		return 0, fmt.Errorf("address %#x is not code", addr)
	}
	if e.readConstant(buf, addr, relocation{}) {
		return len(buf), nil
	}
	return e.file.ReadAt(buf, e.codeOffset+int64(addr-e.code.start))
}

// WriteMemory always fails.
func (e *executable) WriteMemory(uint64, []byte) (int, error) { return 0, errReadOnly }

// A relocation converts between the addresses of one process and those of its
// build's symbols. Addresses outside the executable's image are left alone.
type relocation struct {
	image   span
	shift   uint64 // from a symbol's address to the process's
	plugins []relocation
}

// relocationTo is that of a process of the build.
func (e *executable) relocationTo(process target.Identity) relocation {
	r := relocation{image: e.image, shift: process.Entry - e.entry}
	for i, plugin := range e.plugins[:min(len(e.plugins), len(process.Plugins))] {
		r.plugins = append(r.plugins, relocation{image: plugin.image, shift: process.Plugins[i] - plugin.bias})
	}
	return r
}

func (r relocation) toProcess(addr uint64) uint64 {
	if r.image.contains(addr) {
		return addr + r.shift
	}
	for _, plugin := range r.plugins {
		addr = plugin.toProcess(addr)
	}
	return addr
}

func (r relocation) toSymbols(addr uint64) uint64 {
	if r.image.contains(addr - r.shift) {
		return addr - r.shift
	}
	for _, plugin := range r.plugins {
		addr = plugin.toSymbols(addr)
	}
	return addr
}

// convert applies one of the two conversions to each whole word of data.
func (r relocation) convert(data []byte, addr uint64, conversion func(uint64) uint64) {
	if r.shift == 0 && r.plugins == nil {
		return
	}
	for i := int(-addr % wordSize); i+wordSize <= len(data); i += wordSize {
		binary.LittleEndian.PutUint64(data[i:], conversion(binary.LittleEndian.Uint64(data[i:])))
	}
}
