package tracee

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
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
// Less than a page of code may share one that is already mapped.
func (t *Tracee) MapAnonymous(near uint64, size, prot int) (uint64, error) {
	if prot != unix.PROT_READ|unix.PROT_EXEC {
		return t.mapNear(near, size, prot)
	}
	for i, m := range t.spare {
		if size < pageSize && m.Start+uint64(size) <= m.End && (near == 0 || max(m.End, near)-min(m.Start, near) < nearLimit) {
			t.spare = slices.Delete(t.spare, i, i+1)
			t.Spare(m.Start+uint64(size), m.End)
			return m.Start, nil
		}
	}
	const forTheNext = 1024
	addr, err := t.mapNear(near, size+forTheNext, prot)
	if err == nil {
		t.Spare(addr+uint64(size), roundUp(addr+uint64(size)+forTheNext, pageSize))
	}
	return addr, err
}

// Spare offers MapAnonymous some mapped room for code.
func (t *Tracee) Spare(from, to uint64) {
	const cacheLine = 64
	t.spare = append(t.spare, Mapping{Start: roundUp(from, cacheLine), End: to})
}

func roundUp(n, unit uint64) uint64 { return (n + unit - 1) &^ (unit - 1) }

func (t *Tracee) mapNear(near uint64, size, prot int) (uint64, error) {
	const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS
	if near == 0 {
		return t.mmap(0, size, prot, flags)
	}
	mappings, err := t.Mappings()
	if err != nil {
		return 0, err
	}
	for _, addr := range gapsNear(mappings, near, uint64(size)) {
		got, err := t.mmap(addr, size, prot, flags|unix.MAP_FIXED_NOREPLACE)
		if err == nil || errors.Is(err, ErrExited) {
			return got, err
		}
	}
	return 0, fmt.Errorf("process %d has no room for %d bytes near %#x", t.pid, size, near)
}

// noteMapping saves reading the list again.
func (t *Tracee) noteMapping(start, size uint64) {
	if t.mappings != nil {
		at, _ := slices.BinarySearchFunc(t.mappings, start, func(m Mapping, start uint64) int { return cmp.Compare(m.Start, start) })
		t.mappings = slices.Insert(t.mappings, at, Mapping{Start: start, End: roundUp(start+size, pageSize)})
	}
}

// gapsNear lists free addresses within reach of near, best first. Each is at the
// top of its gap, and those below near come first: the heap grows from above.
func gapsNear(mappings []Mapping, near, size uint64) []uint64 {
	size = roundUp(size, pageSize)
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
	flags := uint64(unix.MAP_SHARED)
	if at != 0 {
		flags |= unix.MAP_FIXED
	}
	mapAndClose := func(fd uint64) []Call {
		return []Call{{unix.SYS_MMAP, at, uint64(size), uint64(prot), flags, fd, uint64(offset)}, {unix.SYS_CLOSE, fd}}
	}
	if open, ok := t.opening(f); ok {
		if results, err := t.Syscalls(append([]Call{open}, mapAndClose(FirstResult)...)...); err == nil {
			return results[1], nil
		}
	}
	fd, err := t.sendFile(f)
	if err != nil {
		return 0, fmt.Errorf("pass %s to process %d: %w", f.Name(), t.pid, err)
	}
	results, err := t.Syscalls(mapAndClose(fd)...)
	return results[0], t.failed("map memory", err)
}

func (t *Tracee) mmap(addr uint64, size, prot, flags int) (uint64, error) {
	addr, err := t.Syscall(unix.SYS_MMAP, addr, uint64(size), uint64(prot), uint64(flags), noFile, 0)
	return addr, t.failed("map memory", err)
}

// A Mapping is one range of a process's address space.
type Mapping struct {
	Start, End uint64
	Perms      string // such as "r-xp"
	Offset     uint64
	// Device and Inode name the file in every mount namespace, even once it is deleted.
	Device, Inode string
	Path          string // as the process sees it; may be empty, or a name such as "[vdso]"
}

// Mappings lists the process's address space in order. What injected calls have mapped may have only its bounds.
func (t *Tracee) Mappings() (_ []Mapping, err error) {
	if t.mappings == nil {
		t.mappings, err = Mappings(t.pid)
	}
	return slices.Clone(t.mappings), err
}

// Mappings lists the address space of any process that the caller may trace.
func Mappings(pid int) ([]Mapping, error) {
	text, err := proc.Read(pid, "maps")
	if err != nil {
		return nil, err
	}
	var mappings []Mapping
	for line := range strings.Lines(string(text)) {
		m, err := parseMapping(line)
		if err != nil {
			return nil, err
		}
		mappings = append(mappings, m)
	}
	return mappings, nil
}

// MappingAt returns the mapping that starts at addr, or the zero Mapping. The kernel
// describes only as many as are read, so a low address is quick to find.
func MappingAt(pid int, addr uint64) (Mapping, error) {
	file, err := os.Open(proc.Path(pid, "maps"))
	if err != nil {
		return Mapping{}, err
	}
	defer func() { _ = file.Close() }()
	for lines := bufio.NewReaderSize(file, 256); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return Mapping{}, nil //nolint:nilerr // the list has ended, or the process
		}
		if m, err := parseMapping(line); err != nil || m.Start > addr {
			return Mapping{}, err
		} else if m.Start == addr {
			return m, nil
		}
	}
}

func parseMapping(line string) (m Mapping, err error) {
	fields := strings.SplitN(line, " ", 6)
	if len(fields) < 6 {
		return m, fmt.Errorf("cannot parse the mapping %q", line)
	}
	start, end, _ := strings.Cut(fields[0], "-")
	m = Mapping{Perms: fields[1], Device: fields[3], Inode: fields[4], Path: strings.TrimSpace(fields[5])}
	var errs [3]error
	m.Start, errs[0] = strconv.ParseUint(start, 16, 64)
	m.End, errs[1] = strconv.ParseUint(end, 16, 64)
	m.Offset, errs[2] = strconv.ParseUint(fields[2], 16, 64)
	return m, errors.Join(errs[:]...)
}
