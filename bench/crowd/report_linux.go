package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"text/tabwriter"
	"time"

	"lull.example/lull/internal/fleettest"
)

// figures are left out of a note, so that notes of one kind are counted together.
var figures = regexp.MustCompile(`[0-9.]*[0-9]`)

// print has no verdict for a fleet on other machines, or for a run that was interrupted.
func (r *result) print(out io.Writer, verdict *fleettest.Verdict) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	if r.trouble != nil {
		fmt.Fprintf(w, "THE RUN IS FLAWED\t%v\n", r.trouble)
	}
	r.printAttempts(w, "", slices.DeleteFunc(slices.Clone(r.attempts), func(a attempt) bool { return a.steps > 0 }))
	r.printAttempts(w, "records: ", slices.DeleteFunc(slices.Clone(r.attempts), func(a attempt) bool { return a.steps == 0 }))
	if r.watched > 0 {
		fmt.Fprintf(w, "captures and logpoints\t%d hits, of which %d were left unread\n", r.watched, r.unread)
	}
	fmt.Fprintf(w, "disk for all, at most\t%.2f GB\n", float64(r.mostDisk)/1e9)
	if len(r.lives) > 0 {
		fmt.Fprintf(w, "evicted by the quota\t%d, the soonest after %v\n", len(r.lives), slices.Min(r.lives).Round(time.Second))
	}
	fmt.Fprintf(w, "stored and then lost\t%d of %d\n", r.vanished, len(r.stored))
	took := r.ended.Sub(r.began).Seconds()
	if math.IsNaN(r.lost) {
		fmt.Fprintf(w, "clock rate\tnot known\n")
	} else {
		fmt.Fprintf(w, "clock rate\t%.2f over %.0f s\n", 1-r.lost/took, took)
	}
	lost := map[string]float64{}
	for _, cost := range r.costs {
		lost[string(cost.Kind)] += cost.LostSeconds
	}
	for _, kind := range slices.Sorted(maps.Keys(lost)) {
		fmt.Fprintf(w, "  lost in the last minute\t%.1f s to %s\n", lost[kind], kind)
	}
	if verdict == nil {
		return
	}
	fmt.Fprintf(w, "requests in a real second\t%.0f\n", float64(verdict.Requests)/took)
	each := func(kind string) float64 { return 1000 * r.cpu[kind] / float64(max(1, len(r.attempts))) }
	fmt.Fprintf(w, "CPU for a snapshot\t%.0f ms: agents %.0f, readers %.0f, coordinator %.0f\n",
		each("agents")+each("readers")+each("coordinator"), each("agents"), each("readers"), each("coordinator"))
	fmt.Fprintf(w, "a daemon's memory, at most\tagent %d, reader %d, coordinator %d MiB\n", r.mostMemory["agents"]>>20, r.mostMemory["readers"]>>20, r.mostMemory["coordinator"]>>20)
	fmt.Fprintf(w, "checker\tclean: %v; worst skew %.1f ms; largest jump %.1f ms, and gap away from pauses %.1f ms %.300q\n",
		verdict.Clean, verdict.WorstSkew, verdict.Jumps.Max, verdict.OtherGaps.Max, verdict.Problems)
}

func (r *result) printAttempts(w io.Writer, prefix string, attempts []attempt) {
	if len(attempts) == 0 {
		return
	}
	flaws, resent := map[string]int{}, map[string]int{}
	var whole, wholeAtOnce int
	var bytes int64
	for _, a := range attempts {
		stored, isStored := r.stored[a.hit]
		bytes += stored.Bytes
		for _, why := range a.resent {
			resent[why]++
		}
		switch {
		case a.flaw != nil:
			flaws[a.flaw.Error()]++
		case !isStored || stored.Hit.Note != "":
			flaws[figures.ReplaceAllString(cmp.Or(stored.Hit.Note, "it was read, but not stored"), "N")]++
		default:
			whole++
			if len(a.resent) == 0 {
				wholeAtOnce++
			}
		}
	}
	fmt.Fprintf(w, "%swhole and stored at the first request\t%d of %d\n", prefix, wholeAtOnce, len(attempts))
	fmt.Fprintf(w, "  or at a later one\t%d\n", whole-wholeAtOnce)
	for _, flaw := range slices.Sorted(maps.Keys(flaws)) {
		fmt.Fprintf(w, "  not whole\t%d: %.200s\n", flaws[flaw], flaw)
	}
	for _, why := range slices.Sorted(maps.Keys(resent)) {
		fmt.Fprintf(w, "  sent again\t%d: %.200s\n", resent[why], why)
	}
	spread := func(name string, of func(attempt) time.Duration) {
		var values []float64
		for _, a := range attempts {
			if of(a) > 0 {
				values = append(values, of(a).Seconds()*1000)
			}
		}
		s := fleettest.SpreadOf(values)
		fmt.Fprintf(w, "%s%s\tmedian %.0f, p99 %.0f ms\n", prefix, name, s.Median, s.P99)
	}
	spread("break until armed", func(a attempt) time.Duration { return a.armed })
	spread("break until listed", func(a attempt) time.Duration { return a.listed })
	spread("break until its stack is read", func(a attempt) time.Duration { return a.read })
	spread("print", func(a attempt) time.Duration { return a.printing })
	spread("the fleet was held", func(a attempt) time.Duration {
		return time.Duration(r.stored[a.hit].HeldMS * float64(time.Millisecond))
	})
	fmt.Fprintf(w, "%sdisk for a snapshot\t%.1f MB\n", prefix, float64(bytes)/1e6/float64(len(attempts)))
}
