package dump

import (
	"cmp"
	"slices"
	"sync"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
)

// A History is what a host remembers of one process's last written copy, so that the next needs only what has changed. Its zero value has none.
type History struct {
	chain    snapshot.Chain
	receipts []segment.Receipt // of the chain's segments
}

// Weight is about how much memory it takes.
func (h *History) Weight() int { return h.chain.Weight() }

// Write puts a copy's live words in a new segment, but for those that the history has, and adds the copy to the history.
// It calls pace now and then, and fails if that does. The segments that the copy needs stay pinned until release is called.
func (c *Copy) Write(to *segment.Store, h *History, pace func() error) (_ snapshot.Stored, release func(), err error) {
	live, err := trace(c, pace)
	if err = cmp.Or(err, c.Check()); err != nil {
		return snapshot.Stored{}, nil, err
	}
	unpin, err := Pin(to, h.receipts)
	if err != nil { // they have been deleted or damaged since
		*h, unpin = History{}, func() {}
	}
	defer unpin()
	w, err := to.Create(segment.Heaps)
	if err != nil {
		return snapshot.Stored{}, nil, err
	}
	stored, err := c.writeImage(w, c.Image, c.Memory.Ranges, h, live, pace)
	if err == nil {
		release, err = Pin(to, stored.Segments)
	}
	if err != nil {
		*h = History{}
		w.Abort()
		return snapshot.Stored{}, nil, err
	}
	_, _ = w.Close() // it has been synced
	return stored, release, nil
}

// Pin is segment.Store.Pin for some receipts.
func Pin(store *segment.Store, receipts []segment.Receipt) (release func(), _ error) {
	var ids []segment.ID
	for _, receipt := range receipts {
		ids = append(ids, receipt.ID)
	}
	return store.Pin(ids...)
}

var windows = sync.Pool{New: func() any { return new(snapshot.Window) }}

// writeImage writes and syncs an image that has the live words in some of the copy's ranges.
func (c *Copy) writeImage(w *segment.Writer, m image.Image, ranges []image.Range, h *History, live *tracing, pace func() error) (stored snapshot.Stored, _ error) {
	put := func(block []byte) (image.Chunk, error) {
		extents, err := w.Append(block)
		if err != nil {
			return image.Chunk{}, err
		}
		stored.Bytes += extents[0].Size
		return snapshot.ChunkAt(extents[0], image.Zstd), nil
	}
	layer, window := h.chain.Begin(put), windows.Get().(*snapshot.Window)
	defer windows.Put(window)
	var addr uint64
	for i, pages := range ranges {
		for addr = max(addr, pages.Addr&^(snapshot.WindowSize-1)); addr < pages.End(); addr += snapshot.WindowSize {
			if c.readWindow(addr, ranges[i:], live, window) {
				if err := cmp.Or(layer.Add(addr, window), pace()); err != nil {
					return stored, err
				}
			}
		}
	}
	err := cmp.Or(layer.Finish(&m.Memory), c.Check())
	if err != nil {
		return stored, err
	}
	if stored.Image, err = put(snapshot.Pack(&m)); err != nil {
		return stored, err
	}
	receipt, err := w.Sync()
	h.receipts = slices.DeleteFunc(append(h.receipts, receipt), func(r segment.Receipt) bool {
		return !slices.ContainsFunc(m.Memory.Chunks, func(chunk image.Chunk) bool { return chunk.Segment == r.ID })
	})
	if stored.Segments = slices.Clone(h.receipts); !slices.Contains(stored.Segments, receipt) {
		stored.Segments = append(stored.Segments, receipt)
	}
	return stored, err
}

// readWindow reads the live words that a window has in some ordered ranges, and reports whether there are any.
func (c *Copy) readWindow(addr uint64, pages []image.Range, live *tracing, window *snapshot.Window) bool {
	const size = snapshot.WindowSize
	live.mask(addr, &window.Live)
	for _, gap := range without([]image.Range{{Addr: addr, Size: size}}, pages) {
		window.Live.Clear(gap.Addr-addr, gap.End()-addr)
	}
	for start := uint64(0); start < size; start += snapshot.PageSize {
		end := start
		for end < size && window.Live.HasPage(end) {
			end += snapshot.PageSize
		}
		c.fill(window.Data[start:end], addr+start, func(from, to uint64) { window.Live.Clear(start+from, start+to) })
		start = end
	}
	return window.Live != snapshot.WordMask{}
}

// WritePart adds to a stream an image that has only some of the copy's memory. It needs no other segment.
func (c *Copy) WritePart(to *segment.Stream, part []image.Range) (stored snapshot.Stored, err error) {
	const wordSize = 8
	part = within(roundedTo(wordSize, part), c.Memory.Ranges)
	m, pages := c.Image, pagesOf(part)
	m.Lacks = cmp.Or(m.Lacks, "only its request's own memory is kept")
	m.Memory.Ranges, m.Memory.Zero = pages, within(m.Memory.Zero, image.Merge(slices.Concat(pages, c.data)))
	err = to.Write(func(w *segment.Writer) (err error) {
		stored, err = c.writeImage(w, m, part, new(History), nil, func() error { return nil })
		return err
	})
	return stored, err
}
