package proc

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A MappedFile is a file as a line of a process's maps describes it.
type MappedFile struct {
	Start, End    uint64
	Device, Inode string
	Path          string
}

// Open opens the very file that a process has mapped. The process's user may have made its path lead to
// a file that only the caller may read, a device or a pipe, so a path counts only if it leads to the same file.
func (m MappedFile) Open(pid int) (*os.File, error) {
	exact := Path(pid, fmt.Sprintf("map_files/%x-%x", m.Start, m.End)) // needs CAP_SYS_ADMIN or CAP_CHECKPOINT_RESTORE
	// A path in maps is the process's own if it has another mount namespace, but ours after a chroot.
	for _, path := range []string{exact, Path(pid, "root") + m.Path, m.Path} {
		fd, stat, ok := openRegular(path)
		if !ok {
			continue
		}
		if path == exact || m.hasStat(&stat) || m.isMappedLike(fd) {
			return os.NewFile(uintptr(fd), m.Path), nil
		}
		_ = unix.Close(fd)
	}
	return nil, fmt.Errorf("%s has been replaced or removed since it was loaded, or may not be read: %w", m.Path, os.ErrNotExist)
}

func openRegular(path string) (fd int, stat unix.Stat_t, ok bool) {
	place, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0) // so that no device or pipe is opened
	if err != nil {
		return 0, stat, false
	}
	defer unix.Close(place)
	if unix.Fstat(place, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return 0, stat, false
	}
	fd, err = unix.Open(fmt.Sprint("/proc/self/fd/", place), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	return fd, stat, err == nil
}

func (m MappedFile) hasStat(stat *unix.Stat_t) bool {
	return m.Inode == strconv.FormatUint(stat.Ino, 10) && m.Device == fmt.Sprintf("%02x:%02x", unix.Major(stat.Dev), unix.Minor(stat.Dev))
}

// isMappedLike maps a file to see what maps calls it. On overlayfs and btrfs, stat has other numbers.
func (m MappedFile) isMappedLike(fd int) bool {
	page, err := unix.Mmap(fd, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(page) }()
	maps, _ := os.ReadFile("/proc/self/maps")
	_, line, _ := strings.Cut("\n"+string(maps), fmt.Sprintf("\n%08x-", uintptr(unsafe.Pointer(&page[0]))))
	fields := strings.SplitN(line, " ", 6) // end, permissions, offset, device, inode, name
	return len(fields) == 6 && fields[3] == m.Device && fields[4] == m.Inode
}
