package proc

import (
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Memory is how many bytes this process may use: the machine's, or the least limit of its cgroups.
func Memory() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // it fails only for a bad address
	limit := int64(info.Totalram) * int64(info.Unit)
	for _, dir := range cgroupFolders() {
		text, _ := os.ReadFile(path.Join(dir, "memory.max"))
		if bytes, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limit = min(limit, bytes)
		}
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
func SpareMemory() int64 {
	number := func(file, after string) (n int64, found bool) {
		text, _ := os.ReadFile(file)
		_, rest, _ := strings.Cut(string(text), after)
		_, err := fmt.Sscan(rest, &n)
		return n, err == nil
	}
	kilobytes, _ := number("/proc/meminfo", "MemAvailable:")
	spare := kilobytes << 10
	for _, dir := range cgroupFolders() {
		if limit, limited := number(path.Join(dir, "memory.max"), ""); limited {
			used, _ := number(path.Join(dir, "memory.current"), "")
			idleCache, _ := number(path.Join(dir, "memory.stat"), "\ninactive_file")
			spare = min(spare, limit-used+idleCache)
		}
	}
	return max(0, spare)
}

// cgroupFolders returns this process's cgroup and those above it.
func cgroupFolders() (folders []string) {
	groups, _ := os.ReadFile("/proc/self/cgroup")
	_, group, _ := strings.Cut(string(groups), "0::")
	for dir := path.Clean("/" + strings.TrimSpace(group)); ; dir = path.Dir(dir) {
		if folders = append(folders, path.Join("/sys/fs/cgroup", dir)); dir == "/" {
			return folders
		}
	}
}

// Written is how many bytes of a process's memory are its own and resident, or 0 if it has gone.
func Written(pid int) int {
	var size, resident, shared int
	text, _ := os.ReadFile(Path(pid, "statm"))
	_, _ = fmt.Sscan(string(text), &size, &resident, &shared)
	return (resident - shared) * os.Getpagesize()
}
