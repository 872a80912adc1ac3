package tracee

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

const (
	pageSize = 4096
	noFile   = ^uint64(0)
	// lowestMap is the usual vm.mmap_min_addr.
	lowestMap = 1 << 16
	// nearLimit leaves half of a 32-bit displacement for the size of the code.
	nearLimit = 1 << 30
)

// ReadAt reads the process's memory at an address.
func (t *Tracee) ReadAt(p []byte, addr int64) (int, error) {
	n, err := t.mem.ReadAt(p, addr)
	return n, t.memoryError("read", addr, err)
}

// WriteAt writes the process's memory at an address, read-only code included.
func (t *Tracee) WriteAt(p []byte, addr int64) (int, error) {
	n, err := t.mem.WriteAt(p, addr)
	if errors.Is(err, unix.EIO) { // with proc_mem.force_override=never, only ptrace writes read-only memory
		n, err = unix.PtracePokeData(t.pid, uintptr(addr), p)
	}
	return n, t.memoryError("write", addr, err)
}

func (t *Tracee) memoryError(action string, addr int64, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrExited
	}
	return t.failed(fmt.Sprintf("%s memory at %#x", action, addr), err)
}

// MapAnonymous maps size bytes of private zeroed memory with the given
// protection. If near is not 0, all of it lies within 1 GiB of that address.
func (t *Tracee) MapAnonymous(near uint64, size, prot int) (uint64, error) {
	const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS
	if near == 0 {
		return t.mmap(0, size, prot, flags, noFile, 0)
	}
	mappings, err := t.Mappings()
	if err != nil {
		return 0, err
	}
	for _, addr := range gapsNear(mappings, near, uint64(size)) {
		got, err := t.mmap(addr, size, prot, flags|unix.MAP_FIXED_NOREPLACE, noFile, 0)
		if err == nil || errors.Is(err, ErrExited) {
			return got, err
		}
	}
	return 0, fmt.Errorf("process %d has no room for %d bytes near %#x", t.pid, size, near)
}

// gapsNear lists free addresses within reach of near, best first. Each is at the
// top of its gap, and those below near come first: the heap grows from above.
func gapsNear(mappings []Mapping, near, size uint64) []uint64 {
	size = (size + pageSize - 1) &^ (pageSize - 1)
	reach := (near + nearLimit) &^ (pageSize - 1)
	var found []uint64
	bottom := uint64(lowestMap)
	for _, m := range mappings {
		top := min(m.Start, reach)
		if top >= bottom+size && top-size+nearLimit >= near {
			found = append(found, top-size)
		}
		bottom = max(bottom, m.End)
	}
	slices.SortFunc(found, func(a, b uint64) int { return cmp.Compare(near-a, near-b) })
	return found
}

// MapShared maps size bytes of f, from offset, shared and with the given
// protection. If at is not 0, the mapping replaces what is at that address:
// reserve it with MapAnonymous. The program finds no descriptor of the file.
func (t *Tracee) MapShared(f *os.File, offset int64, size, prot int, at uint64) (uint64, error) {
	fd, err := t.sendFile(f)
	if err != nil {
		return 0, fmt.Errorf("pass %s to process %d: %w", f.Name(), t.pid, err)
	}
	defer t.close(fd)
	flags := unix.MAP_SHARED
	if at != 0 {
		flags |= unix.MAP_FIXED
	}
	return t.mmap(at, size, prot, flags, fd, uint64(offset))
}

func (t *Tracee) mmap(addr uint64, size, prot, flags int, fd, offset uint64) (uint64, error) {
	addr, err := t.Syscall(unix.SYS_MMAP, addr, uint64(size), uint64(prot), uint64(flags), fd, offset)
	return addr, t.failed("map memory", err)
}

// A Mapping is one range of a process's address space.
type Mapping struct {
	Start, End uint64
	Perms      string // such as "r-xp"
	Offset     uint64
	Path       string // as the process sees it; may be empty, or a name such as "[vdso]"
}

// Mappings lists the process's address space in order.
func (t *Tracee) Mappings() ([]Mapping, error) { return Mappings(t.pid) }

// Mappings lists the address space of any process that the caller may trace.
func Mappings(pid int) ([]Mapping, error) {
	text, err := os.ReadFile(proc.Path(pid, "maps"))
	if err != nil {
		return nil, err
	}
	var mappings []Mapping
	for line := range strings.Lines(string(text)) {
		var m Mapping
		if _, err := fmt.Sscanf(line, "%x-%x %s %x", &m.Start, &m.End, &m.Perms, &m.Offset); err != nil {
			return nil, fmt.Errorf("mappings of process %d: %q: %w", pid, line, err)
		}
		if fields := strings.SplitN(line, " ", 6); len(fields) == 6 {
			m.Path = strings.TrimSpace(fields[5])
		}
		mappings = append(mappings, m)
	}
	return mappings, nil
}
