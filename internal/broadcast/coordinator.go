package broadcast

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"lull.example/lull/internal/notify"
	"lull.example/lull/internal/pacer"
)

// A Coordinator tells every host whether the fleet is paused.
type Coordinator struct {
	link    link
	changed notify.Signal

	mu    sync.Mutex
	state message
	lag   time.Duration // of fleet time behind real time
	hosts map[pacer.HostID]*member
}

type member struct {
	address netip.AddrPort
	heard   time.Time
	answer  message
	stop    pacer.HostStop
}

// StartCoordinator starts to broadcast.
func StartCoordinator(cfg pacer.CoordinatorConfig) (*Coordinator, error) {
	l, err := newLink(cfg.Conn, cfg.Key)
	if err != nil {
		return nil, err
	}
	c := &Coordinator{link: l, state: message{Epoch: uint64(time.Now().UnixNano())}, hosts: map[pacer.HostID]*member{}}
	for id, address := range cfg.Roster {
		c.Join(id, address)
	}
	go l.receive(func(m message) { c.do(func() { c.take(m) }) }, func() { c.do(c.broadcast) })
	return c, nil
}

func (c *Coordinator) do(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.changed.Broadcast()
}

func (c *Coordinator) broadcast() {
	c.state.Serial++
	c.state.Fleet = time.Now().Add(-c.lag).UnixNano()
	for _, host := range c.hosts {
		c.link.send(host.address, c.state)
	}
}

func (c *Coordinator) take(m message) {
	host := c.hosts[m.Host]
	if host == nil || m.Epoch != c.state.Epoch || m.Serial < host.answer.Serial {
		return
	}
	if host.heard, host.answer = time.Now(), m; m.Pause != c.state.Pause {
		return
	}
	if m.Paused && c.state.Paused && host.stop.Frozen.IsZero() {
		host.stop = pacer.HostStop{Host: m.Host, At: m.HeldAt, Frozen: time.Now(), Clock: m.Fleet}
	}
	if m.WantStop && !m.Paused {
		c.pause()
	}
}

func (c *Coordinator) pause() {
	if c.state.Paused {
		return
	}
	c.state.Pause++
	c.state.Paused = true
	for _, host := range c.hosts {
		host.stop = pacer.HostStop{}
	}
	c.broadcast()
}

// Close stops broadcasting.
func (c *Coordinator) Close() error { return c.link.conn.Close() }

// Join adds a host, or changes its address.
func (c *Coordinator) Join(id pacer.HostID, address netip.AddrPort) {
	c.do(func() {
		if c.hosts[id] == nil {
			c.hosts[id] = &member{heard: time.Now()}
		}
		c.hosts[id].address = address
	})
}

// Forget removes a host.
func (c *Coordinator) Forget(id pacer.HostID) { c.do(func() { delete(c.hosts, id) }) }

// WantStops has nothing to prepare: a broadcast can be sent at any time.
func (c *Coordinator) WantStops(bool) {}

// Pause stops the fleet and returns the pause's number.
func (c *Coordinator) Pause() (pause uint32, err error) {
	if !c.Status().Engaged {
		return 0, errors.New("a host is silent")
	}
	c.do(func() {
		c.pause()
		pause = c.state.Pause
	})
	return pause, nil
}

// Resume ends a pause. Fleet time goes on from the latest of the held clocks.
func (c *Coordinator) Resume(pause uint32, _ pacer.Pace) {
	c.do(func() {
		if !c.state.Paused || pause != c.state.Pause {
			return
		}
		if _, latest := c.heldClocks(); latest != 0 {
			c.lag = time.Since(time.Unix(0, latest))
		}
		c.state.Paused = false
		c.broadcast()
	})
}

func (c *Coordinator) heldClocks() (earliest, latest int64) {
	for _, host := range c.hosts {
		if clock := host.stop.Clock; clock != 0 {
			if latest = max(latest, clock); earliest == 0 || clock < earliest {
				earliest = clock
			}
		}
	}
	return earliest, latest
}

// Status describes the fleet's clock.
func (c *Coordinator) Status() pacer.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	earliest, latest := c.heldClocks()
	s := pacer.Status{Paused: c.state.Paused, Pause: c.state.Pause, Confirmed: true, Lag: c.lag, Skew: time.Duration(latest - earliest)}
	if !s.Paused {
		s.Rate = 1
	}
	for id, host := range c.hosts {
		s.Confirmed = s.Confirmed && host.answer.Pause == s.Pause && host.answer.Paused == s.Paused
		if time.Since(host.heard) > silentAfter {
			s.Silent = append(s.Silent, id)
		}
	}
	s.Engaged = s.Paused || len(s.Silent) == 0
	return s
}

// Stops lists the hosts that have confirmed the latest pause.
func (c *Coordinator) Stops() (stops []pacer.HostStop) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, host := range c.hosts {
		if host.stop.Host != 0 {
			stops = append(stops, host.stop)
		}
	}
	return stops
}

// Until waits for a Status that satisfies done.
func (c *Coordinator) Until(ctx context.Context, done func(pacer.Status) bool) (s pacer.Status, err error) {
	err = c.changed.Until(ctx, func() bool {
		s = c.Status()
		return done(s)
	})
	return s, err
}
