package fleetsim

import (
	"slices"
	"time"

	"lull.example/lull/internal/horizon/sim"
)

// As in packages rpc and uplink.
const (
	silenceLimit   = 10 * time.Second
	retryPause     = 150 * time.Millisecond
	retransmission = 200 * time.Millisecond
)

// A session carries the calls between one run of an agent and one of the coordinator.
// A cut holds them back, and whatever is still on its way when the session ends is lost.
type session struct {
	*fleet
	agent       *agent
	coordinator *coordinator
	over        bool
	heard       time.Duration // when it was last open
	calls       []*call
}

type call struct {
	caller sim.Daemon
	failed func()
}

// carries reports whether calls pass between a host and the coordinator, which needs both directions.
func (f *fleet) carries(host int) bool {
	return f.reaches(host) && f.Now() >= f.hosts[host-1].callsCutUntil
}

func (f *fleet) reaches(host int) bool {
	_, up := f.Path(host, 0)
	_, down := f.Path(0, host)
	return up && down
}

func (s *session) isOpen() bool { return !s.over && s.carries(s.agent.Node) }

func (s *session) send(from, to sim.Daemon, arrive func()) {
	delay, _ := s.Path(from.Node, to.Node)
	if delay += s.upTo(300 * time.Microsecond); s.Random().IntN(200) == 0 {
		delay += retransmission
	}
	var try func()
	try = func() {
		if s.isOpen() {
			to.Do(arrive)
		} else if !s.over {
			s.After(retransmission, try)
		}
	}
	s.After(delay, try)
}

// ask makes a call. Its caller hears once: the reply, or that the session has ended.
func ask[Reply any](s *session, from, to sim.Daemon, serve func(reply func(Reply)), hear func(reply Reply, answered bool)) {
	var none Reply
	c := &call{from, func() { hear(none, false) }}
	if s == nil || s.over {
		from.Do(c.failed)
		return
	}
	s.calls = append(s.calls, c)
	s.send(from, to, func() {
		serve(func(reply Reply) {
			s.send(to, from, func() {
				if i := slices.Index(s.calls, c); i >= 0 {
					s.calls = slices.Delete(s.calls, i, i+1)
					hear(reply, true)
				}
			})
		})
	})
}

func (s *session) end() {
	if s == nil || s.over {
		return
	}
	s.over = true
	for _, c := range s.calls {
		c.caller.Do(c.failed)
	}
	s.calls = nil
	s.agent.Do(s.agent.sessionEnded)
	s.coordinator.Do(func() { s.coordinator.sessionEnded(s.agent.Node) })
}

// A context ends once, and then cancels the calls that were made in it.
type context struct {
	ended   bool
	waiters []func()
}

func (c *context) end() {
	waiters := c.waiters
	c.ended, c.waiters = true, nil
	for _, wake := range waiters {
		wake()
	}
}

// within returns hear, for use once at most. If ctx ends first, it is called with no answer.
func within[Reply any](ctx *context, hear func(Reply, bool)) func(Reply, bool) {
	var none Reply
	heard := false
	once := func(reply Reply, answered bool) {
		if !heard {
			heard = true
			hear(reply, answered)
		}
	}
	if ctx.ended {
		once(none, false)
	}
	ctx.waiters = append(ctx.waiters, func() { once(none, false) })
	return once
}

// callUp makes one call of the coordinator.
func callUp[Reply any](a *agent, ctx *context, serve func(*coordinator, func(Reply)), hear func(Reply, bool)) {
	if hear = within(ctx, hear); ctx.ended {
		return
	}
	if s := a.session; s == nil {
		ask(s, a.Daemon, a.Daemon, nil, hear)
	} else {
		ask(s, a.Daemon, s.coordinator.Daemon, func(reply func(Reply)) { serve(s.coordinator, reply) }, hear)
	}
}

// insist repeats a call, across sessions, until it is answered or ctx ends.
func insist[Reply any](a *agent, ctx *context, serve func(*coordinator, func(Reply)), hear func(Reply, bool)) {
	hear = within(ctx, hear)
	var try func()
	try = func() {
		callUp(a, ctx, serve, func(reply Reply, answered bool) {
			switch {
			case answered:
				hear(reply, true)
			case !ctx.ended:
				a.later(retryPause, try)
			}
		})
	}
	try()
}

// callDown makes one call of a host's agent.
func callDown[Reply any](c *coordinator, host int, serve func(*agent, func(Reply)), hear func(Reply, bool)) {
	if s := c.sessions[host]; s == nil {
		ask(s, c.Daemon, c.Daemon, nil, hear)
	} else {
		ask(s, c.Daemon, s.agent.Daemon, func(reply func(Reply)) { serve(s.agent, reply) }, hear)
	}
}

// watchSessions begins and ends them, as the daemons' own retries and heartbeats would.
func (f *fleet) watchSessions() {
	f.After(retryPause, f.watchSessions)
	for _, h := range f.hosts {
		a, c := h.agent, f.coordinator
		switch s := h.session; {
		case s != nil && !s.over && !s.isOpen():
			if f.Now()-s.heard > silenceLimit {
				s.end()
			}
		case s != nil && !s.over:
			if s.heard = f.Now(); !s.agent.Alive() || !s.coordinator.Alive() {
				s.end()
			}
		case a.Alive() && c.Alive() && f.carries(h.id):
			s = &session{fleet: f, agent: a, coordinator: c, heard: f.Now()}
			h.session = s
			c.Do(func() {
				c.sessions[h.id] = s
				a.Do(func() { a.sessionBegan(s) })
			})
		}
	}
}
