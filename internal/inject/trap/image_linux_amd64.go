package trap

import (
	"bytes"
	"cmp"
	"debug/elf"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/symtab"
	"lull.example/lull/internal/inject/callsite"
	"lull.example/lull/internal/token"
)

// An image is what traps need to know of one build. Its addresses are the
// file's: a process adds its load bias. It holds no names, to stay small.
type image struct {
	entry                  uint64
	text                   elf.SectionHeader
	sigtramp               uint64
	gAt                    int64     // where a thread keeps its g, from its FS base
	stepEntry              uint64    // token.StepFunction, or 0
	ownTrap                uint64    // the trap that runtime.Breakpoint executes, or 0
	keptSites              uint64    // runtime.lullKeptSites, or 0
	syscall6               uint64    // through which Go code makes any system call
	crosscall              uint64    // through which C calls Go, or 0
	guarded                []guarded // in a static C library
	ownCalls               []callsite.Site
	unguarded              string   // see Process.Unguarded
	pluginOpen, pluginInit uint64   // see PluginLoaded
	beforeFork             []uint64 // the hooks that block signals for a fork
	fipsStart, fipsEnd     uint64
	functions              []symbol // by address; one function may have several names
	namesStart             int64    // the string table's offset in the file

	forkCode memo.Cache[map[uint64]bool] // see runsInFork
}

type symbol struct {
	start      uint64
	size, name uint32
}

var images memo.Weak[image]

func imageOf(exe *os.File) (*image, error) { return images.OfFile(exe, readImage) }

func readImage(exe io.ReaderAt) (*image, error) {
	f, err := elf.NewFile(exe)
	if err != nil {
		return nil, fmt.Errorf("read the program: %w", err)
	}
	text := f.Section(".text")
	if text == nil || f.Section(".go.buildinfo") == nil {
		return nil, ErrNotGo
	}
	symbols, names, err := symtab.Sections(f)
	if err != nil {
		return nil, ErrStripped
	}
	var table symtab.Table
	if table.Symbols, err = symbols.Data(); err == nil {
		table.Names, err = names.Data()
	}
	if err != nil {
		return nil, fmt.Errorf("read the program's symbols: %w", err)
	}
	img := &image{entry: f.Entry, text: text.SectionHeader, namesStart: int64(names.Offset)}
	static := f.Section(".interp") == nil // so any C library is part of it
	namesInC := slices.Collect(maps.Keys(guardedInC))
	img.gAt = -8 // unless the system's linker has laid out the thread's storage
	var goCode span
	for s := range table.All() {
		if table.IsNamed(s, "runtime.text") {
			goCode.Start = s.Value
		} else if table.IsNamed(s, "runtime.etext") {
			goCode.End = s.Value
		} else if table.IsNamed(s, "runtime.lullKeptSites") {
			img.keptSites = s.Value
		}
		if elf.ST_TYPE(s.Info) == elf.STT_TLS && table.IsNamed(s, "runtime.tlsg") {
			img.gAt = threadOffset(f, s.Value)
		}
		if elf.ST_TYPE(s.Info) != elf.STT_FUNC || s.Size == 0 || int(s.Name) >= len(table.Names) ||
			s.Value < text.Addr || s.Value+s.Size > text.Addr+text.Size {
			continue
		}
		img.functions = append(img.functions, symbol{start: s.Value, size: uint32(s.Size), name: s.Name})
		switch {
		case table.IsNamed(s, "runtime.sigtramp.abi0"):
			img.sigtramp = s.Value
		case table.IsNamed(s, token.StepFunction):
			img.stepEntry = s.Value
		case table.IsNamed(s, "runtime.breakpoint.abi0"):
			img.ownTrap = s.Value
		case table.IsNamed(s, "syscall.runtime_BeforeFork"), table.IsNamed(s, "syscall.runtime_BeforeFork.abi0"):
			img.beforeFork = append(img.beforeFork, s.Value)
		case table.IsNamed(s, "plugin.open"):
			img.pluginOpen = s.Value
		case table.IsNamed(s, "plugin.lastmoduleinit"):
			img.pluginInit = s.Value
		case table.IsNamed(s, "go:textfipsstart"):
			img.fipsStart = s.Value
		case table.IsNamed(s, "go:textfipsend"):
			img.fipsEnd = s.Value
		case table.IsNamed(s, "_rt0_amd64_linux_lib"):
			return nil, ErrEmbedded
		case table.IsNamed(s, "internal/runtime/syscall/linux.Syscall6"), table.IsNamed(s, "internal/runtime/syscall.Syscall6"):
			img.syscall6 = s.Value
		case table.IsNamed(s, "crosscall2"):
			img.crosscall = s.Value
		case static:
			for _, name := range namesInC {
				if table.IsNamed(s, name) {
					img.guarded = addGuarded(img.guarded, name, s.Value)
				}
			}
		}
	}
	if img.sigtramp == 0 {
		return nil, ErrStripped
	}
	slices.SortFunc(img.functions, func(a, b symbol) int { return cmp.Compare(a.start, b.start) })
	img.ownCalls, img.unguarded, err = img.findOwnCalls(exe, goCode, func(s symbol) string {
		name, _, _ := bytes.Cut(table.Names[s.name:], []byte{0})
		return string(name)
	})
	return img, err
}

// threadOffset places a variable of the program's thread storage, which ends at the FS base.
func threadOffset(f *elf.File, variable uint64) int64 {
	for _, p := range f.Progs {
		if p.Type == elf.PT_TLS {
			return int64(variable - p.Memsz - (-p.Vaddr-p.Memsz)&(max(p.Align, 1)-1))
		}
	}
	return -8
}

// find returns the symbols of the function that holds an address.
func (img *image) find(addr uint64) []symbol {
	search := func(addr uint64) int {
		i, _ := slices.BinarySearchFunc(img.functions, addr, func(s symbol, addr uint64) int { return cmp.Compare(s.start, addr) })
		return i
	}
	end := search(addr + 1)
	if end == 0 {
		return nil
	}
	symbols := slices.Clone(img.functions[search(img.functions[end-1].start):end])
	return slices.DeleteFunc(symbols, func(s symbol) bool { return addr-s.start >= uint64(s.size) })
}

// name returns a symbol's name, which may be cut short.
func (img *image) name(exe io.ReaderAt, s symbol) (string, error) {
	name := make([]byte, 256)
	if n, err := exe.ReadAt(name, img.namesStart+int64(s.name)); n == 0 {
		return "", fmt.Errorf("read the program's symbols: %w", err)
	}
	name, _, _ = bytes.Cut(name, []byte{0})
	return string(bytes.TrimSuffix(name, []byte(".abi0"))), nil
}

func (img *image) code(exe io.ReaderAt, start, size uint64) ([]byte, error) {
	code := make([]byte, size)
	if _, err := exe.ReadAt(code, int64(start-img.text.Addr+img.text.Offset)); err != nil {
		return nil, fmt.Errorf("read the program's code: %w", err)
	}
	return code, nil
}
