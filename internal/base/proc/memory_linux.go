package proc

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Memory is how many bytes this process may use: the machine's, or the least limit of its cgroups.
func Memory() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // it fails only for a bad address
	limit := int64(info.Totalram) * int64(info.Unit)
	for _, group := range memoryGroups(os.DirFS("/"), "self") {
		limit = min(limit, group.limit)
	}
	return limit
}

// MemoryFile makes a file that is on no disk, and goes when it is closed.
func MemoryFile(name string) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// SpareMemory is how many more bytes this process can take before the machine, or one of its cgroups, runs out.
func SpareMemory() int64 { return spareMemory(os.DirFS("/")) }

// SpareMemoryOf is that for another process.
func SpareMemoryOf(pid int) int64 { return spareMemoryOf(os.DirFS("/"), strconv.Itoa(pid)) }

// recentSpare has the readings of the last recentAge, by the text of /proc/PID/cgroup.
var recentSpare struct {
	sync.Mutex
	byCgroups map[string]int64
	began     time.Time
}

const recentAge = 100 * time.Millisecond

// RecentSpareMemoryOf lets processes in the same cgroups share a reading, which takes about a millisecond. One of under a GiB is always fresh.
func RecentSpareMemoryOf(pid int) int64 {
	cgroups, _ := Read(pid, "cgroup") // one that has ended needs no answer
	r := &recentSpare
	r.Lock()
	defer r.Unlock()
	if time.Since(r.began) > recentAge {
		r.byCgroups, r.began = map[string]int64{}, time.Now()
	}
	if r.byCgroups[string(cgroups)] < 1<<30 {
		r.byCgroups[string(cgroups)] = SpareMemoryOf(pid)
	}
	return r.byCgroups[string(cgroups)]
}

// MachineSpareMemory is that with no regard to cgroups.
func MachineSpareMemory() int64 { return availableMemory(os.DirFS("/")) }

func availableMemory(root fs.FS) int64 {
	kilobytes, _ := numberIn(root, "proc/meminfo", "MemAvailable:")
	return kilobytes << 10
}

func spareMemory(root fs.FS) int64 { return spareMemoryOf(root, "self") }

func spareMemoryOf(root fs.FS, process string) int64 {
	spare := availableMemory(root)
	for _, group := range memoryGroups(root, process) {
		spare = min(spare, group.limit-group.used)
	}
	return max(0, spare)
}

// numberIn reads the number after a label that begins a line, or the first in a file if there is no label.
func numberIn(root fs.FS, file, label string) (n int64, found bool) {
	text, _ := fs.ReadFile(root, file)
	_, rest, _ := strings.Cut("\n"+string(text), "\n"+label)
	_, err := fmt.Sscan(rest, &n)
	return n, err == nil
}

// A memoryGroup is a cgroup with a limit. What it has used leaves out the cache that the kernel would drop first.
type memoryGroup struct{ limit, used int64 }

// cgroupFiles says where one version of cgroups has those numbers.
type cgroupFiles struct {
	limits          [][2]string // a file, and a label in it
	used, idleCache string
}

var (
	// In a container, only memory.stat shows the limits of the groups above.
	cgroupV1 = cgroupFiles{
		[][2]string{{"memory.limit_in_bytes"}, {"memory.stat", "hierarchical_memory_limit "}},
		"memory.usage_in_bytes", "total_inactive_file ",
	}
	// Past memory.high, the kernel stalls all the group's processes.
	cgroupV2 = cgroupFiles{[][2]string{{"memory.max"}, {"memory.high"}}, "memory.current", "inactive_file "}
)

// memoryGroups returns those that limit a process.
func memoryGroups(root fs.FS, process string) (groups []memoryGroup) {
	dirs, isVersion1 := cgroups(root, process, "memory")
	files := cgroupV2
	if isVersion1 {
		files = cgroupV1
	}
	for _, dir := range dirs {
		groups = append(groups, files.read(root, dir)...)
	}
	return groups
}

func (c cgroupFiles) read(root fs.FS, dir string) (groups []memoryGroup) {
	for _, place := range c.limits {
		if limit, limited := numberIn(root, path.Join(dir, place[0]), place[1]); limited {
			used, _ := numberIn(root, path.Join(dir, c.used), "")
			idleCache, _ := numberIn(root, path.Join(dir, "memory.stat"), c.idleCache)
			groups = append(groups, memoryGroup{limit, max(0, used-idleCache)})
		}
	}
	return groups
}

// Written is how many bytes of a process's memory are its own and resident, or 0 if it has gone.
func Written(pid int) int {
	var size, resident, shared int
	text, _ := os.ReadFile(Path(pid, "statm"))
	_, _ = fmt.Sscan(string(text), &size, &resident, &shared)
	return (resident - shared) * os.Getpagesize()
}
