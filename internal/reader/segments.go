package reader

import (
	"context"
	"io"
	"sync/atomic"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
)

// A segmentFinder fetches blocks straight from the machines that have them. Its zero value is ready.
type segmentFinder struct {
	fetcher   segment.Fetcher
	locations memo.Cache[segment.Location] // by id, until a read fails
}

// keptBytes are a stored snapshot's, for the length of one call.
type keptBytes struct {
	ctx         context.Context
	coordinator *rpc.Client
	segments    *segmentFinder
	name        string
	failure     atomic.Pointer[error]
}

// lost returns the failure of a read, which no answer may hide.
func (b *keptBytes) lost() error {
	if err := b.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (b *keptBytes) askCoordinator(at image.Chunk) ([]byte, error) {
	if err := b.lost(); err != nil { // each try may take seconds
		return nil, err
	}
	data, err := readerapi.GetBlock.Call(b.ctx, b.coordinator, readerapi.BlockRequest{File: b.name, Chunk: at})
	if err != nil {
		err = rpc.Errorf(rpc.NotFound, "reading the snapshot: %v", err)
		b.failure.Store(&err)
	}
	return data, err
}

// ReadAt reads the blocks that name no segment.
func (b *keptBytes) ReadAt(buf []byte, offset int64) (int, error) {
	data, err := b.askCoordinator(image.Chunk{Offset: offset, Size: int64(len(buf))})
	n := copy(buf, data)
	if err == nil && n < len(buf) {
		err = io.EOF
	}
	return n, err
}

// extent reads a block of a segment. Only the coordinator can tell a copy that has moved from one that is lost, so it is asked if that fails.
func (b *keptBytes) extent(at segment.Extent) ([]byte, error) {
	from, err := b.segments.locations.Get(at.Segment, func() (segment.Location, error) { return readerapi.Locate.Call(b.ctx, b.coordinator, at.Segment) })
	if err == nil && b.lost() == nil {
		if blocks, err := b.segments.fetcher.Read(b.ctx, from, at); err == nil {
			return blocks[0], nil
		}
	}
	b.segments.locations.Forget(at.Segment)
	return b.askCoordinator(snapshot.ChunkAt(at, image.Zstd))
}
