package counts

import (
	"cmp"
	"context"
	"maps"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// A counter goes with the boot, and the passes that wait on the disk do not. The coordinator
// may have counted them, so it is asked what became of their counter before they are numbered again.

// pastOf returns what became of an earlier counter, or nil if that has yet to be asked.
func (c *count) pastOf(epoch uint64) *hitcount.Past {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pasts[epoch] == nil {
		c.pasts[epoch] = nil
		c.ask()
	}
	return c.pasts[epoch]
}

// askPasts fetches those that stored passes wait for.
func (c *count) askPasts(ctx context.Context, client session) error {
	for _, epoch := range c.unsettledPasts() {
		request := c.request()
		request.Report = hitcount.Report{Epoch: epoch}
		past, err := client.pastCount(ctx, request)
		if rpc.CodeOf(err) == rpc.Failed { // its disk is full, which must not end the session
			return nil
		}
		if err != nil {
			return err
		}
		c.mu.Lock()
		c.pasts[epoch] = &past
		c.mu.Unlock()
		c.table.changed.Broadcast()
	}
	return nil
}

// unsettledPasts returns those that are unknown and, now and then, those that go on elsewhere.
func (c *count) unsettledPasts() (epochs []uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isDue := c.hasOthersPasses() && time.Since(c.askedPasts) >= reportPeriod && c.table.config.Outbox.HasUnjudged(c.Breakpoint)
	for epoch, past := range c.pasts {
		if past == nil || past.GoesOn && isDue {
			epochs, c.askedPasts = append(epochs, epoch), time.Now()
		}
	}
	return epochs
}

// hasOthersPasses reports whether the disk is a copy of another host's, with passes that wait there too. It needs the lock.
func (c *count) hasOthersPasses() bool {
	for _, past := range c.pasts {
		if past != nil && past.GoesOn {
			return true
		}
	}
	return false
}

// earlierPasses are those of an earlier counter. They may take their new places behind later passes, so the watermark must look for them.
type earlierPasses struct {
	byID map[string]earlierPass // those that have been read from the disk, until they have verdicts
	// moreFrom is the time of the last one that was read, while the disk may have more behind it, and otherwise 0.
	moreFrom int64
}

type earlierPass struct {
	time  int64
	place uint64 // in this counter, or 0
}

// noteStored follows the judging of a pass on the disk, which had some place before.
func (c *count) noteStored(record *hostapi.HitRecord, before hitlog.Place, waits bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, epoch, at := &c.earlier, c.Epoch.Load(), record.Time.UnixNano()
	if e.byID == nil {
		e.byID = map[string]earlierPass{}
	}
	switch past := c.pasts[before.Epoch]; {
	case before.Epoch == epoch && !before.IsKeyed:
		e.moreFrom = 0
	case before.Epoch == epoch, before.Epoch == 0:
	case !waits, past != nil && past.GoesOn:
		delete(e.byID, record.ID)
	case record.Waits.Epoch == epoch:
		e.byID[record.ID], e.moreFrom = earlierPass{at, record.Waits.Pass}, at
	default:
		e.byID[record.ID] = earlierPass{time: at}
	}
}

// behind describes those that are neither decided nor offered, if all places up to one are. Stored bounds those that have no places. It needs the lock.
func (e *earlierPasses) behind(last, stored uint64) (first int64, passes uint64) {
	if stored > 0 {
		first = e.moreFrom
	}
	for _, p := range e.byID {
		if p.place == 0 || p.place > last {
			first, passes = min(cmp.Or(first, p.time), p.time), passes+1
		}
	}
	return first, passes
}

// hasEarlier reports whether some passes of an earlier counter have no verdicts yet.
func (c *count) hasEarlier(r hitcount.Report) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.earlier.byID, func(_ string, p earlierPass) bool { return p.place != 0 && p.place <= r.Limit })
	return len(c.earlier.byID) > 0
}
