package dump

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image"
)

// A mapping is a line of /proc/PID/maps.
type mapping struct {
	image.Range
	readable, writable, code, shared bool

	offset uint64
	file   fileID // zero if it has none
	name   string
}

// A fileID is zero only as a whole: the inode of a System V segment is its id, which may be 0.
type fileID struct {
	device string // major:minor, in hexadecimal
	inode  uint64
}

func parseMapping(line string) (m mapping, ok bool) {
	fields := strings.SplitN(strings.TrimSuffix(line, "\n"), " ", 6) // addresses, permissions, offset, device, inode, name
	if ok = len(fields) >= 5 && len(fields[1]) == 4; !ok {
		return m, false
	}
	number := func(text string, base int) uint64 {
		n, err := strconv.ParseUint(text, base, 64)
		ok = ok && err == nil
		return n
	}
	first, last, _ := strings.Cut(fields[0], "-")
	start, mode := number(first, 16), fields[1]
	m = mapping{
		Range:    image.Range{Addr: start, Size: number(last, 16) - start},
		readable: mode[0] == 'r', writable: mode[1] == 'w', code: mode[2] == 'x', shared: mode[3] == 's',
		offset: number(fields[2], 16), file: fileID{fields[3], number(fields[4], 10)},
		name: strings.ReplaceAll(strings.TrimLeft(strings.Join(fields[5:], ""), " "), `\012`, "\n"),
	}
	if m.file == (fileID{device: "00:00"}) {
		m.file = fileID{}
	}
	return m, ok
}

func readMappings(pid int) (all []mapping, _ error) {
	text, err := os.ReadFile(proc.Path(pid, "maps"))
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		m, ok := parseMapping(line)
		if !ok {
			return nil, fmt.Errorf("unreadable mapping %q", line)
		}
		all = append(all, m)
	}
	return all, nil
}

// isAnonymous reports whether the mapping is the process's alone, and began as zeros.
func (m mapping) isAnonymous() bool { return m.file == fileID{} && !m.shared }

// isNameless reports whether no path leads to the mapping's file, as with shared memory of any kind.
func (m mapping) isNameless() bool {
	return strings.HasSuffix(m.name, " (deleted)") || strings.HasPrefix(m.name, "[anon_shmem:")
}

func (m mapping) begins(prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(m.name, prefix) })
}

func (m mapping) isLulls() bool { return m.begins("/dev/shm/lull-", "/memfd:lull") }

// readLazy returns the mappings whose missing pages a userfaultfd supplies. The kernel visits every page to say so.
func readLazy(pid int) (lazy []image.Range) {
	text, _ := os.ReadFile(proc.Path(pid, "smaps")) // it fails only if the process has ended
	var last mapping
	for line := range strings.Lines(string(text)) {
		if line[0] < 'A' || line[0] > 'Z' { // so it is none of a mapping's fields
			last, _ = parseMapping(line)
		} else if strings.HasPrefix(line, "VmFlags:") && slices.Contains(strings.Fields(line), "um") {
			lazy = add(lazy, last.Range)
		}
	}
	return lazy
}

// isMemory tells the program's memory and files from what belongs to the kernel, a device or lull.
func (m mapping) isMemory() bool {
	switch {
	case m.shared && m.isLulls():
		return false
	case m.begins("["):
		return m.begins("[heap]", "[stack", "[anon:", "[anon_shmem:")
	default:
		return m.begins("/dev/shm/", "/dev/zero", "/dev/hugepages") || !m.begins("anon_inode:", "socket:", "/dev/", "/sys/")
	}
}
