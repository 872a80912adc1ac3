package spill

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/statefile"
)

// leastBytes is well over the size from which Go gives a slice pages of its own.
const leastBytes = 256 << 10

var spilled atomic.Int64

// Bytes returns how much of the heap is in files. The collector still counts that as live.
func Bytes() int64 { return spilled.Load() }

// NewFile makes a file with no name on a folder's disk, if that has room for some bytes. The file goes once it is closed and unmapped.
func NewFile(dir string, size int64) (*os.File, error) {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) == nil && disk.Type == unix.TMPFS_MAGIC {
		return nil, errors.New("its folder is in memory")
	}
	if err := statefile.CheckRoom(dir, size, "symbols"); err != nil {
		return nil, err
	}
	return os.OpenFile(dir, unix.O_TMPFILE|os.O_RDWR, 0o600)
}

// Move puts a large slice's pages in a file of a folder, and returns the part that it has moved. Others may read the slice meanwhile.
// The slice must be all of an allocation, must never be written again, and can be moved only once.
func Move(data []byte, dir string) (moved []byte, _ error) {
	page, start := os.Getpagesize(), unsafe.SliceData(data)
	size := len(data) / page * page
	if size < leastBytes || uintptr(unsafe.Pointer(start))%uintptr(page) != 0 {
		return nil, nil
	}
	file, err := NewFile(dir, int64(size))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Write(data[:size]); err != nil {
		return nil, err
	}
	if err := mapOver(start, size, int(file.Fd()), 0); err != nil {
		return nil, err
	}
	spilled.Add(int64(size))
	// A cleanup would come too late: only a finalizer runs before the memory can be used again.
	runtime.SetFinalizer(start, func(start *byte) {
		_ = mapOver(start, size, -1, unix.MAP_ANONYMOUS) // the file's mapping is private and writable, so the heap could use it too
		spilled.Add(-int64(size))
	})
	return data[:size], nil
}

// mapOver replaces a mapping in one step, so that no thread finds a hole.
func mapOver(start *byte, size, fd, flags int) error {
	const readWrite, over = unix.PROT_READ | unix.PROT_WRITE, unix.MAP_PRIVATE | unix.MAP_FIXED
	// unix.MmapPtr would make a pointer of the result, which the race detector refuses in the heap.
	if _, _, errno := unix.Syscall6(unix.SYS_MMAP, uintptr(unsafe.Pointer(start)), uintptr(size), readWrite, uintptr(over|flags), uintptr(fd), 0); errno != 0 {
		return os.NewSyscallError("mmap", errno)
	}
	return nil
}

// Release gives back the pages of what Move has returned, or of any mapped file that was never written. The next read maps them again.
func Release(mapped []byte) {
	if len(mapped) > 0 {
		_ = unix.Madvise(mapped, unix.MADV_DONTNEED) // or else they stay
	}
}
