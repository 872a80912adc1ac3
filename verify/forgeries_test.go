package verify

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"lull.example/lull/verify/check"
	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// A forgery spoils a good record in the way that one kind of fault in lull would.
type forgery = func([]record.Event) []record.Event

// The ids of the logpoints with --mine and with --hit-count.
const tagged, counted = 5, 6

// forgeries has some for each check.
var forgeries = map[string]map[string]forgery{
	"backward": {"a step back": clocks(func(c *record.Clock) { c.Back = 1 })},
	"jumps": {
		"a leaked pause": clocks(func(c *record.Clock) { c.Gap = check.PromisedJump + time.Millisecond }),
		"a freeze with no time erased, and work only at its start": func(events []record.Event) []record.Event {
			end := events[slices.IndexFunc(events, func(e record.Event) bool { return e.Milestone == record.End })].At
			since := end.Add(-time.Second)
			events = append(events,
				record.Event{At: since.Add(time.Millisecond), Process: "witness9"},
				record.Event{At: end, Process: "witness9", Clock: &record.Clock{Since: since, Gap: time.Second, Stopped: true}})
			slices.SortStableFunc(events, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
			return events
		},
		"a jump, and a stall only while the clock stood": func(events []record.Event) []record.Event {
			events = slices.DeleteFunc(events, func(e record.Event) bool { return e.Stall != nil })
			var stops []record.Event
			for _, e := range events {
				if e.Clock != nil && e.Clock.Stopped {
					stops = append(stops, e)
				}
			}
			stop := stops[len(stops)/4]
			stop.Clock.Gap = 2 * check.PromisedJump
			middle := stop.At.Add(stop.Clock.Since.Sub(stop.At) / 2)
			return append(events, record.Event{At: middle, Stall: &record.Stall{Since: middle.Add(-stop.Clock.Gap), Lost: stop.Clock.Gap}})
		},
	},
	"frozen": {
		"a process that is frozen while the fleet runs": pulses(false, 2*wait),
		"a process that is thawed late":                 pulses(true, 2*check.PromisedJump),
	},
	"held": {
		"a fleet that stands through a cut": standing("cut-calls-agent"),
		"a record that outlives its user":   standing("revoke-user"),
	},
	"joined": {"a host that comes back on real time": each(func(e *record.Event) {
		if e.Start != nil && e.Group == layout.Witness {
			e.Start.Clock = int64(e.At)
		}
	})},
	"kept": {
		"a kept stop without its caller": func(events []record.Event) []record.Event {
			kept := map[string]bool{}
			return commands(func(c *record.Command) {
				if c.Reply.Kept != nil {
					kept[c.Reply.Kept.ID] = true
				} else if c.Again && kept[c.About.ID] && c.Exit == 0 {
					c.Reply.Frames = append(c.Reply.Frames[:1], record.Frame{Gap: "not-kept"})
				}
			})(events)
		},
		"a keep that keeps nothing": commands(func(c *record.Command) { c.Reply.Kept = nil }),
		"a snapshot that is evicted": lastHits(func(hits []record.Hit) []record.Hit {
			i := slices.IndexFunc(hits, func(h record.Hit) bool { return h.Kept })
			hits[i].Kept, hits[i].Note = false, "gone"
			return hits
		}),
		"a snapshot that fails in silence": lastHits(func(hits []record.Hit) []record.Hit {
			return append(hits, record.Hit{ID: "new", Kind: "snapshot"})
		}),
		"a snapshot that cannot be read": commands(func(c *record.Command) {
			if c.Args[0] == "goroutines" {
				c.Exit = 1
			}
		}),
	},
	"skew": {"a clock ahead": clocks(func(c *record.Clock) { c.Behind = check.PromisedSkew + time.Millisecond })},
	"stopped": {"work in a pause": func(events []record.Event) []record.Event {
		var work []record.Event
		for at := events[0].At; at < events[len(events)-1].At; at = at.Add(100 * time.Millisecond) {
			work = append(work, record.Event{At: at, Group: layout.Gate})
		}
		events = append(events, work...)
		slices.SortStableFunc(events, func(a, b record.Event) int { return int(a.At - b.At) })
		return events
	}},
	"resume": {
		"a late resume": each(func(e *record.Event) {
			if e.Clock != nil && e.Clock.Stopped {
				e.At = e.At.Add(10 * time.Second)
			}
		}),
		"a hold that outlasts its prompt": func(events []record.Event) []record.Event {
			begin := events[slices.IndexFunc(events, func(e record.Event) bool { return e.Milestone == record.Begin })].At
			events = slices.DeleteFunc(events, func(e record.Event) bool { return e.Fault != nil })
			return append(events,
				record.Event{At: begin.Add(time.Second), Command: &record.Command{User: "ada", Args: []string{"debug"}}},
				record.Event{At: begin.Add(12 * time.Second), Process: "witness0", Clock: &record.Clock{Since: begin, Stopped: true}})
		},
	},
	"released": {"a thread left at the line": func(events []record.Event) []record.Event {
		return slices.DeleteFunc(events, func(e record.Event) bool { return e.Pass != nil && e.Pass.Done && e.Group == layout.Store })
	}},
	"mid-pause": {"a starter on real time": each(func(e *record.Event) {
		if e.Start != nil && e.Group == layout.Late {
			e.Start.Clock = int64(e.At)
		}
	})},
	"full-rate": {"a brake that stays on": clocks(func(c *record.Clock) { c.Now /= 4 })},
	"unread": {"a message lost in silence": lastHits(func(hits []record.Hit) []record.Hit {
		i := slices.IndexFunc(hits, func(h record.Hit) bool { return h.Kind == "log" })
		hits[i].Message, hits[i].Note = "", ""
		return hits
	})},
	"hits": {
		"a lost hit": lastHits(func(hits []record.Hit) []record.Hit {
			i := slices.IndexFunc(hits, func(h record.Hit) bool { return strings.HasPrefix(h.Process, layout.Late) })
			return slices.Delete(hits, i, i+1)
		}),
		"a hit under two ids": lastHits(func(hits []record.Hit) []record.Hit {
			again := hits[slices.IndexFunc(hits, func(h record.Hit) bool { return strings.HasPrefix(h.Process, layout.Late) })]
			again.ID += "0"
			return append(hits, again)
		}),
		"a hit for another's request": lastHits(func(hits []record.Hit) []record.Hit {
			other := hits[slices.IndexFunc(hits, func(h record.Hit) bool {
				ticket, err := strconv.ParseUint(h.Message, 10, 64)
				return err == nil && ticket%tally.TaggedEvery != 0 && strings.HasPrefix(h.Process, layout.Store)
			})]
			other.ID, other.Breakpoint = other.ID+"0", tagged
			return append(hits, other)
		}),
	},
	"hit-count": {
		"a count that stalled": lastHits(func(hits []record.Hit) []record.Hit {
			return slices.DeleteFunc(hits, func(h record.Hit) bool { return h.Breakpoint == counted && h.Process == "gate4" })
		}),
		"a count that was ignored": lastHits(func(hits []record.Hit) []record.Hit {
			for i := range hits {
				if hits[i].Breakpoint == 1 {
					hits[i].Breakpoint = counted
				}
			}
			return hits
		}),
	},
	"times": {
		"a hit too many": times(func(w *record.Watch) { w.Times-- }),
		"a hit too few":  times(func(w *record.Watch) { w.Times++ }),
		"logpoints' hits that are all said to be let go": lastHits(func(hits []record.Hit) []record.Hit {
			for i := range hits {
				hits[i].LetGo = hits[i].Kind == "log"
			}
			return hits
		}),
	},
	"windows": {
		"stops that are captured in silence": stops(func(hit *record.Hit) { hit.Kind, hit.Note = "capture", "" }),
		"missed hits that use up their stop": stops(func(hit *record.Hit) { hit.Kind, hit.Note, hit.Missed, hit.LetGo = "snapshot", "a note", true, false }),
		"hits that miss the fleet in its window": func(events []record.Event) []record.Event {
			events = slices.DeleteFunc(events, func(e record.Event) bool { return e.Fault != nil })
			for _, e := range events {
				if e.Listing != nil {
					for i := range e.Listing.Rest {
						if hit := &e.Listing.Rest[i]; hit.Kind == "stop" {
							hit.Kind, hit.Note, hit.Missed, hit.LetGo = "snapshot", "no window was open", true, true
						}
					}
				}
			}
			return events
		},
	},
	"armed": {
		"unarmed starters": lastHits(func(hits []record.Hit) []record.Hit {
			return slices.DeleteFunc(hits, func(h record.Hit) bool { return strings.HasPrefix(h.Process, layout.Late) })
		}),
		"a breakpoint that misses a host in a failure, and does not name it": func(events []record.Event) []record.Event {
			fault := faultNamed(events, "reboot-host")
			return append(events, record.Event{At: fault.At, Command: &record.Command{
				User: "ada", Args: []string{"break"}, Sent: fault.At, Reply: record.Reply{ID: 9999},
				Intent: record.Intent{Watch: &record.Watch{Group: layout.Witness, Modulus: 1}},
			}})
		},
	},
	"hits-kept": {
		"a forgotten hit":    lastHits(func(hits []record.Hit) []record.Hit { return hits[1:] }),
		"a hit listed twice": lastHits(func(hits []record.Hit) []record.Hit { return append(hits, hits[0]) }),
	},
	"breakpoints": {"a forgotten breakpoint": commands(func(c *record.Command) {
		c.Reply.Breakpoints = slices.DeleteFunc(c.Reply.Breakpoints, func(b record.Breakpoint) bool { return b.ID == 1 })
	})},
	"stacks": {
		"frames out of order": commands(func(c *record.Command) { slices.Reverse(c.Reply.Frames) }),
		"a gap that looks like the root": commands(func(c *record.Command) {
			c.Reply.Frames = slices.DeleteFunc(c.Reply.Frames, func(f record.Frame) bool { return strings.HasPrefix(f.Process, layout.Client) })
		}),
		"a crash that never was": commands(func(c *record.Command) { c.Reply.Frames = append(c.Reply.Frames, record.Frame{Gap: "crashed"}) }),
		"a wrong value":          commands(func(c *record.Command) { c.Reply.Value = "7" }),
	},
	"recordings": {
		"a lost stack":        readAgain(func(c *record.Command) { c.Exit, c.Reply.Frames = 1, nil }),
		"a stack cut short":   readAgain(func(c *record.Command) { c.Reply.Frames = c.Reply.Frames[:1] }),
		"another hit's value": readAgain(func(c *record.Command) { c.Reply.Value = "7" }),
	},
	"steps": {"a step to another request": commands(func(c *record.Command) {
		if c.Args[0] == "next" && c.Reply.Hit != nil {
			c.Reply.Hit.Goroutine++
		}
	})},
	"late": {
		"a late continue that ends the next stop": commands(func(c *record.Command) {
			if c.Late {
				c.Reply.Hit, c.Reply.Holds = nil, nil
			}
		}),
		"stops that share a number": commands(func(c *record.Command) { c.Reply.Stop = 1 }),
	},
	"revoked": {"a revoked host that gets in": admitted("agent"), "a revoked user who gets in": admitted("login")},
	"commands": {
		"a needless refusal":                       commands(func(c *record.Command) { c.Exit = 1 }),
		"a step refused for a hold that never was": refusedStep("next", "ada"),
		"a step refused for a hold that has ended": refusedStep("next", "ada", by("ada", "pause"), by("ada", "continue")),
		"a step refused for a hold that ran out":   refusedStep("next", "ada", by("ada", "pause", "--for", "10ms")),
		"a step refused for the wrong holder":      refusedStep("next", "ada", by("bo", "pause")),
		"a step refused for its own hold":          refusedStep("next", "stopper", by("stopper", "pause")),
		"a read refused for a hold":                refusedStep("print", "ada", by("ada", "pause")),
	},
	"context": {"context that grows": each(func(e *record.Event) {
		if e.Context != nil {
			e.Context.Bytes *= e.Context.Depth
		}
	})},
	"elections": {"an election": each(func(e *record.Event) {
		if e.Pass != nil {
			e.Role = &record.Role{State: "Candidate"}
		}
	})},
	"aborts": {"an abort": each(func(e *record.Event) {
		if e.Op != nil && e.Op.Ticket%100 == 0 {
			e.Op.Error = "aborted"
		}
	})},
	"survival": {"a dead service": func(events []record.Event) []record.Event {
		return slices.DeleteFunc(events, func(e record.Event) bool { return e.Process == "witness2" && e.Start == nil })
	}},
	"history": {"a lost write": func(events []record.Event) []record.Event {
		lost := events[slices.IndexFunc(events, func(e record.Event) bool { return e.Op != nil && e.Op.Swap && e.Op.Key == 0 && e.Op.Error == "" })].Op
		return each(func(e *record.Event) {
			if e.Op != nil && e.Op.Got == lost.Ticket {
				e.Op.Got = lost.Got
			}
		})(events)
	}},
}

func pulses(stopped bool, gap time.Duration) forgery {
	return each(func(e *record.Event) {
		if e.Pulse != nil && e.Pulse.Stopped == stopped && e.Process == "router4" {
			e.Pulse.Gap = gap
		}
	})
}

func faultNamed(events []record.Event, name string) record.Event {
	return events[slices.IndexFunc(events, func(e record.Event) bool { return e.Fault != nil && e.Fault.Name == name })]
}

// standing stops every clock while a fault lasts, and has nobody see a stop then.
func standing(name string) forgery {
	return func(events []record.Event) []record.Event {
		fault := faultNamed(events, name)
		var stood int64
		return each(func(e *record.Event) {
			switch {
			case e.At < fault.At || e.At > fault.At.Add(fault.Fault.For):
			case e.Clock != nil:
				stood = cmp.Or(stood, e.Clock.Now)
				e.Clock.Now = stood
			case e.Command != nil:
				e.Command.Reply.Holds = nil
			}
		})(events)
	}
}

func times(change func(*record.Watch)) forgery {
	return commands(func(c *record.Command) {
		if c.Watch != nil && c.Watch.Times > 0 {
			change(c.Watch)
		}
	})
}

func readAgain(change func(*record.Command)) forgery {
	return commands(func(c *record.Command) {
		if c.Again && c.Exit == 0 {
			change(c)
		}
	})
}

func admitted(command string) forgery {
	return commands(func(c *record.Command) {
		if c.Args[0] == command {
			c.Exit = 0
		}
	})
}

func by(user string, args ...string) record.Command { return record.Command{User: user, Args: args} }

// refusedStep adds some commands long after the run, and then one that is refused for a hold.
func refusedStep(step, holder string, before ...record.Command) forgery {
	refused := by("stopper", step)
	refused.Exit, refused.Error = 1, "lull: the fleet is held by "+holder+" (paused by hand)"
	return func(events []record.Event) []record.Event {
		at := events[len(events)-1].At.Add(time.Hour)
		for _, c := range append(slices.Clip(before), refused) {
			at = at.Add(time.Second)
			c.Sent = at
			events = append(events, record.Event{At: at, Command: &c})
		}
		return events
	}
}

func each(change func(*record.Event)) forgery {
	return func(events []record.Event) []record.Event {
		for i := range events {
			change(&events[i])
		}
		return events
	}
}

func clocks(change func(*record.Clock)) forgery {
	return each(func(e *record.Event) {
		if e.Clock != nil {
			change(e.Clock)
		}
	})
}

func commands(change func(*record.Command)) forgery {
	return each(func(e *record.Event) {
		if e.Command != nil {
			change(e.Command)
		}
	})
}

// lastHits changes the last answer of `lull hits`.
func stops(change func(*record.Hit)) forgery {
	return lastHits(func(hits []record.Hit) []record.Hit {
		for i := range hits {
			if hits[i].Kind == "stop" {
				change(&hits[i])
			}
		}
		return hits
	})
}

func lastHits(change func([]record.Hit) []record.Hit) forgery {
	return func(events []record.Event) []record.Event {
		var hits []record.Hit
		var last *record.Listing
		for _, e := range events {
			if e.Listing != nil {
				hits, last = append(hits[:e.Listing.Keep], e.Listing.Rest...), e.Listing
			}
		}
		*last = record.Listing{Rest: change(hits)}
		return events
	}
}
