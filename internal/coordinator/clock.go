package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/horizon/pacer"
)

const (
	// engageTimeout allows for hosts with a round trip of 600 ms.
	engageTimeout = 30 * time.Second
	// joinTimeout is many of an agent's attempts.
	joinTimeout = 5 * time.Second
	// tolerancePercent of the tightest timeout is how far clocks may differ. A
	// node can see twice that as silence, which must fit in half a timeout (a
	// leader's lease) together with a heartbeat interval.
	tolerancePercent = 15
)

var (
	epochTable   = store.Table[uint64]("epoch")
	catchUpTable = store.Table[bool]("catch-up") // it lasts hours, so it must outlive a restart
)

func (c *coordinator) startClock(port endpoint.Endpoint, tightestTimeout time.Duration) error {
	epoch, err := epochTable.Load(c.db, "epoch")
	if err != nil {
		return err
	}
	catchingUp, err := catchUpTable.Load(c.db, "on")
	if err != nil {
		return err
	}
	c.clock = &fleetClock{orders: c.orders, hosts: c.hosts}
	c.clock.Coordinator, err = pacer.StartCoordinator(pacer.CoordinatorConfig{
		Conn:      port.Datagrams,
		Key:       c.tickets.ClockKey(c.orders.Get()),
		Epoch:     epoch + 1,
		Tolerance: min(tightestTimeout/100*tolerancePercent, time.Second), // the most that the protocol allows
		Roster:    c.orders.Get().Addresses(),
		Log:       slog.Default(),
	})
	if err == nil {
		c.clock.CatchUp(catchingUp)
	}
	return err
}

// followClock passes each change of the clock's state on to the floor.
func (c *coordinator) followClock(ctx context.Context) {
	var epoch uint64
	var catchingUp bool
	_, _ = c.clock.Until(ctx, func(status pacer.Status) bool {
		event := floor.Clock{Status: status}
		if !status.Engaged {
			event.StopsOff = c.clock.stopsOff(status)
		}
		c.floor.Tell(event)
		c.metrics.observe(status)
		c.clock.updateDemand(0)                                       // a host may have come or gone
		if status.Epoch != epoch || status.CatchingUp != catchingUp { // the epoch rises if the hosts know a later one
			epoch, catchingUp = status.Epoch, status.CatchingUp
			c.db.Post(func(tx *store.Tx) {
				epochTable.Put(tx, "epoch", status.Epoch)
				catchUpTable.Put(tx, "on", status.CatchingUp)
			}, func(error) {}) // the disk reports its own trouble
		}
		return false
	})
}

func (c *fleetClock) hostName(id pacer.HostID) string {
	return c.orders.Get().Roster.ByID[c.orders.Get().HostWith(id)].Name
}

func (c *fleetClock) stopsOff(status pacer.Status) string {
	if severed := c.severed(status); len(severed) > 0 {
		return nameFirst(severed) + ": " + severed[0].Note
	}
	if names := c.unjoined(); len(names) > 0 && len(status.Silent) == 0 && !status.Engaged && status.Phase != pacer.Recovering {
		return fmt.Sprintf("%s has not joined since the coordinator started; its agent's log says why, and it may need upgrading", names[0])
	}
	reason := status.StopsOff(c.hostName)
	if len(status.Silent) > 0 && !status.Engaged {
		if link := c.hosts.Link(c.orders.Get().HostWith(status.Silent[0])); link == nil {
			reason += " (it stays in the fleet because it has not been heard since the coordinator started)"
		} else if doubt := link.Doubt(); doubt != "" {
			reason += fmt.Sprintf(" (%s stays in the fleet because %s)", link.Name, doubt)
		}
	}
	return reason
}

// unjoined names the hosts that have had no session with this coordinator. One may still answer
// datagrams, as an earlier release does, and would then hold the fleet at hits that nobody hears of.
func (c *fleetClock) unjoined() (names []string) {
	for id, member := range c.orders.Get().Roster.ByID {
		if c.hosts.Link(id) == nil {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

// severed lists the processes that keep stops off until someone ends them.
func (c *fleetClock) severed(status pacer.Status) []hosts.Resident {
	if len(status.Unaligned) == 0 {
		return nil
	}
	return c.hosts.Residents(func(p api.Process) bool { return p.Severed })
}

func nameFirst(processes []hosts.Resident) string {
	name := fmt.Sprintf("%s (pid %d on %s)", processes[0].Name, processes[0].PID, processes[0].Host)
	if len(processes) > 1 {
		name += fmt.Sprintf(" and %d more", len(processes)-1)
	}
	return name
}

// The fleetClock engages the horizon while something needs it, and says in words why it cannot.
type fleetClock struct {
	*pacer.Coordinator
	orders *intents.Book
	hosts  *hosts.Table

	mu       sync.Mutex // taken before the pacer's
	commands int        // under way, that need hits to be able to stop the fleet
}

// updateDemand engages the horizon only while something may stop the fleet.
func (c *fleetClock) updateDemand(commands int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.commands += commands
	c.WantStops((c.commands > 0 || c.anyCanStop()) && len(c.unjoined()) == 0)
}

// anyCanStop reports whether a breakpoint is meant to stop the fleet.
func (c *fleetClock) anyCanStop() bool {
	for _, intent := range c.orders.Get().Intents.ByID {
		if intent.CanStop() {
			return true
		}
	}
	return false
}

// wantStops keeps the horizon engaged until done is called.
func (c *fleetClock) wantStops() (done func()) {
	c.updateDemand(+1)
	return func() { c.updateDemand(-1) }
}

// awaitEngaged waits until the fleet can be stopped, or says why it cannot.
func (c *fleetClock) awaitEngaged(ctx context.Context) error {
	joining, stop := context.WithTimeout(ctx, joinTimeout)
	defer stop()
	if c.hosts.Until(joining, func() bool { return len(c.unjoined()) == 0 }) != nil {
		return rpc.Errorf(rpc.Conflict, "the fleet cannot be stopped safely: %s", cmp.Or(c.stopsOff(c.Status()), "a host has yet to join"))
	}
	ctx, cancel := context.WithTimeout(ctx, engageTimeout)
	defer cancel()
	_, _ = c.Until(ctx, func(status pacer.Status) bool {
		for _, id := range status.Silent {
			if !c.hosts.IsConnected(c.orders.Get().HostWith(id)) {
				return true
			}
		}
		return status.Engaged || len(c.severed(status)) > 0
	})
	if status := c.Status(); !status.Engaged {
		return rpc.Errorf(rpc.Conflict, "the fleet cannot be stopped safely: %s", c.stopsOff(status))
	}
	return nil
}

// awaitRunning waits until every host has left a pause. Zero is no pause.
func (c *fleetClock) awaitRunning(ctx context.Context, pause uint32) {
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	_, _ = c.Until(ctx, func(s pacer.Status) bool {
		return pause == 0 || s.Pause > pause || !s.Paused && (s.Confirmed || len(s.Silent) > 0)
	})
}
