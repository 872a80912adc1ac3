package coordinator

import (
	"context"
	"log/slog"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/horizon/pacer"
)

var catchUpTable = store.Table[bool]("catch-up") // it lasts hours, so it must outlive a restart

func (c *coordinator) startClock(tolerance time.Duration, stepWallClock bool) error {
	epoch, err := clock.Epochs.Load(c.db, clock.EpochKey)
	if err != nil {
		return err
	}
	catchingUp, err := catchUpTable.Load(c.db, "on")
	if err != nil {
		return err
	}
	declined, err := catchUpTable.Load(c.db, "declined")
	if err != nil {
		return err
	}
	datagrams, err := c.member.port.CopyDatagrams()
	if err != nil {
		return err
	}
	c.clock = &clock.Clock{Orders: c.orders, Hosts: c.hosts}
	c.clock.Coordinator, err = pacer.StartCoordinator(pacer.CoordinatorConfig{
		Conn:          datagrams,
		Key:           c.tickets.ClockKey(c.orders.Get()),
		Epoch:         epoch + 1,
		Tolerance:     tolerance,
		Roster:        c.orders.Get().Addresses(),
		StepWallClock: stepWallClock,
		Log:           slog.Default(),
	})
	if err == nil && (catchingUp || declined) {
		c.clock.CatchUp(catchingUp)
	}
	return err
}

// followClock passes each change of the clock's state on to the floor.
func (c *coordinator) followClock(ctx context.Context) {
	var epoch uint64
	var catchingUp, declined bool
	_, _ = c.clock.Until(ctx, func(status pacer.Status) bool {
		event := floor.Clock{Status: status}
		if !status.Engaged {
			event.StopsOff = c.clock.StopsOff(status)
		}
		c.floor.Tell(event)
		c.metrics.Observe(status)
		c.costs.Sample(ctx)
		c.clock.UpdateDemand(0)                                                                      // a host may have come or gone
		if status.Epoch != epoch || status.CatchingUp != catchingUp || status.Declined != declined { // the epoch rises if the hosts know a later one
			epoch, catchingUp, declined = status.Epoch, status.CatchingUp, status.Declined
			c.db.Post(func(tx *store.Tx) {
				clock.Epochs.Put(tx, clock.EpochKey, status.Epoch)
				catchUpTable.Put(tx, "on", status.CatchingUp)
				catchUpTable.Put(tx, "declined", status.Declined)
			}, func(error) {}) // the disk reports its own trouble
		}
		return false
	})
}
