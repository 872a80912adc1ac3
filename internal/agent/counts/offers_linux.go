package counts

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

const (
	// gapTime is how long a pass waits for the host's earlier ones, if the agent has not seen them. Those are then taken for lost.
	gapTime = time.Second
	// unreadGapTime is that while earlier passes wait for their callers, or for a reader.
	unreadGapTime = 30 * time.Second
	// keptRecent is far more passes than a ring or a write can repeat.
	keptRecent = 1 << 14
)

// An offer is a pass that the coordinator is to number.
type offer struct {
	hostapi.WaitingPass
	since time.Time
}

// offer puts a pass in the next request.
func (c *count) offer(p hostapi.WaitingPass) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old, isOffered := c.offers[p.Record.ID]
	c.offers[p.Record.ID] = offer{p, cmp.Or(old.since, time.Now())}
	if !isOffered || old.Record.Waits != p.Record.Waits {
		c.ask()
	}
}

func (c *count) withdraw(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.offers, id)
}

// offerOvertaken offers the pass at a place if later ones wait for it. It may lie so far behind them on the disk that nothing else would.
func (c *count) offerOvertaken(place uint64) {
	c.mu.Lock()
	next, isSeen := c.placed.get(place)
	_, isOffered := c.offers[next.id]
	isOvertaken := isSeen && !isOffered && len(c.offers) > 0
	c.mu.Unlock()
	if !isOvertaken {
		return
	}
	if record, isStored := c.table.config.Outbox.WaitingPass(c.Breakpoint, next.id); isStored && record.Waits.Pass == place {
		c.offerUndecided(new(hitlog.Load).Add(record), false)
	}
}

// firstOffers returns the passes that go with a report, and whether some must wait for earlier ones.
func (c *count) firstOffers(r hitcount.Report) (passes []hostapi.WaitingPass, early bool) {
	if c.table.frozen.Load() {
		return nil, false
	}
	c.offerOvertaken(r.Limit + 1)
	if c.table.config.Unread(c.Breakpoint) {
		c.sawUnread = time.Now()
	}
	timeout := gapTime
	if time.Since(c.sawUnread) < gapTime { // those that have just been read take a moment to be offered
		timeout = unreadGapTime
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.offers, func(id string, o offer) bool {
		_, isRuled := c.rulings.get(id)
		return isRuled || !o.Met && o.Record.Waits.Pass <= r.Limit
	})
	load, last := new(hitlog.Load), r.Limit
	for _, o := range slices.SortedFunc(maps.Values(c.offers), func(a, b offer) int { return cmp.Compare(a.Record.Waits.Pass, b.Record.Waits.Pass) }) {
		if place := o.Record.Waits.Pass; !o.Met {
			if _, isComing := c.placed.get(last + 1); isComing && place > last+1 {
				timeout = unreadGapTime
			}
			if early = place > last+1 && time.Since(o.since) < timeout; early || place > r.Wanted {
				break
			}
			last = place
		}
		o.Record = load.Add(o.Record)
		if passes = append(passes, o.WaitingPass); load.IsFull() {
			break
		}
	}
	return passes, early
}

// recent remembers at least the last keptRecent values that it was given. Its zero value is ready.
type recent[K comparable, V any] struct{ young, old map[K]V }

func (r *recent[K, V]) get(key K) (value V, found bool) {
	if value, found = r.young[key]; !found {
		value, found = r.old[key]
	}
	return value, found
}

func (r *recent[K, V]) put(key K, value V) {
	if len(r.young) >= keptRecent || r.young == nil {
		r.young, r.old = map[K]V{}, r.young
	}
	r.young[key] = value
}
