package interp

import (
	"encoding/binary"

	"lull.example/lull/internal/target"
)

// Memory is a process's memory, or a copy of some of it.
type Memory interface {
	// Read fills buf from an address of the process, or fails.
	Read(buf []byte, addr uint64) error
	// Prefetch says what may be read next.
	Prefetch([]target.Range)
}

const (
	// pageSize is the unit in which memory travels to a reader, so reading a whole page costs no more than a byte of it.
	pageSize = target.BlockSize
	// nilBytes is how far from zero the runtime takes a fault for a nil pointer.
	nilBytes = 4096
	wordSize = 8
	// maxTouched bounds all the memory that a machine holds.
	maxTouched = 64 << 20
)

type page struct {
	number uint64
	contents
	fetched bool // the source was asked for all of it
	written bool
	read    uint64 // a bit for each word
	savedIn int    // the last call that put it in the undo log
}

type contents struct {
	have  [pageSize / 64]uint64 // a bit for each byte, unless it is whole
	whole bool
	data  [pageSize]byte
}

func (p *page) noteRead(start, end uint64) {
	p.read |= 1<<((end+wordSize-1)/wordSize) - 1<<(start/wordSize)
}

func (c *contents) has(at uint64) bool { return c.whole || c.have[at/64]>>(at%64)&1 != 0 }

func (c *contents) mark(start, end uint64) {
	for at := start; at < end && !c.whole; at++ {
		c.have[at/64] |= 1 << (at % 64)
	}
}

// A memory is a copy-on-write view of a process.
type memory struct {
	source Memory
	// own is where the machine's stacks and heap lie. They start as zeros.
	own, span uint64
	// preset fills in the bytes of a new page that do not come from the process.
	preset func(*page)
	// expect is told of an address that is about to be fetched.
	expect func(addr uint64)
	// observe, if it is not nil, is told of each read and write of the code's.
	observe func(addr, size uint64, writes bool)

	pages  map[uint64]*page
	recent [512]*page
	call   int // negative if no write is ever taken back
	undo   []savedPage
	fresh  uint64 // the first page of the heap that no earlier call has used
}

type savedPage struct {
	*page
	before page
}

func (m *memory) isOwn(addr uint64) bool { return addr-m.own < m.span }

func (m *memory) page(addr uint64) *page {
	if p := m.recent[addr/pageSize%uint64(len(m.recent))]; p != nil && p.number == addr/pageSize {
		return p
	}
	return m.findPage(addr)
}

func (m *memory) findPage(addr uint64) *page {
	if addr < nilBytes {
		panic(signal{sigsegv, addr})
	}
	number := addr / pageSize
	p := m.pages[number]
	if p == nil {
		if len(m.pages) >= maxTouched/pageSize {
			refuse(ErrLimit, "it touches over %d MiB", maxTouched>>20)
		}
		if p = (&page{number: number}); m.isOwn(addr) {
			p.whole = true
		} else {
			m.preset(p)
		}
		m.pages[number] = p
	}
	m.recent[number%uint64(len(m.recent))] = p
	return p
}

// readable returns up to size bytes, as far as the end of their page.
func (m *memory) readable(addr, size uint64) []byte {
	p, start := m.page(addr), addr%pageSize
	end := start + min(size, pageSize-start)
	if err := m.fill(p, start, end); err != nil {
		panic(refusal{err})
	}
	if p.noteRead(start, end); m.observe != nil {
		m.observe(addr, end-start, false)
	}
	return p.data[start:end]
}

// present is readable for a routine that may not need all the bytes. It returns at least one.
func (m *memory) present(addr, size uint64) []byte {
	p, start := m.page(addr), addr%pageSize
	if end := start + min(size, pageSize-start); m.fill(p, start, end) == nil {
		p.noteRead(start, end)
		return p.data[start:end]
	}
	return m.readable(addr, 1)
}

// fill gets the bytes that a page lacks in a range: with all the page if the source has that, or else alone.
func (m *memory) fill(p *page, start, end uint64) error {
	for ; start < end && !p.whole; start++ {
		if p.has(start) {
			continue
		}
		if !p.fetched && m.fetch(p) {
			return nil
		}
		stop := start + 1
		for stop < end && !p.has(stop) {
			stop++
		}
		if err := m.source.Read(p.data[start:stop], p.number*pageSize+start); err != nil {
			return err
		}
		p.mark(start, stop)
	}
	return nil
}

func (m *memory) fetch(p *page) (whole bool) {
	p.fetched = true
	m.expect(p.number * pageSize)
	before := p.contents
	whole = m.source.Read(p.data[:], p.number*pageSize) == nil
	if before.have != [len(p.have)]uint64{} {
		for at := range uint64(pageSize) {
			if before.has(at) {
				p.data[at] = before.data[at]
			}
		}
	}
	p.whole = whole
	return whole
}

// writable returns up to size bytes, as far as the end of their page, which the caller must fill.
func (m *memory) writable(addr, size uint64) []byte {
	p, start := m.page(addr), addr%pageSize
	if p.savedIn != m.call {
		if m.call >= 0 && !m.isDisposable(addr) {
			m.undo = append(m.undo, savedPage{p, *p})
		}
		p.savedIn, p.written = m.call, true
	}
	end := start + min(size, pageSize-start)
	if m.observe != nil {
		m.observe(addr, end-start, true)
	}
	p.mark(start, end)
	return p.data[start:end]
}

// isDisposable reports whether nothing will refer to a page if this call fails.
func (m *memory) isDisposable(addr uint64) bool {
	return m.isOwn(addr) && (addr >= m.fresh || addr-m.own-systemStack < heapStart-systemStack)
}

// begin starts a call, whose writes rollBack takes back. It takes the first free address of the heap.
func (m *memory) begin(free uint64) {
	m.call, m.undo, m.fresh = m.call+1, m.undo[:0], (free+pageSize-1)&^(pageSize-1)
}

func (m *memory) rollBack() {
	for _, saved := range m.undo {
		*saved.page = saved.before
	}
}

func (m *memory) read(buf []byte, addr uint64) {
	for len(buf) > 0 {
		n := copy(buf, m.readable(addr, uint64(len(buf))))
		buf, addr = buf[n:], addr+uint64(n)
	}
}

func (m *memory) write(buf []byte, addr uint64) {
	for len(buf) > 0 {
		n := copy(m.writable(addr, uint64(len(buf))), buf)
		buf, addr = buf[n:], addr+uint64(n)
	}
}

// load reads a number of up to eight bytes.
func (m *memory) load(addr uint64, size uint8) uint64 {
	if p, at := m.page(addr), addr%pageSize; p.whole && at <= pageSize-wordSize {
		if p.read |= 1 << (at / wordSize % 64); m.observe != nil {
			m.observe(addr, uint64(size), false)
		}
		return binary.LittleEndian.Uint64(p.data[at:]) & mask(size)
	}
	var buf [wordSize]byte
	m.read(buf[:size], addr)
	return binary.LittleEndian.Uint64(buf[:])
}

func (m *memory) store(addr uint64, size uint8, v uint64) {
	if p, at := m.page(addr), addr%pageSize; p.whole && p.savedIn == m.call && at <= pageSize-wordSize {
		if m.observe != nil {
			m.observe(addr, uint64(size), true)
		}
		old := binary.LittleEndian.Uint64(p.data[at:])
		binary.LittleEndian.PutUint64(p.data[at:], old&^mask(size)|v&mask(size))
		return
	}
	var buf [wordSize]byte
	binary.LittleEndian.PutUint64(buf[:], v)
	m.write(buf[:size], addr)
}

func (m *memory) word(addr uint64) uint64 { return m.load(addr, wordSize) }

func (m *memory) setWord(addr, v uint64) { m.store(addr, wordSize, v) }

// Holds reports whether the calls have allocated or written any of a range, or memory close to it.
func (m *memory) Holds(addr, size uint64) bool {
	for number := addr / pageSize; number <= (addr+size-1)/pageSize; number++ {
		if p := m.pages[number]; p != nil && p.written {
			return true
		}
	}
	return m.isOwn(addr)
}

// Read reads memory as the calls so far have left it.
func (m *memory) Read(buf []byte, addr uint64) error {
	for len(buf) > 0 {
		n := min(uint64(len(buf)), pageSize-addr%pageSize)
		switch p := m.pages[addr/pageSize]; {
		case p != nil && (p.written || m.isOwn(addr)):
			if err := m.fill(p, addr%pageSize, addr%pageSize+n); err != nil {
				return err
			}
			copy(buf, p.data[addr%pageSize:])
		case m.isOwn(addr):
			clear(buf[:n])
		default:
			if err := m.source.Read(buf[:n], addr); err != nil {
				return err
			}
		}
		buf, addr = buf[n:], addr+n
	}
	return nil
}

// Changed reports whether the calls may have left any of the process's memory different. A lock that was taken and released is not.
func (m *memory) Changed() bool {
	for _, p := range m.pages {
		if !p.written || m.isOwn(p.number*pageSize) {
			continue
		}
		original := &page{number: p.number}
		m.preset(original)
		preset := original.contents
		for at := range uint64(pageSize) {
			if p.has(at) && !preset.has(at) && (m.fill(original, at, at+1) != nil || original.data[at] != p.data[at]) {
				return true
			}
		}
	}
	return false
}
