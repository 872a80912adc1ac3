package horizon

import (
	"fmt"
	"strings"
	"time"
)

// A Phase is the state of the fleet's clock.
type Phase uint8

// The phases.
const (
	Recovering Phase = iota // a new coordinator learns the hosts' clock
	Free                    // no horizon, and no lockstep traffic
	Engaging
	Engaged // running under the horizon
	Paused
	Lifting // on request, or because a host is silent
)

func (p Phase) String() string {
	return [...]string{"recovering", "free", "engaging", "engaged", "paused", "lifting"}[p]
}

func (p Phase) lockstep() bool { return p >= Engaging }

// Status describes the fleet's clock.
type Status struct {
	Phase   Phase
	Epoch   uint64
	Engaged bool // hits may stop the fleet; also true while it is paused
	// IsKnown says that every host has heard that it is Engaged. It changes with no new Version.
	IsKnown bool
	Paused  bool
	Pause   uint32 // the latest pause; they count from 1 in each session, or on from those of a horizon that it has inherited
	// Confirmed means that every host is frozen or, if not Paused, running again.
	Confirmed bool
	Ending    bool   // a silent host is about to end the pause
	Lapsed    uint32 // the latest pause that ended by itself
	// Inherited is the pause that this coordinator took over from the last one, if any. MayInherit says that it still could, and changes with no new Version.
	Inherited  uint32
	MayInherit bool

	Rate       float64
	Lag        time.Duration // of the wall clock, behind real time
	Round      time.Duration // for a grant to be acknowledged by every host
	QuickRound time.Duration // the least that this has lately taken
	Skew       time.Duration // between the held clocks of the latest confirmed pause
	CatchingUp bool
	Declined   bool // no catch-up begins by itself before the next pause
	Repaying   bool // the wall clock gains on fleet time

	Brake     HostID // the host that keeps the rate under 1, if any
	Braker    HostID // a host that asks for the brake, if any
	Silent    []HostID
	Unaligned []HostID // their clocks are being brought to the fleet's by rate
	Overdue   []Overdue
	// Fenced hosts have been set aside, and their clocks have yet to meet the fleet's. Those of them that are Away do not answer, which changes with no new Version.
	Fenced, Away []HostID
}

// Status describes the present.
func (c *Coordinator) Status() Status {
	now := c.cfg.Real()
	reference := c.grant.pieceAt(now)
	s := Status{
		Phase: c.phase, Epoch: c.cfg.Epoch, Engaged: c.phase == Engaged || c.phase == Paused,
		Paused: c.phase == Paused, Pause: c.grant.Pause, Confirmed: c.awaited == 0 && !c.mayHaveThawed(now),
		Ending: c.ending, Lapsed: c.lapsed, Skew: time.Duration(c.skew), CatchingUp: c.catchUp,
		Declined: c.repayment.declined, Rate: reference.rate, Lag: time.Duration(c.lag(reference.fleet)),
		Inherited: c.inherited, MayInherit: c.mayInherit(now),
		Repaying: c.repayment.active && c.phase == Free && c.view.silent == 0,
	}
	if c.phase.lockstep() {
		s.Round, s.QuickRound = time.Duration(c.pace.round), time.Duration(c.pace.least)
		s.Braker = c.view.braker
		if c.pacedRate() < 1 || now-c.view.echo > c.cfg.Tolerance && len(c.members) > 0 {
			s.Brake = c.slowedBy()
		}
	}
	s.IsKnown = c.phase == Paused || c.phase == Engaged && c.view.echo >= c.entered
	if c.phase == Engaged {
		s.Rate = c.grant.Rate // not 0 for the instant that it waits at the ceiling
	}
	for _, m := range c.members {
		if m.silent {
			s.Silent = append(s.Silent, m.id)
		} else if !s.Engaged && c.unaligned(m) {
			s.Unaligned = append(s.Unaligned, m.id)
		}
	}
	c.describeFences(&s, now)
	return s
}

// StopsOff says why hits cannot stop the fleet although that is wanted. It is
// empty if they can.
func (s Status) StopsOff(name func(HostID) string) string {
	list := func(ids []HostID) string {
		const most = 5
		var names []string
		for _, id := range ids[:min(len(ids), most)] {
			names = append(names, name(id))
		}
		if len(ids) > most {
			names = append(names, fmt.Sprintf("and %d more", len(ids)-most))
		}
		return strings.Join(names, ", ")
	}
	switch {
	case s.Engaged:
		return ""
	case len(s.Silent) > 0 && s.Phase == Recovering:
		return fmt.Sprintf("no answer from %s, which may have the fleet's clock, so hosts with no clock start no services; restart its agent, "+
			"open its UDP port, or if it is gone run `lull forget %s`", list(s.Silent), name(s.Silent[0]))
	case len(s.Silent) > 0:
		return fmt.Sprintf("no answer from %s, which may still serve traffic; restart its agent, "+
			"open its UDP port, or if it is gone run `lull forget %s`", list(s.Silent), name(s.Silent[0]))
	case s.Phase == Recovering:
		return "the coordinator has just started and is learning the hosts' clock; this takes at most 12 s"
	case len(s.Unaligned) > 0:
		return fmt.Sprintf("the clock of %s is being brought to the fleet's by rate; wait, or restart its services", list(s.Unaligned))
	case s.Round > time.Duration(longestRound):
		return fmt.Sprintf("a round trip to %s takes %v, and the limit is %v; fix its network, or take it out of the fleet",
			name(s.Brake), s.Round.Round(time.Millisecond), time.Duration(longestRound))
	}
	return "the hosts' clocks are not all engaged yet; this takes about 40 round trips to the slowest host"
}

// A HostStop is one host's part in a pause.
type HostStop struct {
	Host   HostID
	At     time.Time // when its agent had the clock held, by the coordinator's wall clock
	Frozen time.Time
	Clock  int64 // the held value
}

// Stops lists the hosts that have confirmed the latest pause.
func (c *Coordinator) Stops() []HostStop {
	var stops []HostStop
	for _, m := range c.members {
		if m.stop.Host != 0 {
			stops = append(stops, m.stop)
		}
	}
	return stops
}

func (c *Coordinator) hostStop(r *Report) HostStop {
	echo := r.Echo + c.cfg.Wall() - c.cfg.Real()
	return HostStop{
		Host: r.Host, Clock: r.Clock,
		At:     time.Unix(0, echo+int64(r.HeldAt)*microsecond),
		Frozen: time.Unix(0, echo+int64(r.FrozenAt)*microsecond),
	}
}

func (c *Coordinator) heldSpread() int64 {
	lowest, highest := never, -never
	for _, s := range c.Stops() {
		lowest, highest = min(lowest, s.Clock), max(highest, s.Clock)
	}
	if lowest > highest {
		return 0
	}
	return highest - lowest
}
