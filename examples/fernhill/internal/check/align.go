package check

import (
	"cmp"
	"slices"
	"sort"

	"lull.example/fernhill/internal/record"
)

// align rewrites every real time as Unix time on the reference machine. It
// returns the error of the worst surveyed machine, and how many had no survey.
func align(processes []*record.Process) (worst Millis, unsurveyed int) {
	surveys := map[string][]record.Entry{} // by machine
	epochs := map[string]int64{}
	reference := ""
	for _, p := range processes {
		epochs[p.Machine] = cmp.Or(epochs[p.Machine], p.Epoch)
		reference = cmp.Or(reference, p.Machine)
		for _, e := range p.Entries {
			if e.Survey != nil && e.Survey.Machine != p.Machine {
				surveys[p.Machine] = append(surveys[p.Machine], e)
				reference = e.Survey.Machine
			}
		}
	}
	for machine := range epochs {
		kept, bound := trusted(surveys[machine], reference)
		surveys[machine], worst = kept, max(worst, millis(bound))
		if len(kept) == 0 && machine != reference {
			unsurveyed++
		}
	}
	for _, p := range processes {
		epoch, surveyed := epochs[p.Machine], surveys[p.Machine]
		if len(surveyed) > 0 {
			epoch = epochs[reference]
		}
		shift := func(real *int64) { *real += epoch + offsetAt(surveyed, *real) }
		shift(&p.Began)
		for i := range p.Entries {
			shift(&p.Entries[i].Real)
		}
		for i := range p.Trace {
			shift(&p.Trace[i].Real)
		}
	}
	return worst, unsurveyed
}

// trusted keeps the quicker half of a machine's surveys of the reference, in
// order, and returns the bound on their error.
func trusted(surveys []record.Entry, reference string) (kept []record.Entry, bound int64) {
	surveys = slices.DeleteFunc(surveys, func(e record.Entry) bool { return e.Survey.Machine != reference })
	if len(surveys) == 0 {
		return nil, 0
	}
	slices.SortFunc(surveys, func(a, b record.Entry) int { return cmp.Compare(a.Survey.RoundTrip, b.Survey.RoundTrip) })
	kept = surveys[:(len(surveys)+1)/2]
	bound = kept[len(kept)-1].Survey.RoundTrip / 2
	slices.SortFunc(kept, func(a, b record.Entry) int { return cmp.Compare(a.Real, b.Real) })
	return kept, bound
}

// offsetAt interpolates between surveys, since real clocks drift.
func offsetAt(surveys []record.Entry, real int64) int64 {
	i := sort.Search(len(surveys), func(i int) bool { return surveys[i].Real > real })
	switch {
	case len(surveys) == 0:
		return 0
	case i == 0:
		return surveys[0].Survey.Offset
	case i == len(surveys):
		return surveys[i-1].Survey.Offset
	}
	a, b := surveys[i-1], surveys[i]
	return a.Survey.Offset + int64(float64(b.Survey.Offset-a.Survey.Offset)*float64(real-a.Real)/float64(b.Real-a.Real))
}
