package pacer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/horizon"
)

// Below leastTolerance, grants would be due faster than timers fire.
const (
	leastTolerance = 2 * time.Millisecond
	mostTolerance  = time.Second
)

// CoordinatorConfig is what StartCoordinator needs.
type CoordinatorConfig struct {
	Conn          *net.UDPConn // closed by Close
	Key           Key
	Epoch         uint64        // should be above the last Status.Epoch; it is raised if not
	Tolerance     time.Duration // zero means horizon.DefaultTolerance
	Roster        Roster        // the hosts that are known from disk
	StepWallClock bool          // repay lag by horizon.ByWallSteps, and not by rate
	Log           *slog.Logger
}

// A Coordinator paces a fleet's clock. Its methods are safe for concurrent use,
// and are described by horizon.Coordinator.
type Coordinator struct {
	driver
	core    *horizon.Coordinator
	version uint64
	changed notify.Signal
}

// StartCoordinator starts to learn the hosts' clock, and then to grant.
func StartCoordinator(cfg CoordinatorConfig) (*Coordinator, error) {
	tolerance := cmp.Or(cfg.Tolerance, horizon.DefaultTolerance)
	if tolerance < leastTolerance || tolerance > mostTolerance {
		return nil, fmt.Errorf("the tolerance is %v; choose one from %v to %v", tolerance, leastTolerance, mostTolerance)
	}
	l, err := newLink(cfg.Conn, cfg.Key, cfg.Log)
	if err != nil {
		return nil, err
	}
	for id, address := range cfg.Roster {
		l.setAddress(id, address)
	}
	origin := time.Now().Add(-time.Hour)
	real := func() int64 { return int64(time.Since(origin)) }
	repayment := horizon.ByRate
	if cfg.StepWallClock {
		repayment = horizon.ByWallSteps
	}
	c := &Coordinator{core: horizon.NewCoordinator(horizon.CoordinatorConfig{
		Session: unique(), Epoch: cfg.Epoch, Tolerance: int64(tolerance),
		Hosts: slices.Collect(maps.Keys(cfg.Roster)), Network: l, Real: real, Wall: wall, Repayment: repayment,
	})}
	c.driver = driver{link: l, machine: c.core, real: real, settled: c.announce}
	return c, c.start()
}

func (c *Coordinator) announce() {
	if version := c.core.Version(); version != c.version {
		c.version = version
		c.changed.Broadcast()
	}
}

// Close stops granting. Hosts then ramp back to full rate by themselves.
func (c *Coordinator) Close() error { return c.close() }

// Join adds a host, or changes its address.
func (c *Coordinator) Join(id HostID, address netip.AddrPort) {
	c.do(func() {
		c.link.setAddress(id, address)
		c.core.Join(id)
	})
}

// Forget removes a host that has left, or that is known to serve no traffic.
func (c *Coordinator) Forget(id HostID) {
	c.do(func() {
		delete(c.link.addresses, id)
		c.core.Forget(id)
	})
}

// SetAside goes on without a host that every other one has fenced.
func (c *Coordinator) SetAside(id HostID, hasCompany bool) {
	c.do(func() { c.core.SetAside(id, hasCompany) })
}

// SetCompany changes what SetAside said of a host.
func (c *Coordinator) SetCompany(id HostID, hasCompany bool) {
	c.do(func() { c.core.SetCompany(id, hasCompany) })
}

// Relearn makes it learn the clock from its hosts again, before it grants any more.
func (c *Coordinator) Relearn() { c.do(c.core.Relearn) }

// WantStops engages the horizon, or lifts it after a second. It never ends a pause.
func (c *Coordinator) WantStops(wanted bool) { c.do(func() { c.core.WantStops(wanted) }) }

// ExpectHoldsAnywhere says whether hosts that are not armed may have to hold their clocks too.
func (c *Coordinator) ExpectHoldsAnywhere(expected bool) {
	c.do(func() { c.core.ExpectHoldsAnywhere(expected) })
}

// CatchUp makes the clock gain on real time whenever the horizon is lifted.
func (c *Coordinator) CatchUp(on bool) { c.do(func() { c.core.CatchUp(on) }) }

// Pause stops the fleet and returns the pause's number. It needs Status.Engaged.
func (c *Coordinator) Pause() (pause uint32, err error) {
	err = net.ErrClosed
	c.do(func() { pause, err = c.core.Pause() })
	return pause, err
}

// Resume ends a pause. It does nothing if that pause is over.
func (c *Coordinator) Resume(pause uint32, how Pace) { c.do(func() { c.core.Resume(pause, how) }) }

// Attend says which pause a live engineer holds, or that none does with zero.
func (c *Coordinator) Attend(pause uint32) { c.do(func() { c.core.Attend(pause) }) }

// Status describes the fleet's clock.
func (c *Coordinator) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.Status()
}

// Stops lists the hosts that have confirmed the latest pause.
func (c *Coordinator) Stops() []HostStop {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.Stops()
}

// Changed returns a channel that is closed at the next change of the Status,
// apart from its measurements. Take it before looking at the Status.
func (c *Coordinator) Changed() <-chan struct{} { return c.changed.Next() }

// Until waits for a Status that satisfies done. It returns the last one seen.
func (c *Coordinator) Until(ctx context.Context, done func(Status) bool) (Status, error) {
	var s Status
	err := c.changed.Until(ctx, func() bool {
		s = c.Status()
		return done(s)
	})
	return s, err
}
