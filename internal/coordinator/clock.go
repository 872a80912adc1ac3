package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/horizon/pacer"
)

const (
	// engageTimeout allows for hosts with a round trip of 600 ms.
	engageTimeout = 30 * time.Second
	// tolerancePercent of the tightest timeout is how far clocks may differ. A
	// node can see twice that as silence, which must fit in half a timeout (a
	// leader's lease) together with a heartbeat interval.
	tolerancePercent = 15
)

func (c *coordinator) startClock(port endpoint.Endpoint, tightestTimeout time.Duration) error {
	epoch, err := epochTable.Load(c.db, "epoch")
	if err != nil {
		return err
	}
	c.clock, err = pacer.StartCoordinator(pacer.CoordinatorConfig{
		Conn:      port.Datagrams,
		Key:       c.clockKey(c.orders.get()),
		Epoch:     epoch + 1,
		Tolerance: min(tightestTimeout/100*tolerancePercent, time.Second), // the most that the protocol allows
		Roster:    c.orders.get().Addresses(),
		Log:       slog.Default(),
	})
	return err
}

// followClock passes each change of the clock's state on to the floor.
func (c *coordinator) followClock(ctx context.Context) {
	var epoch uint64
	_, _ = c.clock.Until(ctx, func(status pacer.Status) bool {
		event := floor.Clock{Status: status}
		if !status.Engaged {
			event.StopsOff = c.stopsOff(status)
		}
		c.floor.Tell(event)
		c.metrics.observe(status)
		if status.Epoch != epoch { // it rises if the hosts know a later one
			epoch = status.Epoch
			c.db.Post(func(tx *store.Tx) { epochTable.Put(tx, "epoch", status.Epoch) }, func(error) {}) // the disk reports its own trouble
		}
		return false
	})
}

func (c *coordinator) hostName(id pacer.HostID) string {
	return c.orders.get().Roster.ByID[c.orders.get().HostWith(id)].Name
}

func (c *coordinator) stopsOff(status pacer.Status) string {
	if len(status.Unaligned) > 0 {
		if severed := c.hosts.residents(func(p api.Process) bool { return p.Severed }); len(severed) > 0 {
			return nameFirst(severed) + ": " + severed[0].Note
		}
	}
	return status.StopsOff(c.hostName)
}

// withUnstopped adds to the notice of a pause the processes that run on through it.
func (c *coordinator) withUnstopped(state api.FleetState) api.FleetState {
	if state.State == api.Paused {
		if running := c.hosts.residents(func(p api.Process) bool { return p.Unstopped }); len(running) > 0 {
			state.Notice = strings.TrimPrefix(state.Notice+"; "+nameFirst(running)+": "+running[0].Warning, "; ")
		}
	}
	return state
}

func nameFirst(processes []resident) string {
	name := fmt.Sprintf("%s (pid %d on %s)", processes[0].Name, processes[0].PID, processes[0].Host)
	if len(processes) > 1 {
		name += fmt.Sprintf(" and %d more", len(processes)-1)
	}
	return name
}

// demand counts the commands under way that need hits to be able to stop the fleet.
type demand struct {
	mu       sync.Mutex
	commands int
}

// updateDemand engages the horizon only while something may stop the fleet.
func (c *coordinator) updateDemand(commands int) {
	c.demand.mu.Lock()
	defer c.demand.mu.Unlock()
	c.demand.commands += commands
	wanted := c.demand.commands > 0
	for _, intent := range c.orders.get().Intents.ByID {
		wanted = wanted || intent.Stops()
	}
	c.clock.WantStops(wanted)
}

// wantStops keeps the horizon engaged until done is called.
func (c *coordinator) wantStops() (done func()) {
	c.updateDemand(+1)
	return func() { c.updateDemand(-1) }
}

// awaitEngaged waits until the fleet can be stopped, or says why it cannot.
func (c *coordinator) awaitEngaged(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, engageTimeout)
	defer cancel()
	_, _ = c.clock.Until(ctx, func(status pacer.Status) bool {
		for _, id := range status.Silent {
			if !c.hosts.isConnected(c.orders.get().HostWith(id)) {
				return true
			}
		}
		return status.Engaged
	})
	if status := c.clock.Status(); !status.Engaged {
		return rpc.Errorf(rpc.Conflict, "the fleet cannot be stopped safely: %s", c.stopsOff(status))
	}
	return nil
}

func (c *coordinator) catchUp(ctx context.Context, request api.CatchUpRequest) (api.None, error) {
	c.clock.CatchUp(request.On)
	detail := "off"
	if request.On {
		detail = "on"
	}
	return api.None{}, c.audit(callerOf(ctx).Name, "catch-up", detail)
}
