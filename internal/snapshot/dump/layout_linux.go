package dump

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

const (
	// largestMapping leaves out the shadow memory of sanitizers, which would take seconds to list.
	largestMapping = 256 << 30
	// mappedFileBytes bounds what is taken of files that the process has mapped and read, as bbolt does.
	mappedFileBytes = 16 << 20
)

// Bits of an entry in /proc/PID/pagemap.
const (
	pageGuard   = 1 << 58
	pageOfFile  = 1 << 61
	pageSwapped = 1 << 62
	pagePresent = 1 << 63
)

// A layout says what is where in a process. Each list is in order.
type layout struct {
	mapped, zero []image.Range
	// wanted has what the process has written, and some of the files that it has read.
	wanted []image.Range
	// globals are the executable's variables.
	globals []image.Range
}

func add(ranges []image.Range, r image.Range) []image.Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].End() == r.Addr {
		ranges[last].Size += r.Size
		return ranges
	}
	return append(ranges, r)
}

func pageAt(addr uint64) image.Range { return image.Range{Addr: addr, Size: snapshot.PageSize} }

// readLayout wants no page that the process has never touched, since reading one would charge it to the process.
func readLayout(pid int) (l layout, err error) {
	maps, err := os.ReadFile(proc.Path(pid, "maps"))
	if err != nil {
		return l, err
	}
	pagemap, err := os.Open(proc.Path(pid, "pagemap"))
	if err != nil {
		return l, err
	}
	defer pagemap.Close()
	executable, _ := os.Readlink(proc.Path(pid, "exe")) // with none, its pages count as any file's
	entries, filePages := make([]uint64, 8<<10), mappedFileBytes/snapshot.PageSize
	for line := range strings.Lines(string(maps)) {
		fields := strings.SplitN(strings.TrimSpace(line), " ", 6) // addresses, permissions, offset, device, inode, name
		first, last, _ := strings.Cut(fields[0], "-")
		start, errStart := strconv.ParseUint(first, 16, 64)
		end, errEnd := strconv.ParseUint(last, 16, 64)
		if errStart != nil || errEnd != nil || len(fields) < 5 {
			return l, fmt.Errorf("unreadable mapping %q", line)
		}
		whole, name := image.Range{Addr: start, Size: end - start}, strings.TrimSpace(strings.Join(fields[5:], ""))
		mode, ofFile := fields[1], fields[4] != "0"
		l.mapped = add(l.mapped, whole)
		isData := mode == "rw-p"
		if n := len(l.globals); isData && (ofFile && name == executable || !ofFile && n == 1 && l.globals[0].End() == start) {
			l.globals = append(l.globals, whole)
		}
		if mode[0] != 'r' || mode[2] == 'x' && mode[1] != 'w' || whole.Size > largestMapping || !isMemory(name, mode[3] == 's') {
			continue
		}
		if isData && ofFile && name == executable { // the variables that still have their first values too
			l.wanted = add(l.wanted, whole)
			continue
		}
		for addr := start; addr < end; {
			batch := entries[:min(uint64(len(entries)), (end-addr)/snapshot.PageSize)]
			if _, err := pagemap.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&batch[0])), 8*len(batch)), int64(addr/snapshot.PageSize*8)); err != nil {
				return l, err
			}
			for _, entry := range batch {
				switch touched := entry&(pagePresent|pageSwapped) != 0; {
				case !touched && !ofFile:
					l.zero = add(l.zero, pageAt(addr))
				case !touched, entry&pageGuard != 0:
				case entry&pageOfFile == 0:
					l.wanted = add(l.wanted, pageAt(addr))
				case name != executable && filePages > 0:
					l.wanted, filePages = add(l.wanted, pageAt(addr)), filePages-1
				}
				addr += snapshot.PageSize
			}
		}
	}
	return l, nil
}

// isMemory tells the program's memory and files from what belongs to the kernel, a device or lull.
func isMemory(name string, isShared bool) bool {
	begins := func(prefixes ...string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}
	if isShared && begins("/dev/shm/lull-", "/memfd:lull") {
		return false
	}
	return begins("/dev/shm/", "/dev/zero") || !begins("[v", "anon_inode:", "socket:", "/dev/", "/sys/")
}
