package checkpoint

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/target"
)

const (
	wordSize  = 8
	blockSize = target.BlockSize
	// fetchSize is what is read from a process at once. The kernel takes little longer for that than for a block.
	fetchSize = 4 * blockSize
	// mostBlocks bounds a checkpoint at 4 MiB.
	mostBlocks = 4 << 20 / blockSize
)

// constants keeps the blocks of a build that no process changes, and so no checkpoint has. It is safe for concurrent use.
type constants struct {
	isConstant func(addr uint64) bool
	mu         sync.Mutex
	blocks     map[uint64][]byte // by their addresses in the file
}

// constantsAt are those of a process that has loaded its file with a bias.
type constantsAt struct {
	*constants
	bias uint64
}

func (c constantsAt) has(addr uint64) bool { return c.isConstant(addr - c.bias) }

func (c constantsAt) block(addr uint64, process io.ReaderAt) ([]byte, error) {
	c.mu.Lock()
	block := c.blocks[addr-c.bias]
	c.mu.Unlock()
	if block != nil {
		return block, nil
	}
	block = make([]byte, blockSize)
	if _, err := process.ReadAt(block, int64(addr)); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocks == nil || len(c.blocks) >= mostBlocks {
		c.blocks = map[uint64][]byte{}
	}
	c.blocks[addr-c.bias] = block
	return block, nil
}

// A recorder reads a process, and lists the blocks that are asked for. Each stays as it was first read. It is an interp.Memory for one goroutine.
type recorder struct {
	process   io.ReaderAt
	constants constantsAt
	blocks    map[uint64][]byte // by address
	asked     map[uint64]bool
	// hasFetched says that some block which is asked for has come from the process since the last refresh.
	hasFetched bool
}

func newRecorder(process io.ReaderAt, constants constantsAt) *recorder {
	const usual = 512
	return &recorder{process: process, constants: constants, blocks: make(map[uint64][]byte, usual), asked: make(map[uint64]bool, usual)}
}

func (r *recorder) Prefetch([]target.Range) {}

func (r *recorder) Read(buf []byte, addr uint64) error {
	for len(buf) > 0 {
		block, err := r.block(addr &^ (blockSize - 1))
		if err != nil {
			return err
		}
		n := copy(buf, block[addr%blockSize:])
		buf, addr = buf[n:], addr+uint64(n)
	}
	return nil
}

func (r *recorder) ReadAt(buf []byte, addr int64) (int, error) {
	if err := r.Read(buf, uint64(addr)); err != nil {
		return 0, err
	}
	return len(buf), nil
}

func (r *recorder) block(addr uint64) ([]byte, error) {
	if r.constants.has(addr) {
		return r.constants.block(addr, r.process)
	}
	if r.blocks[addr] == nil {
		start, data := addr&^(fetchSize-1), make([]byte, fetchSize)
		if _, err := r.process.ReadAt(data, int64(start)); err != nil {
			return nil, err
		}
		for block := range slices.Chunk(data, blockSize) {
			if r.blocks[start] == nil {
				r.blocks[start] = block
			}
			start += blockSize
		}
	}
	if !r.asked[addr] {
		if len(r.asked) >= mostBlocks {
			return nil, image.ErrNotCaptured
		}
		r.asked[addr], r.hasFetched = true, true
	}
	return r.blocks[addr], nil
}

// ranges lists what was asked for, and some more.
func (r *recorder) ranges(more []image.Range) []image.Range {
	all := slices.Grow(slices.Clone(more), len(r.asked))
	for addr := range r.asked {
		all = append(all, image.Range{Addr: addr, Size: blockSize})
	}
	return image.Merge(all)
}

// refresh takes all that was asked for from a later copy. It reports whether that has each word which a run has used as the run had it.
func (r *recorder) refresh(later *image.Memory, run *interp.Copy) (isSame bool) {
	isSame, r.hasFetched = true, false
	fresh := make(map[uint64][]byte, len(r.asked))
	offset := uint64(0)
	for _, each := range later.Ranges {
		for addr := (each.Addr + blockSize - 1) &^ (blockSize - 1); addr+blockSize <= each.End(); addr += blockSize {
			fresh[addr] = later.Bytes[offset+addr-each.Addr:][:blockSize]
		}
		offset += each.Size
	}
	for addr, words := range run.Used() {
		before, now := r.blocks[addr], fresh[addr]
		if !r.asked[addr] || bytes.Equal(before, now) {
			continue
		}
		for ; words != 0 && isSame; words &= words - 1 {
			at := bits.TrailingZeros64(words) * wordSize
			isSame = now != nil && binary.LittleEndian.Uint64(before[at:]) == binary.LittleEndian.Uint64(now[at:])
		}
	}
	r.blocks = fresh
	return isSame
}

// copyAtOnce reads some ranges of a running process twice, in some tens of microseconds. The words that are the same in both
// readings all had those values at the moment between the two, and the others are marked as changed. So the process need not stand still.
func copyAtOnce(pid int, process io.ReaderAt, ranges []image.Range) (m image.Memory) {
	size := image.SizeOf(ranges)
	both := make([]byte, 2*size)
	for at := 0; at < len(both); at += unix.Getpagesize() {
		both[at] = 1 // so that no page fault comes between the readings
	}
	first, again := both[:size:size], both[size:]
	lost := append(readRanges(pid, process, ranges, first), readRanges(pid, process, ranges, again)...)
	m.Bytes = first[:0]
	for _, r := range ranges {
		if !slices.Contains(lost, r) {
			m.NoteChanges(r.Addr, first[:r.Size], again[:r.Size])
			m.Ranges, m.Bytes = append(m.Ranges, r), append(m.Bytes, first[:r.Size]...)
		}
		first, again = first[r.Size:], again[r.Size:]
	}
	return m
}

// readRanges fills buf, and returns the ranges that are not mapped.
func readRanges(pid int, process io.ReaderAt, ranges []image.Range, buf []byte) (lost []image.Range) {
	const most = 1024 // of one system call
	remote := make([]unix.RemoteIovec, len(ranges))
	for i, r := range ranges {
		remote[i] = unix.RemoteIovec{Base: uintptr(r.Addr), Len: int(r.Size)}
	}
	for len(ranges) > 0 {
		count := min(len(ranges), most)
		n, _ := unix.ProcessVMReadv(pid, []unix.Iovec{{Base: &buf[0], Len: image.SizeOf(ranges[:count])}}, remote[:count], 0)
		for ; count > 0 && n >= int(ranges[0].Size); count-- {
			n -= int(ranges[0].Size)
			buf, ranges, remote = buf[ranges[0].Size:], ranges[1:], remote[1:]
		}
		if count > 0 { // the file can also read a process that has since made itself private
			if _, err := process.ReadAt(buf[:ranges[0].Size], int64(ranges[0].Addr)); err != nil {
				lost = append(lost, ranges[0])
			}
			buf, ranges, remote = buf[ranges[0].Size:], ranges[1:], remote[1:]
		}
	}
	return lost
}
