package memory

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/target"
)

const (
	wordSize = 8
	pageSize = 4096
)

// MaxReadTime is the longest that one call may spend reading a process. Tests raise it.
var MaxReadTime = 5 * time.Second

// slowestRead is how many times longer it may take while it waits for a core or for its host.
const slowestRead = 8

var (
	errNilPointer = errors.New("nil pointer dereference")
	errTooSlow    = fmt.Errorf("reading took longer than the limit of %v: ask for a smaller part", MaxReadTime)
)

// A View is a process's memory as one reading sees it. It takes the addresses of the process and
// those of the build's symbols. It is for one goroutine.
type View struct {
	File *File
	Relocation

	target    target.Process
	began     time.Time
	cpuBefore time.Duration // at the first look at the clocks, or 0
	reads     int
	refused   int
	failure   error
}

// NewView begins a reading of a process that runs a file.
func NewView(process target.Process, file *File, relocation Relocation) *View {
	return &View{File: file, Relocation: relocation, target: process, began: time.Now()}
}

// Identity is the process's.
func (m *View) Identity() target.Identity { return m.target.Identity() }

// Failure says why all further reads fail, if they do. An answer that was made meanwhile may rest on that.
func (m *View) Failure() error { return m.failure }

// Refused counts the reads of memory that a copy lacks.
func (m *View) Refused() int { return m.refused }

// Read reads the bytes as the process has them, with no word relocated.
func (m *View) Read(buf []byte, addr uint64) error {
	if m.reads++; m.reads%1024 == 0 && m.isOverdue() {
		m.failure = errTooSlow
	}
	if m.failure != nil {
		return m.failure
	}
	addr = m.ToProcess(addr)
	switch {
	case addr < pageSize:
		return errNilPointer
	case m.File.readConstant(buf, m.ToSymbols(addr), m.Relocation):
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

// Prefetch asks at once for some ranges of the process, but for those that the binary has.
func (m *View) Prefetch(ranges []target.Range) {
	m.target.Prefetch(slices.DeleteFunc(ranges, func(r target.Range) bool { return m.File.IsConstant(m.ToSymbols(r.Addr)) }))
}

// ReadAt reads exact bytes at an address of the process.
func (m *View) ReadAt(buf []byte, addr int64) (int, error) {
	if err := m.Read(buf, uint64(addr)); err != nil {
		return 0, err
	}
	return len(buf), nil
}

// Renew gives the reading all of its time again.
func (m *View) Renew() { m.began, m.cpuBefore = time.Now(), 0 }

// isOverdue spares a small reading that has only waited: a reader yields its cores to any service.
func (m *View) isOverdue() bool {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // without it, the longer limit holds
	cpu, took := time.Duration(now.Nano()), time.Since(m.began)
	m.cpuBefore = cmp.Or(m.cpuBefore, cpu)
	return min(took, cpu-m.cpuBefore) > MaxReadTime || took > slowestRead*MaxReadTime
}

// Word reads one as the symbols would have it.
func (m *View) Word(addr uint64) (uint64, error) {
	var buf [wordSize]byte
	err := m.Read(buf[:], addr)
	return m.ToSymbols(binary.LittleEndian.Uint64(buf[:])), err
}
