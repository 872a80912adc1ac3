package counts

import (
	"context"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hitcount"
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
func (c *count) askPasts(ctx context.Context, client *rpc.Client) error {
	for _, epoch := range c.unsettledPasts() {
		request := c.request()
		request.Report = hitcount.Report{Epoch: epoch}
		past, err := hostapi.PastCount.Call(ctx, client, request)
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
