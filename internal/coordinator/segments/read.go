package segments

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/segment/placement"
)

// Locate says where a reader finds a segment now.
func (x *Index) Locate(_ context.Context, id segment.ID) (at segment.Location, _ error) {
	x.locked(func() {
		record, _ := x.table.Record(id)
		at = segment.Location{Key: record.Key, From: x.contacts(x.table.Sources(id))}
	})
	return at, nil
}

// Read returns the blocks at some extents. It fails with segment.ErrLost, ErrUnreachable or ErrDamaged.
func (x *Index) Read(ctx context.Context, extents ...segment.Extent) (blocks [][]byte, _ error) {
	for len(extents) > 0 {
		count := slices.IndexFunc(extents, func(at segment.Extent) bool { return at.Segment != extents[0].Segment })
		if count < 0 {
			count = len(extents)
		}
		err := x.try(ctx, extents[count-1], func(from segment.Location) error {
			more, err := x.fetcher.Read(ctx, from, extents[:count]...)
			blocks = append(blocks, more...)
			return err
		})
		if err != nil {
			return nil, err
		}
		extents = extents[count:]
	}
	return blocks, nil
}

// try repeats a read while the table knows of nothing wrong, as when a place is restarting or a copy has just moved.
func (x *Index) try(ctx context.Context, at segment.Extent, read func(segment.Location) error) error {
	const pause = 100 * time.Millisecond
	for began := time.Now(); ; notify.Sleep(ctx, pause) {
		from, _ := x.Locate(ctx, at.Segment)
		from.From = x.withOwnAddress(from.From)
		err := read(from)
		if err == nil || ctx.Err() != nil {
			return err
		}
		problem := x.Problem(at.Segment, at.End())
		switch {
		case errors.Is(problem, segment.ErrUnreachable):
			return problem
		case problem != nil, errors.Is(err, segment.ErrDamaged) && len(from.From) >= placement.Copies:
			return err
		case time.Since(began) > placement.AbsentAfter+listTimeout:
			if errors.Is(err, segment.ErrLost) { // which only the table can say
				return segment.ErrUnreachable
			}
			return err
		}
	}
}

// withOwnAddress has the leader reach its own store as its calls do, and not where others reach it.
func (x *Index) withOwnAddress(contacts []segment.Contact) []segment.Contact {
	x.locked(func() {
		for _, p := range x.peers {
			if i := slices.Index(contacts, p.Contact); i >= 0 && p.Role == placement.Leader {
				contacts[i].Address = p.Client.Address()
			}
		}
	})
	return contacts
}

// Lengths returns how much of each segment a backup should have: all that was ever on two places, or that one has now.
func (x *Index) Lengths() map[segment.ID]int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	lengths := map[segment.ID]int64{}
	for id, record := range x.table.Records() {
		if lengths[id] = record.Length; record.Safe > 0 && x.table.Problem(id, record.Length) != nil {
			lengths[id] = record.Safe
		}
	}
	return lengths
}

// WasRemoved reports whether a segment is no longer in the index.
func (x *Index) WasRemoved(id segment.ID) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	_, isHere := x.table.Record(id)
	return !isHere
}

// Export writes the first bytes of a segment, sealed as they are stored. It fails like Read.
func (x *Index) Export(ctx context.Context, to io.Writer, id segment.ID, length int64) (written int64, err error) {
	const partBytes = 1 << 20
	for written < length && err == nil {
		var frames []byte
		at := segment.Extent{Segment: id, Offset: written, Size: min(partBytes, length-written)}
		err = x.try(ctx, at, func(from segment.Location) (err error) {
			frames, err = x.fetcher.Frames(ctx, from.From, at)
			return err
		})
		if err == nil {
			_, err = to.Write(frames)
			written += int64(len(frames))
		}
	}
	return written, err
}
