package check

import (
	"fmt"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// checkBursts wants one hit for each pass of a hot line, and an exact count. Such a member records only that it has made all of its passes.
func (r *run) checkBursts(f *finding) {
	due, all := map[string]int{}, 0
	for _, e := range r.events {
		if e.Group != layout.Burst {
			continue
		}
		if e.Start != nil {
			due[e.Process] = 0
		}
		if e.Milestone == record.BurstOver && !r.struck(r.starts[e.Process].At, e.At.Add(recovery/5), kills(e.Host)) {
			due[e.Process], all = tally.BurstPasses, all+tally.BurstPasses
		}
	}
	hits := r.listings(func(record.Time, []record.Hit) {})
	for _, b := range r.breakpoints() {
		if b.Group != layout.Burst {
			continue
		}
		got, total := map[string]int{}, 0
		for _, hit := range hits {
			if hit.Breakpoint == b.id {
				got[hit.Process]++
				total++
			}
		}
		f.Checked += total
		if !b.takesAll() && (total < all/b.Every || total > len(due)*tally.BurstPasses/b.Every) {
			f.violate(r.end, "breakpoint %d has %d hits, for one in %d of %d to %d passes", b.id, total, b.Every, all, len(due)*tally.BurstPasses)
		}
		for process, least := range due {
			if b.takesAll() && (got[process] < least || got[process] > tally.BurstPasses) {
				f.violate(r.starts[process].At, "%s has %d hits for its %d passes", process, got[process], tally.BurstPasses)
			}
		}
	}
	f.Summary = fmt.Sprintf("of %d members", len(due))
}
