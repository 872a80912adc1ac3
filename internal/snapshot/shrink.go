package snapshot

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"

	"lull.example/lull/internal/image"
)

// A chunk is packed in two stages. Its host shrinks it to about a fifth, which costs the host less than sending all of it would.
// A reader then compresses that, which adds a checksum.

type shrinkingRoom struct {
	chunk  [ChunkSize]byte
	shrunk [ChunkSize + PageSize]byte
}

var shrinkingRooms = sync.Pool{New: func() any { return new(shrinkingRoom) }}

// Shrink does the first stage for the pages of one chunk.
func Shrink(pages [][]byte) []byte {
	room := shrinkingRooms.Get().(*shrinkingRoom)
	defer shrinkingRooms.Put(room)
	chunk := room.chunk[:0]
	for _, page := range pages {
		chunk = append(chunk, page...)
	}
	return bytes.Clone(s2.Encode(room.shrunk[:], chunk)) //nolint:staticcheck // its successor slows every start of lull: see journal/snapshot-overload.md
}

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
