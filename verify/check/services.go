package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

// checkElections blames lull for any change of role, unless harm to the stores' own hosts called for it.
func (r *run) checkElections(f *finding) {
	var stores []string
	for _, start := range r.starts {
		if start.Group == layout.Store {
			stores = append(stores, start.Host)
		}
	}
	roles := slices.DeleteFunc(slices.Clone(r.events), func(e record.Event) bool { return e.Role == nil })
	excused := 0
	for _, e := range roles {
		if !r.judged(e.At) {
			continue
		}
		harmed := slices.DeleteFunc(slices.Clone(stores), func(host string) bool { return !r.struck(e.At, e.At, harms(host)) })
		if slices.Contains(harmed, e.Host) || 2*len(harmed) > len(stores) || r.lostLeader(e, roles) {
			excused++
		} else {
			f.violate(e.At, "%s became %s", e.Process, e.Role.State)
		}
	}
	f.Checked = len(stores)
	f.Summary = fmt.Sprintf("%d changes of role after harm to that member, its leader or a majority", excused)
}

// lostLeader reports whether a change of role follows harm to a member of its group that led then, or has led since.
func (r *run) lostLeader(change record.Event, roles []record.Event) bool {
	return slices.ContainsFunc(r.faults, func(fault record.Event) bool {
		if !overlaps(fault, change.At, change.At) {
			return false
		}
		for _, e := range slices.Backward(between(roles, 0, change.At)) {
			if e.Group != change.Group || e.Role.State != "Leader" {
				continue
			}
			if isHarmed := harms(e.Host)(fault.Fault); isHarmed || e.At < fault.At {
				return isHarmed
			}
		}
		return false
	})
}

// checkAborts blames lull for any failed request, unless services on its way were harmed.
// Retransmissions are told as a hint at the cause, and excuse nothing.
func (r *run) checkAborts(f *finding) {
	excused, clocks := 0, r.clocks()
	for _, e := range r.events {
		if e.Op == nil || !r.judged(e.Op.Sent) || !r.judged(e.At) {
			continue
		}
		if f.Checked++; e.Op.Error == "" {
			continue
		}
		if slices.ContainsFunc(e.Op.Way, func(host string) bool { return r.struck(e.Op.Sent, e.At, harms(host)) }) {
			excused++
		} else {
			f.violate(e.At, "%s; the hosts retransmitted %d TCP segments around it",
				e.Op.Error, retransmits(clocks, e.Op.Sent.Add(-slack), e.At.Add(slack)))
		}
	}
	f.Summary = fmt.Sprintf("%d failed while services on their way were harmed; the hosts retransmitted %d TCP segments in all",
		excused, retransmits(clocks, r.begin, r.end))
}

// retransmits adds up the witnesses' periods that overlap a span.
func retransmits(clocks []record.Event, from, to record.Time) (segments int64) {
	for _, e := range clocks {
		if e.Clock.Since <= to && from <= e.At {
			segments += e.Clock.Retransmits
		}
	}
	return segments
}

// checkSurvival wants every witness and client at work until the end. The death of any other
// service but a follower shows as failed requests.
func (r *run) checkSurvival(f *finding) {
	last := map[string]record.Time{}
	for _, e := range r.events {
		last[e.Process] = e.At
	}
	for name, start := range r.starts {
		if start.Group != layout.Witness && start.Group != layout.Client {
			continue
		}
		if f.Checked++; last[name] < r.end.Add(-time.Second) {
			f.violate(last[name], "%s is not heard of again", name)
		}
	}
}

func (r *run) checkContext(f *finding) {
	var most record.Context
	for _, e := range r.events {
		if e.Context == nil {
			continue
		}
		most = record.Context{Depth: max(most.Depth, e.Context.Depth), Bytes: max(most.Bytes, e.Context.Bytes)}
		if f.Checked++; e.Context.Bytes == 0 || e.Context.Bytes >= promisedContext {
			f.violate(e.At, "a call at depth %d carried %d bytes of context", e.Context.Depth, e.Context.Bytes)
		}
	}
	f.Summary = fmt.Sprintf("at most %d bytes, at depths up to %d", most.Bytes, most.Depth)
}

// checkCommands wants lull to do what it is asked while nothing has failed.
func (r *run) checkCommands(f *finding) {
	const timedOut = 3
	excused, held, lost := 0, 0, r.lostCopies()
	var stacks []time.Duration
	for _, e := range r.commands {
		c := e.Command
		f.Checked++
		switch {
		case c.Exit == 0 && c.Args[0] == "stack":
			stacks = append(stacks, e.At.Sub(c.Sent))
		case c.Exit == 0 || c.Args[0] == "wait" && c.Exit == timedOut:
		case c.Args[0] == "continue" && strings.Contains(c.Error, "held by"): // another user's pause
		case c.User == record.Revoked: // checkRevoked wants it refused
		case r.stepsOnAHold(e):
			held++
		case r.struck(c.Sent, e.At, mayRefuse) && c.Exit > 0, r.readsLostSnapshot(e), c.Exit > 0 && c.About != nil && c.About.LetGo && lost[c.About.ID] != span{}:
			excused++
		default:
			f.violate(e.At, "%s's %v failed: %s", c.User, c.Args, c.Error)
		}
	}
	f.Summary = fmt.Sprintf("%d refused around failures, %d steps for another's hold; a stack with variables: %s", excused, held, spread(stacks))
}
