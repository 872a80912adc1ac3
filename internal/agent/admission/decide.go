// Package admission keeps a service from starting until its host has the fleet's clock and breakpoints,
// from the coordinator or from other hosts. A service on another clock would be ahead of the rest by every pause so far.
package admission

import "lull.example/lull/internal/agent/peers"

// A Standing is what a host knows of itself.
type Standing struct {
	Busy     bool // services use its clock, so there is no other to be had, and the fleet does not drop it
	Enrolled bool // it has been in this fleet, and so has a copy of the breakpoints and the roster
	Session  bool // it has one, which may be dead
	Joined   bool // the coordinator has just answered it
	HasClock bool // its clock has been set since the agent started
	// Expected says that the agent is new, and the coordinator may be starting too.
	Expected bool
}

// A Clock is where the clock of a service comes from.
type Clock uint8

// The clocks. With None, the service waits.
const (
	None Clock = iota
	Own
	Peers
)

// DecideAlone says whether a service may start, and if not why. It is not sure if the other hosts must be asked.
func DecideAlone(s Standing) (clock Clock, why string, sure bool) {
	switch {
	case s.Joined && s.HasClock, s.Joined && s.Busy && !s.Expected, !s.Joined && s.Busy && s.Enrolled:
		return Own, "", true
	case s.Joined, s.Session && !s.HasClock:
		return None, "the coordinator has yet to send the fleet's clock; if that lasts, see `lull status`, and let UDP through to the ports of both", true
	case !s.Enrolled:
		return None, "this host has yet to join the coordinator", true
	}
	return None, "", false
}

// Decide is DecideAlone with the other hosts' answers.
func Decide(s Standing, others peers.Poll) (clock Clock, why string) {
	if clock, why, sure := DecideAlone(s); sure {
		return clock, why
	}
	switch {
	case others.Others == 0 && !s.HasClock: // hosts may have joined while this one was down
		return None, "the coordinator does not answer, and this host knows no other that could give it the fleet's clock"
	case others.Others == 0:
		return Own, ""
	case others.Dropped:
		return None, "this host has left the fleet, and the coordinator does not answer"
	case others.Answers > 0 && !others.Witnessed(): // the rest may have dropped it
		return None, "the coordinator does not answer, and too few other hosts do"
	case s.HasClock && others.Answers > 0:
		return Own, ""
	case s.HasClock: // the fleet drops an idle host that nobody can reach, and pauses without it
		return None, "neither the coordinator nor any other host answers"
	case others.Timed:
		return Peers, ""
	case others.HasClock:
		return None, "the coordinator does not answer, and no near host has a steady clock"
	}
	return None, "neither the coordinator nor any host with the fleet's clock answers"
}
