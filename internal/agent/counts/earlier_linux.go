package counts

import (
	"context"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// A counter goes with the boot, and the passes that wait on the disk do not. The coordinator
// may have counted them, so it is asked what became of their counter before they are numbered again.

// keptNumbers is far more passes than a ring or a write can repeat.
const keptNumbers = 1 << 14

// numberOnce gives a pass the number that it had before, since a failed write or a crash makes some come twice.
func (c *count) numberOnce(id string, number func(*trap.Counter) uint64) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n, found := c.numbers[0][id]; found {
		return n
	}
	n, found := c.numbers[1][id]
	if !found {
		n = number(c.Counter)
	}
	if len(c.numbers[0]) >= keptNumbers || c.numbers[0] == nil {
		c.numbers = [2]map[string]uint64{{}, c.numbers[0]}
	}
	c.numbers[0][id] = n
	return n
}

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

// neverCounted reports whether a stored pass is known to need a number.
func (c *count) neverCounted(place hitlog.Place) bool {
	if place.Epoch == 0 || place.Epoch == c.Epoch.Load() {
		return place.Epoch == 0
	}
	past := c.pastOf(place.Epoch)
	return past != nil && place.Pass > past.Through
}

// askPasts fetches those that stored passes wait for.
func (c *count) askPasts(ctx context.Context, client *rpc.Client) error {
	for epoch := c.unknownPast(); epoch != 0; epoch = c.unknownPast() {
		request := c.request()
		request.Report = hitcount.Report{Epoch: epoch}
		past, err := hostapi.PastCount.Call(ctx, client, request)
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

func (c *count) unknownPast() (epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for epoch, past := range c.pasts {
		if past == nil {
			return epoch
		}
	}
	return 0
}

// catchUp notes when the coordinator has every hit that is left of the host's earlier counters.
func (c *count) catchUp(ctx context.Context) {
	box, epoch := c.table.config.Outbox, c.Epoch.Load()
	err := box.PassesChanged.Until(ctx, func() bool { // they move from the first place to the second
		return !c.table.config.Unread(c.Breakpoint, epoch) && !box.HasPassesBesides(c.Breakpoint, epoch)
	})
	stored := box.StoredBeforeLoss(c.Breakpoint, epoch)
	if err == nil && c.table.config.Uplink.AwaitReported(ctx, 0, box.Newest()) {
		c.stored.Store(stored)
		c.caughtUp.Store(true)
		c.ask()
	}
}
