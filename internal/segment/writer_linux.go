package segment

import (
	"cmp"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"sync"
	"time"

	"lull.example/lull/internal/base/statefile"
)

// A Writer fills one new segment, which is pinned until Close or Abort. It is safe for concurrent use.
type Writer struct {
	store *Store
	file  *file
	disk  *os.File
	aead  cipher.AEAD
	unpin func()

	mu      sync.Mutex
	written Receipt
	synced  int64
	frames  []byte // a buffer
	err     error  // after which nothing is written, since no offset may be sealed twice
}

// Create begins a segment.
func (s *Store) Create(kind Kind) (*Writer, error) {
	w := &Writer{store: s, written: Receipt{ID: ID(kind)<<kindShift | mathrand.N(ID(1)<<kindShift)}}
	_, _ = rand.Read(w.written.Key[:]) // it never fails
	err := statefile.MakeFolder(s.dir)
	if err == nil {
		w.disk, err = os.OpenFile(s.path(w.written.ID), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err != nil {
		return nil, err
	}
	w.aead, w.file = w.written.Key.cipher(), s.pinOrAdd(w.written.ID)
	w.unpin = sync.OnceFunc(func() { s.unpin(w.file) })
	return w, nil
}

// Append adds blocks, which outlive a loss of power only after Sync or Close. With no room it fails with ErrFull, and may be tried again.
func (w *Writer) Append(blocks ...[]byte) ([]Extent, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return nil, w.err
	}
	extents, start, end := make([]Extent, len(blocks)), w.written.Length, w.written.Length
	for i, block := range blocks {
		if len(block) > MaxBlock {
			return nil, fmt.Errorf("a block of %d bytes is over the limit of %d", len(block), MaxBlock)
		}
		extents[i] = Extent{w.written.ID, end, int64(len(block) + Overhead)}
		end = extents[i].End()
	}
	if err := w.store.grow(w.written.ID, w.file, end); err != nil {
		return nil, err
	}
	w.frames = w.frames[:0]
	for i, block := range blocks {
		w.frames = appendFrame(w.frames, w.aead, w.written.ID, extents[i].Offset, block)
	}
	if _, w.err = w.disk.WriteAt(w.frames, start); w.err != nil {
		return nil, w.err
	}
	w.written.Length = end
	return extents, nil
}

// Sync puts all that has been appended on the disk.
func (w *Writer) Sync() (Receipt, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil && w.synced < w.written.Length {
		w.err = syncFile(w.disk, w.synced == 0)
	}
	if w.err != nil {
		return Receipt{}, w.err
	}
	w.store.mu.Lock()
	defer w.store.mu.Unlock()
	if w.file.sound >= w.synced { // or else an earlier part has been found damaged
		w.file.sound = w.written.Length
	}
	w.synced = w.written.Length
	return w.written, nil
}

// Close syncs the segment and ends it.
func (w *Writer) Close() (Receipt, error) {
	defer w.unpin()
	defer w.end()
	return w.Sync()
}

func (w *Writer) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err, w.frames = cmp.Or(w.err, os.ErrClosed), nil
	_ = w.disk.Close() // whatever counts has been synced
}

// Abort deletes a segment whose receipt nobody has been given.
func (w *Writer) Abort() {
	w.end()
	w.unpin()
	if w.store.forget(w.written.ID) {
		_ = os.Remove(w.disk.Name()) // or else the leader drops it, as one that is in no index
	}
}

// A Stream begins a new segment after so many bytes, or so much time. The last one then stays pinned while its last receipts reach the leader.
const streamBytes, streamTime, receiptTime = 64 << 20, 5 * time.Minute, time.Minute

// A Stream is for small blocks that are kept for about as long as each other. It puts many in one segment, and is safe for concurrent use.
type Stream struct {
	store *Store
	kind  Kind

	mu     sync.Mutex
	writer *Writer
}

// Stream returns the store's one stream of a kind.
func (s *Store) Stream(kind Kind) *Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams[kind] == nil {
		s.streams[kind] = &Stream{store: s, kind: kind}
	}
	return s.streams[kind]
}

// Append adds blocks to one segment, and syncs them. Its receipt covers all that the segment was given before.
func (s *Stream) Append(blocks ...[]byte) (extents []Extent, receipt Receipt, err error) {
	err = s.Write(func(w *Writer) (err error) {
		if extents, err = w.Append(blocks...); err == nil {
			receipt, err = w.Sync()
		}
		return err
	})
	return extents, receipt, err
}

// Write lends the stream's present writer to a function, which must not close it.
func (s *Stream) Write(write func(*Writer) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writer != nil && s.writer.isSpent() {
		s.retire(s.writer)
	}
	if s.writer == nil {
		w, err := s.store.Create(s.kind)
		if err != nil {
			return err
		}
		s.writer = w
		time.AfterFunc(streamTime, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.retire(w)
		})
	}
	err := write(s.writer)
	if errors.Is(err, ErrFull) && s.writer.synced > 0 { // so that its room can be won back
		s.retire(s.writer)
	}
	return err
}

func (w *Writer) isSpent() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.store.mu.Lock()
	defer w.store.mu.Unlock()
	return w.err != nil || w.written.Length >= streamBytes || w.file.IsDamaged
}

// retire needs s.mu.
func (s *Stream) retire(w *Writer) {
	if s.writer == w {
		s.writer = nil
		w.end()
		time.AfterFunc(receiptTime, w.unpin)
	}
}
