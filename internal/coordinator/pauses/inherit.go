package pauses

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/hostapi"
)

// The hosts of a held pause stand still for longer than an election takes. So a leader stores who holds the pause,
// and the next one goes on with it. See journal/inherited-pauses.md.
const (
	// storeDelay keeps that write, and the rounds that build the long lead, from delaying a stop's first stack.
	storeDelay = 50 * time.Millisecond
	// storePatience is how long a command waits for it.
	storePatience = time.Second
	// attendPeriod is how often the holders' sessions are looked at.
	attendPeriod = 250 * time.Millisecond
	// inheritPoll is how often the clock is asked whether it may still take a pause over.
	inheritPoll = 5 * time.Millisecond
	// parkedTimeout is how long a host has to say which of the inherited hits' threads are still parked.
	parkedTimeout = 500 * time.Millisecond
)

var legacies = store.Table[floor.Legacy]("held-pause")

const legacyKey = "held"

// A legacyFile is the stored copy of the floor's Legacy.
type legacyFile struct {
	db      *store.DB
	settled chan struct{} // closed once users may be told whether the last leader's pause goes on

	mu      sync.Mutex // orders the writes
	posted  floor.Legacy
	written chan struct{} // closed when the write of that has ended
}

// Inherit gives the floor what the last leader left. It comes before anything else is told to the floor.
func (c *Service) Inherit(db *store.DB) {
	left, _ := legacies.Load(db, legacyKey) // the disk reports its own trouble
	c.legacy = &legacyFile{db: db, settled: make(chan struct{}), posted: left}
	if len(left.Holds) > 0 {
		c.Floor.Tell(floor.Inherit{Legacy: left, Reading: func(hit api.Hit, at hostapi.Start) any {
			stop := stacks.NewStoppedHit(hit, at)
			close(stop.Recorded) // its stack is read when someone asks for it
			return stop
		}})
	}
}

// AwaitInheritance waits until it is known whether the last leader's pause goes on.
func (c *Service) AwaitInheritance() { _ = notify.Await(c.Ctx, c.legacy.settled) }

// GuardPauses settles the inheritance. Then it keeps the stored holds up to date, and tells the clock whether a live user has one, until ctx ends.
// A lone coordinator keeps an inherited stop as a snapshot and resumes, since its restart is no failover that anyone has counted on.
func (c *Service) GuardPauses(ctx context.Context, isAlone bool) {
	c.settleInheritance(ctx, isAlone)
	close(c.legacy.settled)
	for ctx.Err() == nil {
		seen := c.Floor.State()
		if len(seen.Holds) > 0 {
			notify.Sleep(ctx, storeDelay)
		}
		held := c.Floor.Legacy()
		if slices.ContainsFunc(held.Holds, func(h floor.LegacyHold) bool { return c.Sessions.isLive(h.Holder) }) {
			c.Clock.Attend(held.Pause)
		} else {
			c.Clock.Attend(0)
		}
		c.postLegacy()
		c.awaitChange(ctx, seen, len(held.Holds) > 0)
	}
}

func (c *Service) awaitChange(ctx context.Context, seen api.FleetState, isHeld bool) {
	if isHeld {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, attendPeriod)
		defer cancel()
	}
	c.Floor.AwaitState(ctx, func(state api.FleetState) bool { return state.Version != seen.Version })
}

func (c *Service) settleInheritance(ctx context.Context, isAlone bool) {
	left := c.Floor.Legacy()
	if len(left.Holds) == 0 {
		return
	}
	if !isAlone {
		c.Clock.Attend(left.Pause)
	}
	status := c.Clock.Status()
	for ; status.MayInherit && ctx.Err() == nil; status = c.Clock.Status() {
		notify.Sleep(ctx, inheritPoll)
	}
	c.Floor.Tell(floor.Clock{Status: status})
	if status.Inherited != left.Pause || !c.Floor.AwaitStop(ctx, left.Pause) {
		return
	}
	for _, h := range left.Holds {
		c.Sessions.Touch(h.Holder)
	}
	c.Floor.Tell(floor.Departed{Threads: c.departedThreads(ctx)})
	if isAlone {
		c.Floor.Tell(floor.Evict{Match: func(floor.Holder) bool { return true }, Why: "its coordinator was lost", Vanished: true})
	}
}

// departedThreads returns those of the floor's hits that their hosts no longer have parked. The log may be some milliseconds behind a step.
func (c *Service) departedThreads(ctx context.Context) []hostapi.Start {
	ctx, cancel := context.WithTimeout(ctx, parkedTimeout)
	defer cancel()
	_ = c.Hosts.Until(ctx, c.Reach.KnowsAllProcesses) // a host that has answered the clock is about to be listed
	_, hits := c.Floor.Hits()
	threads := map[*hosts.Link][]hostapi.Start{}
	for _, hit := range hits {
		link := c.Hosts.Find(hit.At.Incarnation).Link
		threads[link] = append(threads[link], hit.At)
	}
	return slices.Concat(reach.Each(c.Hosts.Connected(), func(link *hosts.Link) (departed []hostapi.Start) {
		if len(threads[link]) > 0 {
			ctx, cancel := context.WithTimeout(c.Ctx, parkedTimeout)
			defer cancel()
			departed, _ = hostapi.Departed.Call(ctx, link.Client, threads[link]) // with no answer, reading such a hit says what is wrong
		}
		return departed
	})...)
}

// postLegacy returns a channel that is closed once the present holds are stored, or the disk has refused them.
func (c *Service) postLegacy() <-chan struct{} {
	f := c.legacy
	f.mu.Lock()
	defer f.mu.Unlock()
	if held := c.Floor.Legacy(); c.Ctx.Err() == nil && !reflect.DeepEqual(held, f.posted) {
		written := make(chan struct{})
		f.posted, f.written = held, written
		f.db.Post(func(tx *store.Tx) { legacies.Put(tx, legacyKey, held) }, func(error) { close(written) }) // the disk reports its own trouble
	}
	return f.written
}

// StoreHolds waits a little for the holds to be stored, so that the next leader brings back none that has ended.
// It does not wait if the fleet runs, since no pause is then left to inherit.
func (c *Service) StoreHolds() {
	if len(c.Floor.Legacy().Holds) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(c.Ctx, storePatience)
	defer cancel()
	if written := c.postLegacy(); written != nil {
		_ = notify.Await(ctx, written)
	}
}
