package family

import (
	"debug/buildinfo"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/tracee"
)

const lullCommand = "lull.example/lull/cmd/lull"

// A program is what the hook needs to know of an executable or a C library.
type program struct {
	kind     Kind
	entry    uint64
	isLoader bool // glibc's, which maps the program that its arguments name
	// hasOwnLibc means that it is in Go, and has a C library linked in, whose forks have no hook.
	hasOwnLibc bool
	sites      []site // an executable's are at link-time addresses
}

// KindOf tells what sort of program a process runs.
func (g *Gate) KindOf(pid int) (Kind, error) {
	p, err := g.programOf(pid)
	if err != nil {
		return Other, err
	}
	return p.kind, nil
}

// RunsLull reports whether a process is known to run lull's own command, from whichever file.
func RunsLull(pid int) bool {
	exe, err := os.Open(proc.Path(pid, "exe"))
	if err != nil {
		return false
	}
	defer func() { _ = exe.Close() }()
	file, err := elf.NewFile(exe)
	return err == nil && isLull(exe, file)
}

func isLull(exe io.ReaderAt, file *elf.File) bool {
	if file.Section(".go.buildinfo") == nil { // buildinfo would search all the data
		return false
	}
	info, err := buildinfo.Read(exe)
	return err == nil && info.Path == lullCommand
}

// LoadedGo reports whether a process is the dynamic loader, and has mapped a Go program.
func (g *Gate) LoadedGo(t *tracee.Tracee) bool {
	if p, err := g.programOf(t.Pid()); err != nil || !p.isLoader {
		return false
	}
	mappings, _ := t.Mappings()
	return slices.ContainsFunc(mappings, func(m tracee.Mapping) bool {
		file, err := m.Open(t.Pid())
		if err != nil {
			return false
		}
		defer func() { _ = file.Close() }()
		object, err := elf.NewFile(file)
		return err == nil && object.Section(".go.buildinfo") != nil
	})
}

func (g *Gate) programOf(pid int) (*program, error) {
	exe, err := os.Open(proc.Path(pid, "exe"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = exe.Close() }()
	return g.sites.OfFile(exe, func(io.ReaderAt) (*program, error) { return readProgram(exe) })
}

func readProgram(exe *os.File) (*program, error) {
	info, err := exe.Stat()
	if err != nil {
		return nil, err
	}
	size := uint64(info.Size())
	file, err := elf.NewFile(exe)
	if err != nil {
		return nil, fmt.Errorf("read the program: %w", err)
	}
	p := &program{entry: file.Entry}
	if names, _ := file.DynString(elf.DT_SONAME); slices.Contains(names, "ld-linux-x86-64.so.2") {
		p.isLoader = true
	}
	if isLull(exe, file) {
		return &program{kind: Lull}, nil
	}
	if file.Section(".go.buildinfo") != nil {
		p.kind = Go
		p.hasOwnLibc = file.Section(".interp") == nil && file.Section(".init") != nil
	}
	// Mapping is quicker than reading, and safe: a running program cannot be truncated.
	image, err := unix.Mmap(int(exe.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("map the program: %w", err)
	}
	defer func() { _ = unix.Munmap(image) }()
	for _, segment := range file.Progs {
		if segment.Type != elf.PT_LOAD || segment.Flags&elf.PF_X == 0 || segment.Off > size {
			continue
		}
		code := image[segment.Off:][:min(segment.Filesz, size-segment.Off)]
		for _, s := range findSites(code, p.kind == Go) {
			p.sites = append(p.sites, site{segment.Vaddr + s.offset, s.number, s.direct})
		}
	}
	return p, nil
}
