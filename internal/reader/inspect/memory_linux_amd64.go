package inspect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/target"
)

const (
	wordSize = 8
	pageSize = 4096
)

// maxReadTime is the longest that one call may spend reading a process. Tests raise it.
var maxReadTime = 5 * time.Second

// ErrExited says that the process has exited, or runs another program now.
var ErrExited = target.ErrExited

var (
	errNilPointer = errors.New("nil pointer dereference")
	errReadOnly   = errors.New("reading may not change the program")
	errTooSlow    = fmt.Errorf("reading took longer than the limit of %v: ask for a smaller part", maxReadTime)
)

// A memory is a process's memory as one call sees it. It speaks the addresses of
// the build's symbols. It is for one goroutine.
type memory struct {
	target target.Process
	exe    *executable
	relocation

	deadline time.Time
	reads    int
	refused  int // how many were of memory that was not captured
	// failure is why all further reads fail.
	failure error
}

// ReadMemory implements proc.MemoryReader.
func (m *memory) ReadMemory(buf []byte, addr uint64) (int, error) {
	if m.exe.isCode(addr) {
		return m.exe.ReadMemory(buf, addr)
	}
	if err := m.readExact(buf, addr); err != nil {
		return 0, err
	}
	m.convert(buf, addr, m.toSymbols)
	return len(buf), nil
}

// readExact reads the bytes as the process has them, with no word relocated.
func (m *memory) readExact(buf []byte, addr uint64) error {
	if m.reads++; m.reads%1024 == 0 && time.Now().After(m.deadline) {
		m.failure = errTooSlow
	}
	if m.failure != nil {
		return m.failure
	}
	addr = m.toProcess(addr)
	switch {
	case addr < pageSize:
		return errNilPointer
	case m.exe.readConstant(buf, m.toSymbols(addr), m.relocation):
		return nil
	}
	// Every failure is final, but those that concern one address.
	_, err := m.target.ReadAt(buf, int64(addr))
	if errors.Is(err, target.ErrNotCaptured) {
		m.refused++
	} else if err != nil && !errors.Is(err, target.ErrUnmapped) {
		m.failure = err
	}
	return err
}

// prefetch asks at once for some ranges of the process, but for those that the binary has.
func (m *memory) prefetch(ranges []target.Range) {
	m.target.Prefetch(slices.DeleteFunc(ranges, func(r target.Range) bool { return m.exe.isConstant(m.toSymbols(r.Addr)) }))
}

// ReadAt reads exact bytes at an address of the process.
func (m *memory) ReadAt(buf []byte, addr int64) (int, error) {
	if err := m.readExact(buf, uint64(addr)); err != nil {
		return 0, err
	}
	return len(buf), nil
}

func (m *memory) word(addr uint64) (uint64, error) {
	var buf [wordSize]byte
	_, err := m.ReadMemory(buf[:], addr)
	return binary.LittleEndian.Uint64(buf[:]), err
}

// WriteMemory implements proc.MemoryReadWriter.
func (m *memory) WriteMemory(uint64, []byte) (int, error) {
	return 0, errReadOnly
}
