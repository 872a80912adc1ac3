package check

import (
	"slices"
	"strings"
	"time"

	"lull.example/lull/verify/record"
)

func isStep(c *record.Command) bool {
	return slices.Contains([]string{"next", "step", "stepout"}, c.Args[0])
}

// stepsOnAHold reports whether a step was refused for another user's hold, as it must be. The
// refusal must name that user, and the record must have that user's pause at the time.
func (r *run) stepsOnAHold(step record.Event) bool {
	c := step.Command
	return isStep(c) &&
		slices.ContainsFunc(r.answered("pause"), func(pause record.Event) bool {
			holder := pause.Command.User
			return holder != c.User && strings.Contains(c.Error, "held by "+holder+" ") &&
				pause.Command.Sent.Add(-slack) <= step.At && c.Sent <= r.holdEnd(pause).Add(slack)
		})
}

// holdEnd returns when a pause's hold ran out, or its owner had ended it.
func (r *run) holdEnd(pause record.Event) record.Time {
	length, args := 15*time.Minute, pause.Command.Args
	if i := slices.Index(args, "--for"); i >= 0 {
		length, _ = time.ParseDuration(args[i+1]) // lull took it
	}
	end := pause.At.Add(length)
	for _, e := range r.answered("continue") {
		if e.Command.User == pause.Command.User && e.Command.Sent > pause.At {
			return min(end, e.At)
		}
	}
	return end
}

// checkLateContinues wants a continue that names an earlier stop to leave the present one alone,
// and so no two hits to share a stop's number, whatever the coordinator has lost.
func (r *run) checkLateContinues(f *finding) {
	hits := map[uint64]string{}
	for _, e := range r.answered("wait", "status") {
		switch c, hit := e.Command, e.Command.Reply.Hit; {
		case c.Late && !r.struck(c.Sent, e.At, failure):
			if f.Checked++; hit == nil || hit.ID != c.About.ID || !slices.Contains(c.Reply.Holds, record.Hold{Owner: c.User}) {
				f.violate(e.At, "a continue for an earlier stop ended %s's hold at hit %s", c.User, c.About.ID)
			}
		case c.Args[0] == "wait" && hit != nil:
			if other, known := hits[c.Reply.Stop]; known && other != hit.ID {
				f.violate(e.At, "hits %s and %s are both stop %d", other, hit.ID, c.Reply.Stop)
			}
			hits[c.Reply.Stop] = hit.ID
		}
	}
}

// checkRevoked wants each agent and user that came with a revoked ticket to be turned away for that reason.
func (r *run) checkRevoked(f *finding) {
	for _, e := range r.commands {
		if c := e.Command; c.User == record.Revoked {
			if f.Checked++; c.Exit <= 0 || !strings.Contains(c.Error, "ticket was revoked") {
				f.violate(e.At, "lull %s with a revoked ticket ended with code %d: %s", c.Args[0], c.Exit, c.Error)
			}
		}
	}
}
