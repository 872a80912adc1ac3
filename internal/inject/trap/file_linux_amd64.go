package trap

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The file has no holes but in its last ring. So a full file system fails the call
// that grows it, and never a later write. What lies past its end takes no memory,
// even in a process that locks all that it maps.

const heapAt = uint32(unsafe.Sizeof(sharedFile{}))

// A mapping is the agent's view of the file.
type mapping struct {
	*sharedFile
	bytes []byte
	file  *os.File
	size  atomic.Uint32
	// filled is one more than the number of a page of hits that was found to have memory in the last ring.
	filled atomic.Uint64
}

func mapShared(f *os.File, size int) ([]byte, error) {
	bytes, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", f.Name(), err)
	}
	return bytes, nil
}

// reserve gives memory to a part of a file, which grows if need be.
func reserve(f *os.File, at, size int64) error {
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(int(f.Fd()), 0, at, size)
	}
	if err != nil {
		return fmt.Errorf("no room for breakpoints (%w): free some space in %s", err, filepath.Dir(filepath.Dir(f.Name())))
	}
	return nil
}

func mapFile(path string, flags int) (*mapping, error) {
	f, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	bytes, err := mapShared(f, fileLimit)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &mapping{sharedFile: (*sharedFile)(unsafe.Pointer(&bytes[0])), bytes: bytes, file: f}, nil
}

// createFile replaces any file at path, which an earlier process may still have mapped.
func createFile(path string) (*mapping, error) {
	_ = os.Remove(path)
	m, err := mapFile(path, os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	if err := m.extend(heapAt); err != nil {
		return nil, errors.Join(err, m.close(), os.Remove(path))
	}
	h := &m.header
	h.magic, h.nonce, h.heapEnd = fileMagic, rand.Uint64()|1<<63, heapAt // no address looks like the nonce
	h.parkLimit.Store(int64(DefaultParkLimit))
	m.notesWord().Store(noNotesYet)
	return m, nil
}

var errForeign = errors.New("its breakpoint file is damaged, or of another version of lull; restart the service")

func openFile(path string) (*mapping, error) {
	m, err := mapFile(path, 0)
	if err != nil {
		return nil, err
	}
	info, err := m.file.Stat()
	if err != nil || info.Size() < int64(heapAt) || info.Size() > fileLimit || m.header.magic != fileMagic {
		return nil, errors.Join(errForeign, err, m.close())
	}
	m.size.Store(uint32(info.Size()))
	return m, nil
}

func (m *mapping) close() error { return errors.Join(unix.Munmap(m.bytes), m.file.Close()) }

func roundUp(n, unit uint32) uint32 { return (n + unit - 1) / unit * unit }

// extend makes the file reach to end.
func (m *mapping) extend(end uint32) error {
	size, end := m.size.Load(), roundUp(end, pageBytes)
	if end <= size {
		return nil
	}
	if err := reserve(m.file, int64(size), int64(end-size)); err != nil {
		return err
	}
	m.size.Store(end)
	return nil
}

var errHeapFull = errors.New("the process has no room for more breakpoints or strings; clear some, or restart it")

// grow returns the offset of a block that has never been used.
func (m *mapping) grow(size uint32) (uint32, error) {
	at := roundUp(m.header.heapEnd, entryBytes)
	if uint64(at)+uint64(size) > fileLimit {
		return 0, errHeapFull
	}
	if err := m.extend(at + size); err != nil {
		return 0, err
	}
	m.header.heapEnd = at + size
	return at, nil
}

// growHole is grow for whole pages that have no memory yet.
func (m *mapping) growHole(size uint32) (uint32, error) {
	at := m.size.Load()
	if at+size > fileLimit {
		return 0, errHeapFull
	}
	if err := m.file.Truncate(int64(at + size)); err != nil {
		return 0, err
	}
	m.size.Store(at + size)
	m.header.heapEnd = at + size
	return at, nil
}

// inHeap returns nil for an offset outside the heap: the process can write to
// the file, and must not be able to crash the agent.
func inHeap[T any](m *mapping, at uint32) *T {
	var t *T
	if at < heapAt || uint64(at)+uint64(unsafe.Sizeof(*t)) > uint64(m.size.Load()) || uintptr(at)%unsafe.Alignof(*t) != 0 {
		return nil
	}
	return (*T)(unsafe.Pointer(&m.bytes[at]))
}

func (m *mapping) offsetOf(s *site) uint32 {
	return uint32(uintptr(unsafe.Pointer(s)) - uintptr(unsafe.Pointer(m.sharedFile)))
}

// bytesOf is the memory of a value that holds no pointers.
func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
