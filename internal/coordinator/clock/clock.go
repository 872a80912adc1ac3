// Package clock is the coordinator's use of the clock protocol: when the horizon is engaged, and why stops are off.
package clock

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

const (
	// engageTimeout allows for hosts with a round trip of 600 ms.
	engageTimeout = 30 * time.Second
	resumeTimeout = 10 * time.Second
	// joinTimeout is many of an agent's attempts.
	joinTimeout = 5 * time.Second
	// SilencePatience is how long a command waits for a silent host, which may be about to answer or to be fenced.
	SilencePatience = 3 * time.Second
	// TolerancePercent of the tightest timeout is how far clocks may differ. A
	// node can see twice that as silence, which must fit in half a timeout (a
	// leader's lease) together with a heartbeat interval.
	TolerancePercent = 15
)

func (c *Clock) HostName(id pacer.HostID) string {
	return c.Orders.Get().Roster.ByID[c.Orders.Get().HostWith(id)].Name
}

func (c *Clock) StopsOff(status pacer.Status) string {
	if severed := c.severed(status); len(severed) > 0 {
		return hosts.NameFirst(severed) + ": " + severed[0].Note
	}
	if names := c.Unjoined(); len(names) > 0 && len(status.Silent) == 0 && !status.Engaged && status.Phase != pacer.Recovering {
		return fmt.Sprintf("%s has not joined since the coordinator started; its agent's log says why, and it may need upgrading", names[0])
	}
	reason := status.StopsOff(c.HostName)
	if len(status.Silent) > 0 && !status.Engaged {
		if link := c.Hosts.Link(c.Orders.Get().HostWith(status.Silent[0])); link == nil {
			reason += " (it stays in the fleet because it has not been heard since the coordinator started)"
		} else if doubt := link.Doubt(); doubt != "" {
			reason += fmt.Sprintf(" (%s stays in the fleet because %s)", link.Name, doubt)
		}
	}
	return reason
}

// Unjoined names the hosts that have had no session with this coordinator. One may still answer
// datagrams, as an earlier release does, and would then hold the fleet at hits that nobody hears of.
func (c *Clock) Unjoined() (names []string) {
	fenced := sync.OnceValue(func() []pacer.HostID { return c.Status().Fenced })
	for id, member := range c.Orders.Get().Roster.ByID {
		if c.Hosts.Link(id) == nil && !slices.Contains(fenced(), hostapi.ClockID(id)) {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

// severed lists the processes that keep stops off until someone ends them.
func (c *Clock) severed(status pacer.Status) []hosts.Resident {
	if len(status.Unaligned) == 0 {
		return nil
	}
	return c.Hosts.Residents(func(p api.Process) bool { return p.Severed })
}

// The Clock engages the horizon while something needs it, and says in words why it cannot.
type Clock struct {
	*pacer.Coordinator
	Orders *intents.Book
	Hosts  *hosts.Table

	allHaveJoined atomic.Bool

	mu       sync.Mutex // taken before the pacer's
	commands int        // under way, that need hits to be able to stop the fleet
	isWanted bool       // for breakpoints
}

// UpdateDemand engages the horizon only while something may stop the fleet.
func (c *Clock) UpdateDemand(commands int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.commands += commands
	c.ExpectHoldsAnywhere(c.commands > 0) // a step may end in any process
	c.WantStops((c.commands > 0 || c.isWanted) && len(c.Unjoined()) == 0)
}

// WantForBreakpoints says whether the fleet is to be ready for hits. Package windows decides that.
func (c *Clock) WantForBreakpoints(isWanted bool) {
	c.mu.Lock()
	hasChanged := c.isWanted != isWanted
	c.isWanted = isWanted
	c.mu.Unlock()
	if hasChanged {
		c.UpdateDemand(0)
	}
}

// IsWanted returns what WantForBreakpoints said last.
func (c *Clock) IsWanted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isWanted
}

// AwaitsHosts reports whether any is Unjoined. It is cheap once none is, since a later host joins as it enters the roster.
func (c *Clock) AwaitsHosts() bool {
	if !c.allHaveJoined.Load() && len(c.Unjoined()) == 0 {
		c.allHaveJoined.Store(true)
	}
	return !c.allHaveJoined.Load()
}

// AreStopsOff reports whether something keeps hits from stopping the fleet, or would.
func (c *Clock) AreStopsOff(status pacer.Status) bool {
	isBlocked := status.Phase == pacer.Recovering || len(status.Silent)+len(status.Unaligned)+len(c.Unjoined()) > 0
	return isBlocked || !status.Engaged && c.IsWanted()
}

// NeedStops keeps the horizon engaged until done is called.
func (c *Clock) NeedStops() (done func()) {
	c.UpdateDemand(+1)
	return func() { c.UpdateDemand(-1) }
}

// AwaitEngaged waits until the fleet can be stopped, or says why it cannot.
func (c *Clock) AwaitEngaged(ctx context.Context) error {
	joining, stop := context.WithTimeout(ctx, joinTimeout)
	defer stop()
	if c.Hosts.Until(joining, func() bool { return len(c.Unjoined()) == 0 }) != nil {
		return rpc.Errorf(rpc.Conflict, "the fleet cannot be stopped safely: %s", cmp.Or(c.StopsOff(c.Status()), "a host has yet to join"))
	}
	ctx, cancel := context.WithTimeout(ctx, engageTimeout)
	defer cancel()
	for ctx.Err() == nil {
		status, _ := c.Until(ctx, func(s pacer.Status) bool { return s.Engaged || len(s.Silent)+len(c.severed(s)) > 0 })
		if status.Engaged || len(status.Silent) == 0 || !c.awaitNoSilence(ctx) {
			break
		}
	}
	if status := c.Status(); !status.Engaged {
		return rpc.Errorf(rpc.Conflict, "the fleet cannot be stopped safely: %s", c.StopsOff(status))
	}
	return nil
}

// awaitNoSilence gives silent hosts a little time, unless one's connection has closed. A destroyed host's stays open.
func (c *Clock) awaitNoSilence(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, SilencePatience)
	defer cancel()
	status, _ := c.Until(ctx, func(s pacer.Status) bool {
		return len(s.Silent) == 0 || slices.ContainsFunc(s.Silent, func(id pacer.HostID) bool { return !c.Hosts.IsConnected(c.Orders.Get().HostWith(id)) })
	})
	return len(status.Silent) == 0
}

// AwaitRunning waits until every host has left a pause. Zero is no pause.
func (c *Clock) AwaitRunning(ctx context.Context, pause uint32) {
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	_, _ = c.Until(ctx, func(s pacer.Status) bool {
		return pause == 0 || s.Pause > pause || !s.Paused && (s.Confirmed || len(s.Silent) > 0)
	})
}
