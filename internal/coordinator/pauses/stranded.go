package pauses

import (
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/hostapi"
)

// A pause ends with its leader, but its hosts stand still for 2.6 s more, which is longer than most elections.
// So a leader stores which stop it shows, and the next one keeps that stop as a snapshot. See journal/gone-hosts.md.
const (
	// noteDelay keeps that write from delaying those for which a stop's first stack waits.
	noteDelay = 50 * time.Millisecond
	// strandedLimit is longer than hosts stand still without a leader.
	strandedLimit = 3 * time.Second
	// stragglerLimit is how long the copying waits for hosts that are not known to have a part of the request.
	stragglerLimit = 200 * time.Millisecond
)

type shownStop struct {
	Hit api.Hit       `json:"hit"`
	At  hostapi.Start `json:"shown_at"`
}

var shownStops = store.Table[shownStop]("shown-stop")

// The keys of the stop that is shown, and of the one that a leader began to keep as it was shut down.
const shownKey, partingKey = "shown", "parting"

// GuardStops keeps the stop that the last leader left, and then stores which stop is shown, until ctx ends.
func (c *Service) GuardStops(ctx context.Context, db *store.DB) {
	stored, _ := shownStops.Load(db, shownKey) // the disk reports its own trouble
	if stored.Hit.ID != "" {
		go c.keepStranded(ctx, stored)
	}
	if parting, _ := shownStops.Load(db, partingKey); parting.Hit.ID != "" { // likewise
		go c.reportParting(ctx, db, parting.Hit.ID)
	}
	for {
		c.Floor.AwaitState(ctx, func(state api.FleetState) bool {
			return state.Hit == nil && stored.Hit.ID != "" || state.Hit != nil && state.Hit.ID != stored.Hit.ID
		})
		notify.Sleep(ctx, noteDelay)
		if ctx.Err() != nil {
			return
		}
		var shown shownStop
		if hit, _ := c.Floor.Hits(); hit != nil {
			shown = shownStop{hit.Hit, hit.At}
		}
		if shown.Hit.ID != stored.Hit.ID {
			stored = shown
			db.Post(func(tx *store.Tx) { shownStops.Put(tx, shownKey, shown) }, func(error) {}) // likewise
		}
	}
}

// keepStranded does nothing if the stop's thread has gone on.
func (c *Service) keepStranded(ctx context.Context, stop shownStop) {
	ctx, cancel := context.WithTimeout(ctx, strandedLimit)
	defer cancel()
	processes := append(c.Stacks.RecordedProcesses(stop.Hit.ID), stop.At.Incarnation)
	err := c.Hosts.Until(ctx, func() bool {
		return !slices.ContainsFunc(processes, func(process uint64) bool { return c.Hosts.Find(process).Link == nil })
	})
	if err != nil { // a snapshot would lack frames that the recorded stack has
		return
	}
	brief, cancel := context.WithTimeout(ctx, stragglerLimit)
	defer cancel()
	_ = c.Hosts.Until(brief, c.Reach.KnowsAllProcesses) // or else the snapshot says that some were not asked
	_, err = hosts.Ask(ctx, hostapi.Survey, c.Hosts.Find(stop.At.Incarnation), stop.At)
	if err == nil {
		c.Floor.Tell(floor.Stranded{Hit: stacks.NewStoppedHit(stop.Hit, stop.At).ForFloor(floor.Holder{User: stop.Hit.Owner})})
	}
}

// KeepStopForShutdown ends any pause, and begins to keep its stop as a snapshot. The next leader says what came of that.
func (c *Service) KeepStopForShutdown(db *store.DB) {
	if hit, _ := c.Floor.Hits(); hit != nil {
		db.Post(func(tx *store.Tx) { shownStops.Put(tx, partingKey, shownStop{hit.Hit, hit.At}) }, func(error) {}) // the disk reports its own trouble
	}
	c.Floor.Tell(floor.Evict{Match: func(floor.Holder) bool { return true }, Why: shutdownNote, Vanished: true})
}

// reportParting says whether the last leader kept its stop. It may have been killed before it had.
func (c *Service) reportParting(ctx context.Context, db *store.DB, hit string) {
	kept, err := c.Stacks.Stored(ctx, hit)
	if err != nil { // the term has ended
		return
	}
	outcome := "; its stop was kept, and reads with --hit " + hit
	if kept == nil {
		outcome = "; no snapshot of its stop is here, so hit " + hit + " has only its recorded stack"
	}
	c.Floor.Tell(floor.Inherited{Notice: "the pause ended, because " + shutdownNote + outcome})
	db.Post(func(tx *store.Tx) { shownStops.Put(tx, partingKey, shownStop{}) }, func(error) {}) // or else it is said again
}

const shutdownNote = "the coordinator was shut down"
