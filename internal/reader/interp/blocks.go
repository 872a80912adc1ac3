package interp

import (
	"sync"
	"sync/atomic"
)

// A block is instructions that run one after another. Only its links ever change.
type block struct {
	addr uint64 // in the file
	hook hook
	// onward is the hook for a Copy.
	onward copyHook
	code   []instruction
	// next has the first two blocks that have followed it, which spares most of them the table.
	next [2]atomic.Pointer[block]
}

// A blockCache keeps a module's decoded code. A short run spends most of its time waiting for memory, so blocks lie in the
// order in which they first ran. Its zero value is ready, and it is safe for concurrent use.
type blockCache struct {
	// table has each block in one of two places. A newer block may take an older one's.
	table [1 << blockBits]atomic.Pointer[block]

	mu         sync.Mutex // guards the rest
	spare      []block
	spareCode  []instruction
	text       [textWindows]textWindow
	lastWindow int
}

// A textWindow is some of the file's code that was read lately.
type textWindow struct {
	addr uint64
	data []byte
}

const (
	blockBits = 16
	// A block is decoded from at most blockBytes.
	blockBytes, windowBytes, textWindows = 256, 2048, 16
	// blocksAtOnce and codeAtOnce are how many blocks and instructions are allocated together.
	blocksAtOnce, codeAtOnce = 128, 512
)

// after returns the block at an address, which has followed another unless that is nil.
func (m *module) after(last *block, addr uint64) *block {
	if last == nil {
		return m.block(addr)
	}
	for i := range last.next {
		switch next := last.next[i].Load(); {
		case next == nil:
			next = m.block(addr)
			last.next[i].Store(next)
			return next
		case next.addr == addr:
			return next
		}
	}
	return m.block(addr)
}

// block returns the code at an address. That comes from the file, since the process's has breakpoints in it.
func (m *module) block(addr uint64) *block {
	const scatter = 0x9e3779b97f4a7c15
	i, table := addr*scatter>>(64-blockBits), &m.blocks.table
	first := table[i].Load()
	if first != nil && first.addr == addr {
		return first
	}
	if second := table[i^1].Load(); second != nil && second.addr == addr {
		return second
	}
	b := m.decodeAt(addr)
	if table[i].Store(b); first != nil {
		table[i^1].Store(first)
	}
	return b
}

func (m *module) decodeAt(addr uint64) *block {
	c := &m.blocks
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.spare) == 0 {
		c.spare = make([]block, blocksAtOnce)
	}
	if len(c.spareCode) < maxBlock {
		c.spareCode = make([]instruction, codeAtOnce)
	}
	b := &c.spare[0]
	b.addr, b.hook, b.onward, b.code = addr, m.hooks[addr], m.copyHooks[addr], decodeBlock(m.textAt(addr), c.spareCode[:0])
	c.spare, c.spareCode = c.spare[1:], c.spareCode[len(b.code):]
	return b
}

// textAt returns up to blockBytes of code. It needs the cache's lock.
func (m *module) textAt(addr uint64) []byte {
	c := &m.blocks
	for i := range c.text {
		if w := &c.text[i]; addr >= w.addr && addr-w.addr+blockBytes <= uint64(len(w.data)) {
			return w.data[addr-w.addr:][:blockBytes]
		}
	}
	c.lastWindow = (c.lastWindow + 1) % len(c.text)
	w := &c.text[c.lastWindow]
	if w.data == nil {
		w.data = make([]byte, windowBytes)
	}
	n, _ := m.text.ReadAt(w.data[:windowBytes], int64(addr-m.text.Vaddr))
	w.addr, w.data = addr, w.data[:n]
	return w.data[:min(n, blockBytes)]
}
