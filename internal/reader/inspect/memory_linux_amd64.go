package inspect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"lull.example/lull/internal/target"
)

const (
	wordSize = 8
	pageSize = 4096
	// maxCachedPages bounds the memory of one read, such as the scan of a large map.
	maxCachedPages = 4096
)

// maxReadTime is the longest that one call may spend reading a process. Tests raise it.
var maxReadTime = 5 * time.Second

// ErrExited says that the process has exited, or runs another program now.
var ErrExited = target.ErrExited

var (
	errNilPointer = errors.New("nil pointer dereference")
	errReadOnly   = errors.New("reading may not change the program")
	errTooSlow    = fmt.Errorf("reading took longer than the limit of %v: ask for a smaller part", maxReadTime)
	errMovedOn    = errors.New("the request went on before this was read")
)

// A memory is a process's memory as one call sees it: each page is read once.
// It speaks the addresses of the build's symbols. It is for one goroutine.
type memory struct {
	target  target.Process
	running bool // so it is read by the page, and each page once
	exe     *executable
	relocation

	pages    map[uint64]*[pageSize]byte // by the process's address
	deadline time.Time
	reads    int
	// unchanged, if set, reports whether the memory is still as it was at the
	// moment of interest. A page that is first read after that is refused.
	unchanged func() bool
	refused   int // how many were
	// recall, if set, is asked before a page is refused. It gets the page as it is
	// now, and reports whether it could make it as it was.
	recall func(page *[pageSize]byte, addr uint64) bool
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
	case !m.running:
		return m.readTarget(buf, addr)
	}
	for len(buf) > 0 {
		page := m.pages[addr&^(pageSize-1)]
		if page == nil {
			var err error
			if page, err = m.fetch(addr); err != nil {
				return err
			}
		}
		n := copy(buf, page[addr%pageSize:])
		buf, addr = buf[n:], addr+uint64(n)
	}
	return nil
}

// readTarget makes every failure final but those that concern one address.
func (m *memory) readTarget(buf []byte, addr uint64) error {
	_, err := m.target.ReadAt(buf, int64(addr))
	if errors.Is(err, target.ErrNotCaptured) {
		m.refused++
	} else if err != nil && !errors.Is(err, target.ErrUnmapped) {
		m.failure = err
	}
	return err
}

func (m *memory) fetch(addr uint64) (*[pageSize]byte, error) {
	start := addr &^ (pageSize - 1)
	page := sparePages.Get().(*[pageSize]byte)
	switch err := m.readTarget(page[:], start); {
	case m.failure != nil:
		return nil, err
	case m.unchanged != nil && !m.exe.isConstant(m.toSymbols(addr)) && !m.unchanged():
		if m.recall == nil || !m.recall(page, start) {
			m.refused++
			return nil, errMovedOn
		}
	case err != nil:
		return nil, target.Unmapped(addr)
	}
	if len(m.pages) >= maxCachedPages {
		m.forget()
	}
	m.pages[start] = page
	return page, nil
}

// ReadAt reads exact bytes at an address of the process.
func (m *memory) ReadAt(buf []byte, addr int64) (int, error) {
	if err := m.readExact(buf, uint64(addr)); err != nil {
		return 0, err
	}
	return len(buf), nil
}

// forget makes later reads see the process as it is then.
func (m *memory) forget() {
	for _, page := range m.pages {
		sparePages.Put(page)
	}
	clear(m.pages)
}

// Pages would be a third of all that the read of a stack allocates.
var sparePages = sync.Pool{New: func() any { return new([pageSize]byte) }}

func (m *memory) word(addr uint64) (uint64, error) {
	var buf [wordSize]byte
	_, err := m.ReadMemory(buf[:], addr)
	return binary.LittleEndian.Uint64(buf[:]), err
}

// WriteMemory implements proc.MemoryReadWriter.
func (m *memory) WriteMemory(uint64, []byte) (int, error) {
	return 0, errReadOnly
}

// Limits on what copyAhead copies.
const (
	aheadStackBytes = 32 << 10
	aheadPages      = 96
	aheadObject     = 128 // bytes searched for further pointers, in each object
)

// copyAhead reads the top of a stack, then the pages that it and roots point to,
// fewest pointers away first. It needs no symbols, so it never waits for another reader, and
// it lets a capture show its variables even if the thread soon goes on.
func (m *memory) copyAhead(stack span, roots []uint64) {
	const arenaBits = 40 // the Go heap lies within a terabyte of its stacks
	var queue []uint64
	seen := map[uint64]bool{}
	follow := func(addr uint64) {
		if (addr>>arenaBits == stack.start>>arenaBits || m.image.contains(addr)) && !stack.contains(addr) &&
			!m.exe.isConstant(addr) && !seen[addr] {
			seen[addr] = true
			queue = append(queue, addr)
		}
	}
	scan := func(addr, size uint64) {
		data := make([]byte, size&^(wordSize-1))
		if _, err := m.ReadMemory(data, addr&^(wordSize-1)); err == nil {
			for i := 0; i < len(data); i += wordSize {
				follow(binary.LittleEndian.Uint64(data[i:]))
			}
		}
	}
	for _, root := range roots {
		follow(root)
	}
	scan(stack.start, min(stack.end-stack.start, aheadStackBytes))
	for i := 0; i < min(len(queue), 8*aheadPages) && len(m.pages) < aheadPages; i++ {
		scan(queue[i], min(aheadObject, pageSize-queue[i]%pageSize))
	}
}
