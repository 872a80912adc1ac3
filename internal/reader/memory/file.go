// Package memory reads a process as one reading sees it. Code and constants come from the build's
// file, so they cost no trip to the process's host. Addresses are converted between the process's
// and the symbols', so that all processes of a build share one set of tables.
package memory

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

	"lull.example/lull/internal/base/spill"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// pieBias is where the symbols of every position-independent executable are
// taken to lie. No process can have memory there, so that such an address is
// never mistaken for a real one.
const pieBias = 0x3ea1 << 48

// A File is an open executable or plugin, and what its headers say. Its addresses are those
// of its symbols, which differ from a process's if Bias is not zero. It does not change.
type File struct {
	Reader *io.SectionReader
	// Data is the same, as it is mapped. It is good only while the File is reachable.
	Data        []byte
	Plugins     []*File // of a bundle
	Info        *buildinfo.BuildInfo
	Bias, Entry uint64
	Image       stack.Span // all that is loaded
	CallRecords uint64     // zero unless it was built by lull build

	mapping    *mapping
	constant   []constantSegment
	fixups     func() []fixup
	code       stack.Span
	codeOffset int64
}

// A mapping keeps a build's file in memory for as long as something refers to it.
type mapping struct {
	file *os.File
	data []byte
}

// Release gives back the file's pages, until they are read again.
func (e *File) Release() {
	spill.Release(e.mapping.data)
	runtime.KeepAlive(e)
}

// Open takes over the file of an executable, with any plugins that are bundled in it.
func Open(file *os.File) (*File, error) {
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
	owner := &mapping{file, mapped}
	runtime.AddCleanup(owner, func(mapped []byte) { _ = unix.Munmap(mapped) }, mapped)
	var all []*File
	start := int64(0)
	for i, part := range target.Unbundle(mapped) {
		e := &File{Reader: io.NewSectionReader(file, start, int64(len(part))), Data: part, mapping: owner, Image: stack.Span{Start: ^uint64(0)}}
		if err := e.readHeaders(part, uint64(i)*cond.PluginStride); err != nil {
			return nil, err
		}
		all, start = append(all, e), start+int64(len(part))
	}
	all[0].Plugins = all[1:]
	return all[0], nil
}

// readHeaders takes the file's bytes, and where it lies in the addresses of its bundle.
func (e *File) readHeaders(mapped []byte, base uint64) error {
	headers, info, err := target.CheckBuild(e.Reader)
	if err != nil {
		return err
	}
	e.Info = info
	e.fixups = sync.OnceValue(func() []fixup { return e.readFixups(headers) })
	// Packed relocations are rare enough to leave what they touch to the process.
	packed := headers.Section(".relr.dyn") != nil
	if headers.Type == elf.ET_DYN {
		e.Bias = pieBias + base
	}
	e.Entry = headers.Entry + e.Bias
	for _, prog := range headers.Progs {
		s := stack.Span{Start: prog.Vaddr + e.Bias, End: prog.Vaddr + prog.Memsz + e.Bias}
		load := prog.Type == elf.PT_LOAD
		if load {
			e.Image = stack.Span{Start: min(e.Image.Start, s.Start), End: max(e.Image.End, s.End)}
		}
		if load && prog.Flags&elf.PF_W == 0 || prog.Type == elf.PT_GNU_RELRO {
			segment := constantSegment{Span: s}
			if end := prog.Off + prog.Filesz; prog.Off <= end && end <= uint64(len(mapped)) && (load || !packed) {
				segment.data = mapped[prog.Off:end]
			}
			e.constant = append(e.constant, segment)
		}
		if load && prog.Flags&elf.PF_X != 0 && (s.Contains(e.Entry) || base != 0) {
			e.code, e.codeOffset = s, int64(prog.Off)
		}
	}
	switch woven, err := token.LocateToRead(headers); {
	case err == nil:
		e.CallRecords = woven.Core + e.Bias
	case !errors.Is(err, token.ErrNotWoven):
		return err
	}
	return nil
}

// Modules returns the executable, and then its plugins.
func (e *File) Modules() []*File { return append([]*File{e}, e.Plugins...) }

// IsCode reports whether an address is of the build's code.
func (e *File) IsCode(addr uint64) bool { return e.At(addr).code.Contains(addr) }

// At returns the plugin that has an address, or else the executable.
func (e *File) At(addr uint64) *File {
	if n := (addr - pieBias) / cond.PluginStride; n-1 < uint64(len(e.Plugins)) {
		return e.Plugins[n-1]
	}
	return e
}

// PointerAt reads an address from the constant data that follows the code. It gives
// another number if the file is not laid out as memory is.
func (e *File) PointerAt(addr uint64) uint64 {
	e = e.At(addr)
	var word [wordSize]byte
	_, _ = e.Reader.ReadAt(word[:], e.codeOffset+int64(addr-e.code.Start))
	return binary.LittleEndian.Uint64(word[:]) + e.Bias
}

// ReadMemory reads code from the file, where there are no traps.
func (e *File) ReadMemory(buf []byte, addr uint64) (int, error) {
	if e = e.At(addr); !e.code.Contains(addr) {
		return 0, fmt.Errorf("address %#x is not code", addr)
	}
	if e.readConstant(buf, addr, Relocation{}) {
		return len(buf), nil
	}
	return e.Reader.ReadAt(buf, e.codeOffset+int64(addr-e.code.Start))
}
