package check

import (
	"slices"
	"strings"
	"time"

	"lull.example/lull/verify/record"
)

// promisedWindow is how long the fleet is ready for a stop after `lull break` has answered with no warning.
const promisedWindow = 10 * time.Second

// isMissedStop reports whether checkWindows judges a hit that was let go. One that blames a step needs that step, in a window or not.
func (r *run) isMissedStop(hit release) bool {
	return hit.Missed && !strings.Contains(hit.Note, "running for a step") && !r.wasSetWith(hit.Breakpoint, "--log", "--capture")
}

// checkWindows wants each hit of a stop to stop the fleet, or else to say why not and to leave its breakpoint unspent.
// It may miss the fleet only in a fault, for a step, or where lull had promised it no window.
func (r *run) checkWindows(f *finding) {
	isStop := func(id int) bool {
		return !r.wasSetWith(id, "--log", "--capture", "--snapshot", "--record") && r.wasSetWith(id, "break")
	}
	for _, hit := range r.listings(func(record.Time, []record.Hit) {}) {
		if !isStop(hit.Breakpoint) {
			continue
		}
		if f.Checked++; hit.Kind != "stop" && hit.Note == "" || hit.Missed && !hit.LetGo {
			f.violate(r.end, "hit %s did not stop the fleet, and uses up its breakpoint or does not say why: %+v", hit.ID, hit)
		}
	}
	for _, hit := range r.releases() {
		if r.isMissedStop(hit) && !r.gaveWay(hit) && !r.struck(hit.from, hit.to, anyFault) && r.hadWindow(hit) {
			f.violate(hit.from, "hit %s of breakpoint %d missed the fleet in its window, with no fault: %s", hit.ID, hit.Breakpoint, hit.Note)
		}
	}
}

// hadWindow reports whether the fleet should have been ready for all the time in which a hit may have come.
func (r *run) hadWindow(hit release) bool {
	return slices.ContainsFunc(r.answered("break"), func(set record.Event) bool {
		c := set.Command
		isCovered := slices.Contains(c.Args, "--always-ready") || hit.to < set.At.Add(promisedWindow-slack)
		return c.Reply.ID == hit.Breakpoint && c.Reply.Warning == "" && isCovered
	})
}
