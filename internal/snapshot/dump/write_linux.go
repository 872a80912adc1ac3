package dump

import (
	"slices"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
)

// Write puts the copy in a segment, after its base. A later call returns the same one, while the store has that. Pace is called before each few chunks.
func (c *Copy) Write(to *segment.Store, pace func(chunks int) error) (stored snapshot.Stored, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.written.Bytes > 0 {
		if release, err := to.Pin(c.written.Image.Segment); err == nil {
			release()
			return c.written, nil
		}
	}
	m := c.Finish()
	if len(m.Memory.Same) > 0 {
		if c.base == nil {
			return stored, ErrClosed
		}
		if stored, err = c.base.Write(to, pace); err != nil {
			return stored, err
		}
		m.Memory.Base = stored.Image
	}
	w, err := to.Create(segment.Heaps)
	if err != nil {
		return stored, err
	}
	defer func() {
		if err != nil {
			w.Abort()
		}
	}()
	const atOnce = 16
	for first, count := 0, snapshot.ChunkCount(&m); first < count; first += atOnce {
		var numbers []int
		for number := first; number < min(count, first+atOnce); number++ {
			numbers = append(numbers, number)
		}
		if err := pace(len(numbers)); err != nil {
			return stored, err
		}
		blocks, found := c.Chunks(numbers...)
		if !found {
			return stored, ErrClosed
		}
		for i := range blocks {
			blocks[i] = snapshot.Compress(blocks[i])
		}
		extents, err := w.Append(blocks...)
		if err != nil {
			return stored, err
		}
		for _, at := range extents {
			m.Memory.Chunks = append(m.Memory.Chunks, snapshot.ChunkAt(at, image.S2ThenZstd))
		}
	}
	extents, err := w.Append(snapshot.Pack(&m))
	if err != nil {
		return stored, err
	}
	receipt, err := w.Close()
	if err != nil {
		return stored, err
	}
	c.base, c.written = nil, snapshot.Stored{Image: snapshot.ChunkAt(extents[0], image.Zstd), Segments: append(slices.Clone(stored.Segments), receipt), Bytes: receipt.Length}
	return c.written, nil
}
