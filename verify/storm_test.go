package verify

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/verify/check"
	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

var stormRecord = flag.String("storm", "", "the `folder` that verify storm --keep has left")

// stormForgeries has some for each check, or part of one, that needs a wide layout.
var stormForgeries = map[string]map[string]forgery{
	"bursts": {"a hot line's lost hit": lastHits(func(hits []record.Hit) []record.Hit {
		return slices.DeleteFunc(hits, func(h record.Hit) bool {
			return strings.HasPrefix(h.Process, layout.Burst) && strings.HasSuffix(h.ID, "-2222")
		})
	})},
	"links": {
		"stacks that end at the queue":   endStacks(layout.Sorter),
		"stacks that end at the channel": endStacks(layout.Packer),
		"stacks that end at the log":     endStacks(layout.Ledger),
	},
	"stacks": {"mail from the wrong sender": commands(func(c *record.Command) {
		for i, frame := range c.Reply.Frames {
			if strings.HasPrefix(c.About.Process, layout.Sorter) && frame.Process == "gate4" {
				c.Reply.Frames[i].Process = "gate5"
			}
		}
	})},
	"hits": {
		"a selector that picks others' requests": picks(func(w *record.Watch) { w.Remainder = 0 }),
		"a selector that misses requests":        picks(func(w *record.Watch) { w.Modulus, w.Remainder = tally.WatchedEvery, 0 }),
	},
	"steps": {"a recorded step of another request": commands(func(c *record.Command) {
		if c.User == "snapper" && c.Stepped {
			c.Reply.Value = "7"
		}
	})},
	"times": {"snapshots that are lost for no reason": lastHits(func(hits []record.Hit) []record.Hit {
		for _, hit := range slices.Clone(hits) {
			if hit.Kind == "snapshot" {
				hit.ID, hit.LetGo, hit.Note = hit.ID+"0", true, "no snapshot was kept"
				hits = append(hits, hit)
			}
		}
		return hits
	})},
	"gated": {"a request that slips through its gate": lastHits(func(hits []record.Hit) []record.Hit {
		for i := range hits {
			hits[i].Kind = "capture"
		}
		return hits
	})},
	"requests": {
		"requests that are left out in silence": commands(func(c *record.Command) { c.Reply.Requests = nil }),
		"requests that are listed twice":        commands(func(c *record.Command) { c.Reply.Requests = slices.Repeat(c.Reply.Requests, 2) }),
		"a request in the wrong process":        requests(func(r *record.Request) { r.Process = "gate4" }),
		"a request with another's tag":          requests(func(r *record.Request) { r.Tag = tally.Tag }),
		"an age that counts pauses":             requests(func(r *record.Request) { r.AgeMS += 1000 }),
		"a snapshot of another request":         commands(func(c *record.Command) { c.Reply.Value = "7" }),
		"a request that has long ended": commands(func(c *record.Command) {
			for _, ticket := range []string{"1000000000401", "1000000002001", "1000000004001"} { // a fault may have failed some
				c.Reply.Requests = append(c.Reply.Requests, record.Request{Operation: "POST /" + ticket})
			}
		}),
	},
	"skew-failing": {"a clock far ahead": clocks(func(c *record.Clock) { c.Behind = 2*check.PromisedSkew + time.Millisecond })},
}

func TestForgedStormsAreCaught(t *testing.T) {
	if *stormRecord == "" {
		t.Skip("it needs -storm")
	}
	violations := func(t *testing.T, name string, forge forgery) int {
		results := judge(t, *stormRecord, check.Options{Jump: check.PromisedJump, Skew: check.PromisedSkew, Wait: check.PromisedWait}, forge).Results
		return len(results[slices.IndexFunc(results, func(r check.Result) bool { return r.Name == name })].Violations)
	}
	for name, all := range stormForgeries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			before := violations(t, name, untouched)
			for what, forge := range all {
				if violations(t, name, forge) <= before {
					t.Errorf("a record with %s passes", what)
				}
			}
		})
	}
}

// endStacks cuts off a group's stacks after their first handler.
func endStacks(group string) forgery {
	return commands(func(c *record.Command) {
		i := slices.IndexFunc(c.Reply.Frames, func(f record.Frame) bool { return strings.HasSuffix(f.Function, tally.HandlerSuffix) })
		if i >= 0 && strings.HasPrefix(c.About.Process, group) {
			c.Reply.Frames = append(c.Reply.Frames[:i+1], record.Frame{Gap: "untraced"})
		}
	})
}

func picks(change func(*record.Watch)) forgery {
	return commands(func(c *record.Command) {
		if c.Watch != nil && c.Watch.Pick != "" {
			change(c.Watch)
		}
	})
}

func requests(change func(*record.Request)) forgery {
	return commands(func(c *record.Command) {
		for i := range c.Reply.Requests {
			change(&c.Reply.Requests[i])
		}
	})
}
