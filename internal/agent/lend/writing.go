package lend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/snapshot/dump"
)

// WriteDump answers the call of that name. The request's own pages come first, so they stay if the rest cannot be had.
func (a *Copies) WriteDump(ctx context.Context, name string) (written hostapi.Written, _ error) {
	c, r, err := a.leases.get(name)
	if err != nil {
		return written, err
	}
	written.Own, err = a.writeOwn(c, c.Copy, r)
	if errors.Is(err, dump.ErrForkGone) && c.fallback != nil {
		written.Own, err = a.writeOwn(c, c.fallback, r)
	}
	if err != nil {
		return written, asFault(err)
	}
	written.Whole, err = a.writeWhole(ctx, name, c)
	switch written.Lacks, written.NeedsPause = c.Lacks, c.NeedsPause; {
	case errors.Is(err, dump.ErrForkGone), errors.Is(err, segment.ErrFull):
		written.Lacks, written.NeedsPause = fmt.Sprintf("only its request's own pages were kept, since %v", err), errors.Is(err, dump.ErrForkGone)
	case err != nil:
		return hostapi.Written{}, asFault(err)
	}
	return written, nil
}

// asFault gives a code to the errors that need not happen to the next snapshot.
func asFault(err error) error {
	switch {
	case errors.Is(err, dump.ErrClosed):
		return errCopyGone
	case errors.Is(err, dump.ErrForkGone):
		return errForkGone
	}
	return err
}

func (a *Copies) writeOwn(c *heldCopy, from *dump.Copy, r reading) (snapshot.Stored, error) {
	const work = 3 * time.Millisecond
	a.charge(work)
	return from.WritePart(a.Segments.Stream(segment.Requests), a.ownRanges(c, from, r))
}

// writeWhole writes a copy once for all the names that share it.
func (a *Copies) writeWhole(ctx context.Context, name string, c *heldCopy) (_ snapshot.Stored, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	unpin, err := dump.Pin(a.Segments, c.written.Segments)
	if err != nil || c.written.Bytes == 0 {
		history, done := new(dump.History), func() {}
		if c.Lacks == "" { // or else its next copy would be a delta against only a part
			history, done = a.histories.use(c.member)
		}
		pace, paced := a.pacer(ctx, c.Memory.Size())
		defer paced()
		c.written, unpin, err = c.Write(a.Segments, history, pace)
		if done(); err != nil {
			return snapshot.Stored{}, err
		}
	}
	a.leases.pin(name, unpin)
	return c.written, nil
}

const (
	// historyMemory bounds the histories of a host, which then stand for 4 GiB of live memory. The one that was used last stays in any case.
	historyMemory = 256 << 20
	// historyLife is how long an unused one stays. Its segments may be deleted from then on.
	historyLife = time.Hour
)

// histories has that of each member that has been written lately. Its zero value is ready.
type histories struct {
	mu       sync.Mutex
	byMember map[*members.Member]*history
}

type history struct {
	dump.History
	inUse sync.Mutex
	// These are guarded by the histories.
	weight int
	used   time.Time
}

// use lends a member's history until done is called.
func (t *histories) use(m *members.Member) (_ *dump.History, done func()) {
	t.mu.Lock()
	if t.byMember == nil {
		t.byMember = map[*members.Member]*history{}
	}
	h := t.byMember[m]
	if h == nil {
		h = new(history)
		t.byMember[m] = h
	}
	h.used = time.Now()
	t.mu.Unlock()
	h.inUse.Lock()
	return &h.History, func() {
		t.mu.Lock()
		h.weight, h.used = h.Weight(), time.Now()
		t.mu.Unlock()
		h.inUse.Unlock()
		t.trim()
	}
}

// trim forgets the histories that were used longest ago.
func (t *histories) trim() {
	const afterExit = time.Minute // a record's steps may still be waiting
	t.mu.Lock()
	defer t.mu.Unlock()
	weight := 0
	for i, m := range slices.SortedFunc(maps.Keys(t.byMember), func(a, b *members.Member) int { return t.byMember[b].used.Compare(t.byMember[a].used) }) {
		h := t.byMember[m]
		if idle := time.Since(h.used); i > 0 && weight+h.weight > historyMemory || idle > historyLife || idle > afterExit && m.Local.Exited() {
			delete(t.byMember, m)
		} else {
			weight += h.weight
		}
	}
}
