package snapshot

import (
	"math"
	"slices"
	"sort"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/segment"
)

// An Export is the plan of a file that has a snapshot whole, and needs no segment. The same snapshot always gives the same bytes.
type Export struct {
	pieces []piece
	size   int64
}

// A piece of the file is a block of a segment, or else some bytes that were made for it.
type piece struct {
	Block
	from segment.Extent
	data []byte
}

// A ReadExtents returns the blocks at some extents.
type ReadExtents = func(...segment.Extent) ([][]byte, error)

// NewExport reads a snapshot's images, and gives their chunks places in the file. It may change the manifest's members.
func NewExport(m Manifest, sources []byte, read ReadExtents) (*Export, error) {
	x := &exporter{placed: map[image.Chunk]image.Chunk{}}
	x.file = File{Cache: new(Cache), Segments: func(at segment.Extent) ([]byte, error) {
		blocks, err := read(at)
		if err != nil {
			return nil, err
		}
		return blocks[0], nil
	}}
	for member := range m.AllMembers() {
		at := member.Image()
		if member.Whole, member.Own = (Part{}), (Part{}); member.Gap != "" {
			continue
		}
		placed, err := x.addImage(at)
		if err != nil {
			return nil, err
		}
		member.Dump = BlockOf(placed)
	}
	if len(sources) > 0 {
		m.Sources = x.add(piece{data: sources}, int64(len(sources)))
	}
	ending := m.Ending()
	x.add(piece{data: ending}, int64(len(ending)))
	return &x.Export, nil
}

type exporter struct {
	Export
	file   File
	placed map[image.Chunk]image.Chunk
}

func (x *exporter) add(p piece, size int64) Block {
	p.Block = Block{Offset: x.size, Size: size}
	x.pieces, x.size = append(x.pieces, p), x.size+size
	return p.Block
}

func (x *exporter) addImage(at image.Chunk) (_ image.Chunk, err error) {
	if placed, found := x.placed[at]; found {
		return placed, nil
	}
	x.placed[at] = image.Chunk{} // which ends a chain of bases that leads back to it
	original, err := x.file.image(at)
	if err != nil {
		return at, err
	}
	m := *original
	if m.Memory.Base.Size > 0 {
		if m.Memory.Base, err = x.addImage(m.Memory.Base); err != nil {
			return at, err
		}
	}
	m.Memory.Chunks = slices.Clone(m.Memory.Chunks)
	for i, chunk := range m.Memory.Chunks {
		if chunk.Size < segment.Overhead {
			return at, ErrDamaged
		}
		if _, found := x.placed[chunk]; !found {
			x.placed[chunk] = x.add(piece{from: ExtentOf(chunk)}, chunk.Size-segment.Overhead).Chunk(chunk.Coding)
		}
		m.Memory.Chunks[i] = x.placed[chunk]
	}
	packed := Pack(&m)
	x.placed[at] = x.add(piece{data: packed}, int64(len(packed))).Chunk(image.Zstd)
	return x.placed[at], nil
}

// Read returns some bytes of the file. It is short at the file's end.
func (x *Export) Read(at Block, read ReadExtents) (data []byte, _ error) {
	end := at.Offset + min(at.Size, math.MaxInt64-at.Offset)
	pieces := x.pieces[sort.Search(len(x.pieces), func(i int) bool { return x.pieces[i].Offset+x.pieces[i].Size > at.Offset }):]
	pieces = pieces[:sort.Search(len(pieces), func(i int) bool { return pieces[i].Offset >= end })]
	var extents []segment.Extent
	for _, p := range pieces {
		if p.data == nil {
			extents = append(extents, p.from)
		}
	}
	blocks, err := read(extents...)
	if err != nil {
		return nil, err
	}
	for _, p := range pieces {
		if p.data == nil {
			p.data, blocks = blocks[0], blocks[1:]
		}
		data = append(data, p.data[max(0, at.Offset-p.Offset):min(p.Size, end-p.Offset)]...)
	}
	return data, nil
}
