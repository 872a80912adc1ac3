package check

import (
	"fmt"
	"slices"

	"lull.example/lull/verify/record"
)

func isKeep(c *record.Command) bool { return slices.Contains(c.Args, "--keep") }

// snapshotsLost reports whether the coordinator's disk, which has their only copy, was lost in a span.
func (r *run) snapshotsLost(from, to record.Time) bool {
	return r.struck(from, to, func(f *record.Fault) bool { return f.LosesSnapshots })
}

// readsLostSnapshot reports whether a command was refused a snapshot's stack, which went with the coordinator's disk.
// A stop that was kept has no such excuse, since its host has its stack too.
func (r *run) readsLostSnapshot(e record.Event) bool {
	c := e.Command
	if c.Exit <= 0 || c.Args[0] != "stack" || c.About.Kind != "snapshot" {
		return false
	}
	return slices.ContainsFunc(r.answered("break"), func(set record.Event) bool {
		return set.Command.Reply.ID == c.About.Breakpoint && r.snapshotsLost(set.At, e.At)
	})
}

// checkKept wants each snapshot that lull confirmed in every later list, a kept stop to have the callers
// that it showed while it lasted, and a snapshot that failed to say why.
func (r *run) checkKept(f *finding) {
	confirmed, refused := map[string]record.Time{}, 0
	for _, e := range r.commands {
		switch c := e.Command; {
		case !isKeep(c):
		case c.Exit != 0:
			refused++
		case c.Reply.Kept != nil && c.Reply.Kept.ID == c.About.ID:
			confirmed[c.About.ID] = e.At
			r.compareKept(f, e)
		default:
			f.violate(e.At, "continue --keep at hit %s succeeded, and kept %+v", c.About.ID, c.Reply.Kept)
		}
	}
	asked, previous := len(confirmed), record.Time(0)
	last := r.listings(func(at record.Time, hits []record.Hit) {
		kept := map[string]bool{}
		for _, hit := range hits {
			if kept[hit.ID] = hit.Kept; hit.Kept && !hit.Storing && confirmed[hit.ID] == 0 {
				confirmed[hit.ID] = at
			}
		}
		for id, since := range confirmed {
			if since > previous && at < r.end || r.snapshotsLost(since, at) { // a list is asked for once the previous one has come
				continue
			}
			if f.Checked++; !kept[id] {
				f.violate(at, "the snapshot of hit %s was confirmed %v ago, and is not listed", id, at.Sub(since))
				delete(confirmed, id)
			}
		}
		previous = at
	})
	set := map[int]record.Time{}
	for _, b := range r.breakpoints() {
		set[b.id] = b.possible.from
	}
	for _, hit := range last {
		if hit.Kind == "snapshot" && !hit.Kept && hit.Note == "" && !r.snapshotsLost(set[hit.Breakpoint], never) {
			f.violate(set[hit.Breakpoint], "hit %s has no snapshot, and does not say why", hit.ID)
		}
	}
	for _, e := range r.commands {
		if c := e.Command; c.Args[0] == "goroutines" && c.Exit != 0 && e.At > r.end {
			f.violate(e.At, "the snapshot of hit %s is listed, and cannot be read: %s", c.About.ID, c.Error)
		}
	}
	f.Summary = fmt.Sprintf("%d stops were kept, and %d refused; %d other snapshots", asked, refused, len(confirmed)-asked)
}

// compareKept lets no failure excuse a difference, since the command could have failed.
func (r *run) compareKept(f *finding, keep record.Event) {
	var live []string
	for _, e := range r.answered("stack") {
		switch c := e.Command; {
		case c.About.ID != keep.Command.About.ID || c.Stepped:
		case e.At < keep.At:
			live = hops(c.Reply.Frames)
		case live != nil && !slices.Equal(live, hops(c.Reply.Frames)) && !slices.ContainsFunc(live, isGap) && !r.snapshotsLost(keep.At, e.At):
			f.violate(keep.At, "stop %s showed %v, and was kept as %v", c.About.ID, live, hops(c.Reply.Frames))
			return
		}
	}
}
