package snapshot

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"lull.example/lull/internal/image"
)

// A whole process is stored as up to maxLayers layers, newest first. The oldest has all its live words. Each other has the lines
// that have changed since, and is shared with the process's later snapshots. The newest layer that has a line says all there is to know of it.
//
// A chunk of a layer has the coding image.Lines, which is Zstandard over a list of pages in order. Each page is:
//
//	uvarint   its number, less that of the page before it in the chunk
//	uint32    a bit for each line that follows
//	uint16    for each of those lines, a bit for each word that lives; the others read as left out
//	uint64    for each of those words, its value
//
// See journal/snapshot-layers.md.
const (
	wordSize    = 8
	lineWords   = 16
	lineSize    = lineWords * wordSize
	linesInPage = PageSize / lineSize
	maxLayers   = 8
	// A chunk ends with the first page that takes it to layerChunkSize, before compression.
	layerChunkSize    = 128 << 10
	largestLayerChunk = layerChunkSize + 2*PageSize
)

// A layerChunk is one that has been expanded and checked.
type layerChunk struct {
	data  []byte
	pages []layerPage
}

type layerPage struct {
	number uint64
	lines  uint32
	masks  int // where they begin in the data; the words follow
}

func parseLayerChunk(data []byte) (*layerChunk, error) {
	c := &layerChunk{data: data}
	for at, number := 0, uint64(0); at < len(data); {
		gap, n := binary.Uvarint(data[at:])
		if n <= 0 || at+n+4 > len(data) || number+gap < number || gap == 0 && at > 0 {
			return nil, ErrDamaged
		}
		number += gap
		p := layerPage{number: number, lines: binary.LittleEndian.Uint32(data[at+n:]), masks: at + n + 4}
		if at = p.masks + 2*bits.OnesCount32(p.lines); at > len(data) {
			return nil, ErrDamaged
		}
		for _, b := range data[p.masks:at] {
			at += wordSize * bits.OnesCount8(b)
		}
		if at > len(data) {
			return nil, ErrDamaged
		}
		c.pages = append(c.pages, p)
	}
	return c, nil
}

// A pageView is one page as the layers so far have it.
type pageView struct {
	data [PageSize]byte
	live [linesInPage]uint16
}

// fill takes some lines of a page from the chunk, and returns those of them that it lacks.
func (c *layerChunk) fill(view *pageView, number uint64, wanted uint32) (lacking uint32) {
	i, found := slices.BinarySearchFunc(c.pages, number, func(p layerPage, number uint64) int { return cmp.Compare(p.number, number) })
	if !found {
		return wanted
	}
	p := c.pages[i]
	masks, words := c.data[p.masks:], c.data[p.masks+2*bits.OnesCount32(p.lines):]
	for lines := p.lines; lines != 0; lines &= lines - 1 {
		line, live := bits.TrailingZeros32(lines), binary.LittleEndian.Uint16(masks)
		if wanted>>line&1 != 0 {
			view.live[line] = live
			for from, rest := words, live; rest != 0; from, rest = from[wordSize:], rest&(rest-1) {
				*(*[wordSize]byte)(view.data[line*lineSize+bits.TrailingZeros16(rest)*wordSize:]) = [wordSize]byte(from)
			}
		}
		masks, words = masks[2:], words[wordSize*bits.OnesCount16(live):]
	}
	return wanted &^ p.lines
}

func (f File) layerChunk(at image.Chunk) (*layerChunk, error) {
	return Cached(f, at, func() (*layerChunk, int, error) {
		const pageWeight = 48
		if at.Coding != image.Lines {
			return nil, 0, ErrDamaged
		}
		data, err := f.chunk(at)
		if err != nil {
			return nil, 0, err
		}
		c, err := parseLayerChunk(data)
		if err != nil {
			return nil, 0, err
		}
		return c, cap(data) + pageWeight*len(c.pages), nil
	})
}

// readLayers is ReadCopied for memory that has layers. It reads within one page, up to the first dead word.
func (f File) readLayers(m *image.Memory, buf []byte, addr uint64) (int, error) {
	if len(m.Layers) > maxLayers {
		return 0, ErrDamaged
	}
	number, start := addr/PageSize, int(addr%PageSize)
	end := min(PageSize, start+len(buf))
	wanted := uint32(uint64(2)<<((end-1)/lineSize) - 1<<(start/lineSize))
	var view pageView
	chunks := m.Chunks
	for _, layer := range m.Layers {
		if len(layer) > len(chunks) {
			return 0, ErrDamaged
		}
		if after, _ := slices.BinarySearch(layer, number+1); after > 0 && wanted != 0 {
			c, err := f.layerChunk(chunks[after-1])
			if err != nil {
				return 0, err
			}
			wanted = c.fill(&view, number, wanted)
		}
		chunks = chunks[len(layer):]
	}
	for word := start / wordSize; word*wordSize < end; word++ {
		if view.live[word/lineWords]>>(word%lineWords)&1 == 0 {
			return copy(buf, view.data[start:max(start, word*wordSize)]), image.ErrLeftOut
		}
	}
	return copy(buf, view.data[start:end]), nil
}
