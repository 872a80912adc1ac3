package snapshot

import (
	"encoding/binary"
	"hash/maphash"
	"maps"
	"math/bits"
	"slices"

	"lull.example/lull/internal/image"
)

// WindowSize is how much memory a LayerWriter takes at a time.
const WindowSize = 16 * PageSize

const linesInWindow = WindowSize / lineSize

// A Window is some memory at a round address, and which of its words live.
type Window struct {
	Data [WindowSize]byte
	Live WordMask
}

// A WordMask has a bit for each word of a Window.
type WordMask [WindowSize / wordSize / 64]uint64

// Set marks the words that the bytes between two offsets touch.
func (m *WordMask) Set(start, end uint64) { m.change(start, end, ^uint64(0)) }

// Clear undoes Set.
func (m *WordMask) Clear(start, end uint64) { m.change(start, end, 0) }

func (m *WordMask) change(start, end, to uint64) {
	for word, last := start/wordSize, (end+wordSize-1)/wordSize; word < last; word = word&^63 + 64 {
		bits := ^uint64(0) >> (64 - min(last-word, 64)) << (word % 64)
		m[word/64] = m[word/64]&^bits | to&bits
	}
}

// HasPage reports whether a word lives on the page at an offset.
func (m *WordMask) HasPage(offset uint64) bool {
	const size = PageSize / wordSize / 64
	return [size]uint64(m[offset/PageSize*size:]) != [size]uint64{}
}

func (m *WordMask) line(number int) uint16 { return uint16(m[number/4] >> (number % 4 * lineWords)) }

// A Chain remembers a process's last stored copy, so that the next needs only one more layer. Its zero value has no copy.
// It keeps a sum for each line and not the line itself, which takes a sixteenth of the live memory.
type Chain struct {
	layers []chainLayer // oldest first
	// lines has, by window, each line's sum with the number of the newest layer that has it in the lowest bits. The sum of a dead line is zero.
	lines map[uint64]*[linesInWindow]uint64
}

type chainLayer struct {
	firsts image.Layer
	chunks []image.Chunk
	size   int64
}

const layerBits = maxLayers - 1

// lineSeed is never shown, so no program can choose two lines with one sum.
var lineSeed = maphash.MakeSeed()

// Weight is about how much memory the chain takes.
func (c *Chain) Weight() int { return len(c.lines) * linesInWindow * wordSize }

// Chunks lists those of the last copy.
func (c *Chain) Chunks() (chunks []image.Chunk) {
	for _, layer := range slices.Backward(c.layers) {
		chunks = append(chunks, layer.chunks...)
	}
	return chunks
}

// nextLayer returns the number of the next layer. It takes the place of those from that number on, and so has their lines too.
// Once all the places are taken, it replaces the oldest layer that the newer ones outweigh. So a large one is seldom written again.
func (c *Chain) nextLayer() int {
	next := min(len(c.layers), maxLayers-1)
	var newer int64
	for number, layer := range slices.Backward(c.layers) {
		if layer.size <= newer && (number == 0 || len(c.layers) == maxLayers) {
			next = number
		}
		newer += layer.size
	}
	return next
}

// A LayerWriter adds a copy to a chain. If it fails or is abandoned, the chain must not be used again.
type LayerWriter struct {
	chain  *Chain
	put    func(block []byte) (image.Chunk, error)
	number uint64
	layer  chainLayer
	// unseen has the windows of the last copy that this one has not come to, in order.
	unseen []uint64

	pages, packed []byte
	lastPage      uint64
	err           error
}

// Begin starts the next copy. Put stores a block, and must not keep it.
func (c *Chain) Begin(put func(block []byte) (image.Chunk, error)) *LayerWriter {
	number := c.nextLayer()
	if c.layers = c.layers[:number]; number == 0 {
		c.lines = map[uint64]*[linesInWindow]uint64{}
	}
	return &LayerWriter{chain: c, put: put, number: uint64(number), unseen: slices.Sorted(maps.Keys(c.lines))}
}

// Add takes the windows that have live words, in the order of their addresses. It clears their dead words.
func (w *LayerWriter) Add(addr uint64, window *Window) error {
	w.buryBefore(addr)
	if len(w.unseen) > 0 && w.unseen[0] == addr {
		w.unseen = w.unseen[1:]
	}
	w.add(addr, window)
	return w.err
}

// deadWindow is never written, since it has no live line.
var deadWindow Window

// buryBefore says that the last copy's windows below an address are dead now.
func (w *LayerWriter) buryBefore(addr uint64) {
	for ; len(w.unseen) > 0 && w.unseen[0] < addr; w.unseen = w.unseen[1:] {
		w.add(w.unseen[0], &deadWindow)
	}
}

func (w *LayerWriter) add(addr uint64, window *Window) {
	known := w.chain.lines[addr]
	if known == nil {
		known = new([linesInWindow]uint64)
		w.chain.lines[addr] = known
	}
	for first := 0; first < linesInWindow; first += linesInPage {
		var fresh uint32
		for line := first; line < first+linesInPage; line++ {
			sum, last := sumOfLine((*[lineSize]byte)(window.Data[line*lineSize:]), window.Live.line(line)), known[line]
			if sum != last&^layerBits || last&layerBits >= w.number && last != 0 {
				fresh, known[line] = fresh|1<<(line-first), sum|w.number
			}
		}
		if fresh != 0 {
			w.appendPage(addr/PageSize+uint64(first/linesInPage), window, first, fresh)
		}
	}
}

func sumOfLine(line *[lineSize]byte, live uint16) uint64 {
	const spread = 0x9e3779b97f4a7c15
	if live == 0 {
		return 0
	}
	for dead := ^live; dead != 0; dead &= dead - 1 {
		binary.LittleEndian.PutUint64(line[bits.TrailingZeros16(dead)*wordSize:], 0)
	}
	return max((maphash.Bytes(lineSeed, line[:])+uint64(live)*spread)&^layerBits, maxLayers)
}

func (w *LayerWriter) appendPage(number uint64, window *Window, firstLine int, lines uint32) {
	if len(w.pages) == 0 {
		w.layer.firsts, w.lastPage = append(w.layer.firsts, number), 0
	}
	out := binary.LittleEndian.AppendUint32(binary.AppendUvarint(w.pages, number-w.lastPage), lines)
	for rest := lines; rest != 0; rest &= rest - 1 {
		out = binary.LittleEndian.AppendUint16(out, window.Live.line(firstLine+bits.TrailingZeros32(rest)))
	}
	for rest := lines; rest != 0; rest &= rest - 1 {
		line := firstLine + bits.TrailingZeros32(rest)
		data := window.Data[line*lineSize:][:lineSize]
		for live := window.Live.line(line); live != 0; {
			start := bits.TrailingZeros16(live)
			end := start + bits.TrailingZeros16(^(live >> start))
			out, live = append(out, data[start*wordSize:end*wordSize]...), live&^uint16(1<<end-1)
		}
	}
	if w.pages, w.lastPage = out, number; len(out) >= layerChunkSize {
		w.flush()
	}
}

func (w *LayerWriter) flush() {
	if len(w.pages) > 0 && w.err == nil {
		var chunk image.Chunk
		w.packed = compressor().EncodeAll(w.pages, w.packed[:0])
		chunk, w.err = w.put(w.packed)
		chunk.Coding = image.Lines
		w.layer.chunks, w.layer.size = append(w.layer.chunks, chunk), w.layer.size+chunk.Size
	}
	w.pages = w.pages[:0]
}

// Finish gives some memory the chunks and the layers of the copy.
func (w *LayerWriter) Finish(m *image.Memory) error {
	w.buryBefore(^uint64(0))
	if w.flush(); w.err != nil {
		return w.err
	}
	if len(w.layer.chunks) > 0 || w.number == 0 {
		w.chain.layers = append(w.chain.layers, w.layer)
	}
	m.Chunks, m.Layers = w.chain.Chunks(), nil
	for _, layer := range slices.Backward(w.chain.layers) {
		m.Layers = append(m.Layers, layer.firsts)
	}
	return nil
}
