package snapshot

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"lull.example/lull/internal/image"
)

// unshrink is for the sixth release, which packed a chunk with S2 and then with Zstandard.
func unshrink(shrunk []byte) ([]byte, error) {
	size, err := s2.DecodedLen(shrunk)
	if err != nil || size > ChunkSize {
		return nil, ErrDamaged
	}
	chunk, err := s2.Decode(nil, shrunk)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return chunk, nil
}

// chunk returns the contents of one of an image's chunks.
func (f File) chunk(at image.Chunk) ([]byte, error) {
	switch at.Coding {
	case image.Zstd:
		return expand(f, at, ChunkSize)
	case image.Lines:
		return expand(f, at, largestLayerChunk)
	case image.S2ThenZstd:
		shrunk, err := expand(f, at, s2.MaxEncodedLen(ChunkSize))
		if err != nil {
			return nil, err
		}
		return unshrink(shrunk)
	}
	return nil, fmt.Errorf("%w, or is of a newer lull", ErrDamaged)
}
