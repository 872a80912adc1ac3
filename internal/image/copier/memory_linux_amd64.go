package copier

import (
	"encoding/binary"
	"io"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/budget"
	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
)

const (
	wordSize = 8
	pageSize = 4096
	// The size of a block weighs the kernel's cost for each against the copying of neighbours.
	objectBlock, tableBlock = 256, 1024
	maxRanges               = 128 // of one system call
	// blockSteps is what reading a block costs in a budget, as one of many in a call.
	blockSteps = budget.ReadSteps / 4
)

func wordOf(data []byte, offset uint64) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }

func putWord(data []byte, word uint64) { binary.LittleEndian.PutUint64(data, word) }

// A source fills a buffer with the blocks at some addresses, and calls missing for each that it lacks.
type source func(buf []byte, addrs []uint64, missing func(addr uint64))

// readLive is the source for a running process.
func (p *Process) readLive(buf []byte, addrs []uint64, missing func(uint64)) {
	if p.remains != nil {
		p.remains.read(buf, addrs, missing)
		return
	}
	blockSize := len(buf) / len(addrs)
	var ranges [maxRanges]unix.RemoteIovec
	for len(addrs) > 0 {
		count, blocks := 0, 0
		for ; blocks < len(addrs) && count < len(ranges); blocks++ {
			if blocks > 0 && addrs[blocks] == addrs[blocks-1]+uint64(blockSize) {
				ranges[count-1].Len += blockSize
			} else {
				ranges[count] = unix.RemoteIovec{Base: uintptr(addrs[blocks]), Len: blockSize}
				count++
			}
		}
		local := []unix.Iovec{{Base: &buf[0], Len: uint64(blocks * blockSize)}}
		n, _ := unix.ProcessVMReadv(p.pid, local, ranges[:count], 0)
		done := max(n, 0) / blockSize
		if done < blocks { // the file can also read a process that has since made itself private
			if _, err := p.mem.ReadAt(buf[done*blockSize:][:blockSize], int64(addrs[done])); err != nil {
				missing(addrs[done])
			}
			done++
		}
		buf, addrs = buf[done*blockSize:], addrs[done:]
	}
}

// pages is a copy of some of a process's pages. It reports whether it has the one at addr.
type pages func(page *[pageSize]byte, addr uint64) bool

func (has pages) read(buf []byte, addrs []uint64, missing func(uint64)) {
	blockSize := len(buf) / len(addrs)
	var page [pageSize]byte
	for i, addr := range addrs {
		if has(&page, addr&^(pageSize-1)) {
			copy(buf[i*blockSize:][:blockSize], page[addr%pageSize:])
		} else {
			missing(addr)
		}
	}
}

// A memory reads each block once, and many in one call. It pays for every look and every block, and
// has nothing more to show once its budget is spent, so no walk through it can run away. It is for one goroutine.
type memory struct {
	limit   *budget.Budget
	source  source
	block   uint64         // the size of each
	blocks  map[uint64]int // offsets in bytes, or absent
	bytes   []byte
	pending []uint64
	joined  []byte
	last    struct {
		block uint64
		at    int
	}
	failed bool // some block could not be read
}

const absent = -1

func (m *memory) reset(from source, block uint64, limit *budget.Budget) {
	if m.blocks == nil {
		m.blocks = map[uint64]int{}
	}
	clear(m.blocks)
	m.limit, m.last.at = limit, absent
	m.source, m.block, m.bytes, m.pending, m.failed = from, block, m.bytes[:0], m.pending[:0], false
}

// isMemory reports whether a process could have a range. No sum of two numbers that pass can wrap.
func isMemory(addr, size uint64) bool {
	const end = 1 << goruntime.AddressBits
	return addr < end && size <= end-addr
}

// need adds a range to the next read. It reports false if that cannot be had.
func (m *memory) need(addr, size uint64) bool {
	if !isMemory(addr, size) || !m.limit.Work(1+size/m.block) {
		m.failed = m.failed || m.limit.Spent()
		return false
	}
	for block := addr &^ (m.block - 1); block < addr+size; block += m.block {
		if _, known := m.blocks[block]; known {
			continue
		}
		if !m.limit.Hold(m.block) || !m.limit.Work(blockSteps) {
			m.failed = true
			return false
		}
		m.blocks[block] = len(m.bytes) + len(m.pending)*int(m.block)
		m.pending = append(m.pending, block)
	}
	return true
}

// refresh reads a range again, and reports whether it could. It leaves the rest of its blocks as they were, if they were there.
func (m *memory) refresh(r image.Range, from io.ReaderAt) bool {
	if !isMemory(r.Addr, r.Size) || !m.limit.Hold(r.Size+2*m.block) {
		return false
	}
	now := make([]byte, r.Size)
	if _, err := m.limit.Reader(from).ReadAt(now, int64(r.Addr)); err != nil {
		return false
	}
	m.fetch()
	for addr := r.Addr; addr < r.End(); addr = (addr | (m.block - 1)) + 1 {
		block := addr &^ (m.block - 1)
		if at, known := m.blocks[block]; !known || at == absent {
			m.blocks[block], m.bytes = len(m.bytes), append(m.bytes, make([]byte, m.block)...)
		}
		copy(m.bytes[m.blocks[block]:][addr-block:m.block], now[addr-r.Addr:])
	}
	return true
}

func (m *memory) fetch() {
	if len(m.pending) == 0 {
		return
	}
	start := len(m.bytes)
	if end := start + len(m.pending)*int(m.block); end <= cap(m.bytes) {
		m.bytes = m.bytes[:end]
	} else {
		m.bytes = append(make([]byte, 0, 2*end), m.bytes...)[:end]
	}
	m.source(m.bytes[start:], m.pending, func(addr uint64) { m.blocks[addr], m.failed = absent, true })
	m.pending = m.pending[:0]
}

// view returns as much of the start of a range as there is. It lasts until the next view.
func (m *memory) view(addr, size uint64) []byte {
	if offset := addr & (m.block - 1); size <= m.block-offset && m.isRead(addr-offset) && m.limit.Work(1) { // as most are
		return m.bytes[m.last.at+int(offset):][:size]
	}
	if !m.need(addr, size) {
		return nil
	}
	m.fetch()
	return m.held(addr, size)
}

// isRead reports whether a block is there, and if so makes it the last.
func (m *memory) isRead(block uint64) bool {
	if m.last.at != absent && m.last.block == block {
		return true
	}
	at, known := m.blocks[block]
	if !known || at == absent || at >= len(m.bytes) { // it may be pending
		return false
	}
	m.last.block, m.last.at = block, at
	return true
}

// held is view for a range that has been read and paid for.
func (m *memory) held(addr, size uint64) []byte {
	m.joined = m.joined[:0]
	for end := addr + size; addr < end; {
		if !m.isRead(addr &^ (m.block - 1)) {
			break
		}
		part := m.bytes[m.last.at:][addr&(m.block-1) : m.block]
		if part = part[:min(uint64(len(part)), end-addr)]; uint64(len(part)) == size {
			return part
		}
		m.joined, addr = append(m.joined, part...), addr+uint64(len(part))
	}
	return m.joined
}

// number reads an unsigned integer of up to a word. It gives zero where there is no memory.
func (m *memory) number(addr, size uint64) uint64 {
	var word [wordSize]byte
	copy(word[:], m.view(addr, size))
	return wordOf(word[:], 0)
}

func (m *memory) word(addr uint64) uint64 { return m.number(addr, wordSize) }

func (m *memory) u32(addr uint64) uint64 { return m.number(addr, 4) }

// ReadAt implements io.ReaderAt.
func (m *memory) ReadAt(buf []byte, addr int64) (int, error) {
	n := copy(buf, m.view(uint64(addr), uint64(len(buf))))
	if n < len(buf) {
		return n, image.ErrNotCaptured
	}
	return n, nil
}

// An overlay reads call records through a memory, so that they are of the same moment as the stacks, and what that lacks from
// the process. A search of all goroutines goes past the memory, which would keep them all.
type overlay struct {
	first *memory
	room  int
	rest  io.ReaderAt
}

func (o *overlay) ReadAt(buf []byte, addr int64) (int, error) {
	if o.room -= max(len(buf), objectBlock); o.room >= 0 {
		if n, err := o.first.ReadAt(buf, addr); err == nil {
			return n, nil
		}
	}
	return o.rest.ReadAt(buf, addr)
}
