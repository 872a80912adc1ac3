package snapshot

import (
	"cmp"
	"fmt"
	"io"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/target"
)

const (
	// PageSize is the unit in which a whole process is copied.
	PageSize = 4096
	// ChunkSize is how much of an image's contents each of its chunks has, but for the last.
	ChunkSize = 16 * PageSize
)

// Chunk returns a block as an image names it.
func (b Block) Chunk(coding image.Coding) image.Chunk {
	return image.Chunk{Offset: b.Offset, Size: b.Size, Coding: coding}
}

// BlockOf undoes Chunk.
func BlockOf(c image.Chunk) Block { return Block{Offset: c.Offset, Size: c.Size} }

// ChunkAt returns a block of a segment as an image names it.
func ChunkAt(at segment.Extent, coding image.Coding) image.Chunk {
	return image.Chunk{Segment: at.Segment, Offset: at.Offset, Size: at.Size, Coding: coding}
}

// ExtentOf undoes ChunkAt.
func ExtentOf(c image.Chunk) segment.Extent {
	return segment.Extent{Segment: c.Segment, Offset: c.Offset, Size: c.Size}
}

// A File is a snapshot's bytes, and a name that no other bytes have. It is the image.Store of its images.
type File struct {
	// ReaderAt has the blocks that name no segment, and Segments returns the others. Either may be nil.
	io.ReaderAt
	Segments func(segment.Extent) ([]byte, error)
	Name     string
	Cache    *Cache
}

// Block returns the bytes of a chunk, as they were stored.
func (f File) Block(at image.Chunk) ([]byte, error) {
	switch {
	case at.Segment == 0 && f.ReaderAt != nil:
		return readBlock(f.ReaderAt, BlockOf(at))
	case at.Segment == 0 || f.Segments == nil:
		return nil, ErrDamaged
	}
	return f.Segments(ExtentOf(at))
}

// Open returns the process whose image is in a chunk.
func (f File) Open(at image.Chunk) (*target.Copy, error) {
	m, err := f.image(at)
	if err == nil && len(m.Memory.Bytes) > 0 && len(m.Memory.Same) == 0 { // as a checkpoint does, it holds its own contents
		return &target.Copy{Image: m}, nil
	}
	return &target.Copy{Image: m, Store: f}, err
}

// An image's addresses and registers do not pack this well. The limit keeps what a file can cost in step with its size.
const bestImageRatio = 1024

func (f File) image(at image.Chunk) (*image.Image, error) {
	return Cached(f, at, func() (*image.Image, int, error) {
		most := int(min(at.Size, MaxBlock/bestImageRatio)) * bestImageRatio
		data, err := expand(f, at, most)
		if err != nil {
			return nil, 0, err
		}
		decode := image.Decode
		if isDump(data) {
			decode = decodeDump
		}
		m, weight, err := decode(data, weightOf(most))
		if err != nil {
			return nil, 0, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		base := m.Memory.Base
		hasEarlierBase := base.Size > 0 && base.Offset >= 0 && base.Size <= at.Offset-base.Offset // so no chain of them is endless
		if len(m.Memory.Same) > 0 && !hasEarlierBase && base.Segment == at.Segment {              // Base bounds a chain through several segments
			return nil, 0, ErrDamaged
		}
		return m, weight, nil
	})
}

// Base implements image.Store.
func (f File) Base(m *image.Memory, depth int) (*image.Memory, error) {
	if depth == api.MaxRecord {
		return nil, ErrDamaged
	}
	base, err := f.image(m.Base)
	if err != nil {
		return nil, err
	}
	return &base.Memory, nil
}

// ReadCopied implements image.Store.
func (f File) ReadCopied(m *image.Memory, buf []byte, addr, offset uint64) (int, error) {
	if len(m.Layers) > 0 {
		return f.readLayers(m, buf, addr)
	}
	if offset/ChunkSize >= uint64(len(m.Chunks)) {
		return 0, ErrDamaged
	}
	at := m.Chunks[offset/ChunkSize]
	contents, err := Cached(f, at, func() ([]byte, int, error) {
		data, err := f.chunk(at)
		return data, cap(data), err
	})
	if start := offset % ChunkSize; err == nil && start < uint64(len(contents)) {
		return copy(buf, contents[start:]), nil
	}
	return 0, cmp.Or(err, ErrDamaged)
}

// Source returns the kept text of a build's file, if there is one.
func (f File) Source(at Block, build, name string) (text string, found bool, err error) {
	if at.Size == 0 {
		return "", false, nil
	}
	sources, err := Cached(f, at.Chunk(image.Zstd), func() (sources Sources, size int, err error) {
		size, err = unpack(f, at, MaxBlock, &sources)
		return sources, size, err
	})
	text, found = sources[build][name]
	return text, found, err
}
