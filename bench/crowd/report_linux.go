package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"text/tabwriter"
	"time"

	"lull.example/lull/internal/fleettest"
)

// figures are left out of a note, so that notes of one kind are counted together. So are the letters of a hexadecimal id.
var figures = regexp.MustCompile(`[0-9a-f]{8,}|[0-9.]*[0-9]`)

// A tally counts notes by their kind.
type tally map[string]int

func (t tally) add(note string) { t[figures.ReplaceAllString(note, "N")]++ }

// print has the commonest kinds, and a sum of the rest.
func (t tally) print(w io.Writer, name string) {
	const mostKinds = 6
	kinds := slices.Sorted(maps.Keys(t))
	slices.SortStableFunc(kinds, func(a, b string) int { return t[b] - t[a] })
	rest := 0
	for i, kind := range kinds {
		if i < mostKinds {
			fmt.Fprintf(w, "%s\t%d: %.300q\n", name, t[kind], kind)
		} else {
			rest += t[kind]
		}
	}
	if rest > 0 {
		fmt.Fprintf(w, "%s\t%d for other reasons\n", name, rest)
	}
}

// parts are what an engineer waits for, for one snapshot.
var parts = []struct {
	name string
	of   func(attempt) time.Duration
}{
	{"break until armed", func(a attempt) time.Duration { return a.armed }},
	{"armed until listed", func(a attempt) time.Duration { return a.listed - a.armed }},
	{"listed until its stack is read", func(a attempt) time.Duration { return a.read - a.listed }},
	{"break until its stack is read", func(a attempt) time.Duration { return a.read }},
	{"print", func(a attempt) time.Duration { return a.printing }},
}

// printSpread leaves out the items for which it never happened.
func printSpread[T any](w io.Writer, name string, items []T, of func(T) time.Duration) {
	var values []float64
	for _, item := range items {
		if of(item) > 0 {
			values = append(values, of(item).Seconds()*1000)
		}
	}
	s := fleettest.SpreadOf(values)
	fmt.Fprintf(w, "%s\tmedian %.0f, p90 %.0f, p99 %.0f, most %.0f ms, of %d\n", name, s.Median, s.P90, s.P99, s.Max, s.Count)
}

// print has no verdict for a fleet on other machines, or for a run that was interrupted.
func (r *result) print(out io.Writer, verdict *fleettest.Verdict) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	if r.trouble != nil {
		fmt.Fprintf(w, "THE RUN IS FLAWED\t%v\n", r.trouble)
	}
	r.printAttempts(w, "", slices.DeleteFunc(slices.Clone(r.attempts), func(a attempt) bool { return a.steps > 0 }))
	r.printAttempts(w, "records: ", slices.DeleteFunc(slices.Clone(r.attempts), func(a attempt) bool { return a.steps == 0 }))
	r.printWalks(w)
	r.printStops(w)
	if r.watched > 0 {
		fmt.Fprintf(w, "captures and logpoints\t%d hits, of which %d were left unread\n", r.watched, r.unread)
	}
	fmt.Fprintf(w, "disk for all, at most\t%.2f GB\n", float64(r.mostDisk)/1e9)
	if len(r.lives) > 0 {
		fmt.Fprintf(w, "evicted by the quota\t%d, the soonest after %v\n", len(r.lives), slices.Min(r.lives).Round(time.Second))
	}
	fmt.Fprintf(w, "stored and then lost\t%d of %d\n", r.vanished, len(r.stored))
	took := r.ended.Sub(r.began).Seconds()
	r.printClock(w)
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
	flaws, resent := tally{}, tally{}
	var whole, wholeAtOnce int
	var bytes int64
	for _, a := range attempts {
		stored, isStored := r.stored[a.hit]
		bytes += stored.Bytes
		for _, why := range a.resent {
			resent.add(why)
		}
		switch {
		case a.flaw != nil:
			flaws.add(a.flaw.Error())
		case !isStored || stored.Hit.Note != "":
			flaws.add(cmp.Or(stored.Hit.Note, "it was read, but not stored"))
		default:
			whole++
			if len(a.resent) == 0 {
				wholeAtOnce++
			}
		}
	}
	fmt.Fprintf(w, "%swhole and stored at the first request\t%d of %d\n", prefix, wholeAtOnce, len(attempts))
	fmt.Fprintf(w, "  or at a later one\t%d\n", whole-wholeAtOnce)
	flaws.print(w, "  not whole")
	resent.print(w, "  sent again")
	for _, part := range parts {
		printSpread(w, prefix+part.name, attempts, part.of)
	}
	printSpread(w, prefix+"the fleet was held", attempts, func(a attempt) time.Duration {
		return time.Duration(r.stored[a.hit].HeldMS * float64(time.Millisecond))
	})
	fmt.Fprintf(w, "%sdisk for a snapshot\t%.1f MB\n", prefix, float64(bytes)/1e6/float64(len(attempts)))
}

func (r *result) printWalks(w io.Writer) {
	if len(r.walks) == 0 {
		return
	}
	var steps []step
	var services []float64
	bases, ends := tally{}, tally{}
	for _, walk := range r.walks {
		steps, services = append(steps, walk.steps...), append(services, float64(len(walk.services)))
		if walk.end != nil {
			ends.add(walk.end.Error())
		}
	}
	for _, s := range steps {
		bases.add(string(s.basis))
	}
	fmt.Fprintf(w, "walks through a request\t%d, across %.0f services at the median\n", len(r.walks), fleettest.SpreadOf(services).Median)
	ends.print(w, "  ended")
	printSpread(w, "  break until its stack is read", r.walks, func(w walk) time.Duration { return w.start.read })
	printSpread(w, "a step with its variables", steps, func(s step) time.Duration { return s.took })
	bases.print(w, "  basis")
}

func (r *result) printStops(w io.Writer) {
	if len(r.stops) == 0 {
		return
	}
	flaws := tally{}
	for _, s := range r.stops {
		if s.flaw != nil {
			flaws.add(s.flaw.Error())
		}
	}
	printSpread(w, "live stops: break until armed", r.stops, func(s liveStop) time.Duration { return s.armed })
	printSpread(w, "live stops: armed until shown", r.stops, func(s liveStop) time.Duration { return s.shown - s.armed })
	printSpread(w, "live stops: shown until its stack is read", r.stops, func(s liveStop) time.Duration { return s.read - s.shown })
	flaws.print(w, "  failed")
}

// printClock leaves out the time for which an engineer held a live stop, and says it apart.
func (r *result) printClock(w io.Writer) {
	lost, of := r.clock.loss()
	var held float64
	for _, s := range r.stops {
		held += s.held.Seconds()
	}
	if of <= held {
		fmt.Fprintf(w, "clock rate\tnot known\n")
		return
	}
	fmt.Fprintf(w, "clock rate\t%.3f over %.0f of %.0f s, apart from %.1f s of live stops\n", 1-(lost-held)/(of-held), of, r.ended.Sub(r.began).Seconds(), held)
}
