package horizon

import "slices"

// An answer is the oldest grant among those that some hosts have last acknowledged, and when the last of them did.
type answer struct{ echo, heard int64 }

// include takes one more host in, and reports whether that is the slowest so far.
func (a *answer) include(m *member) bool {
	echo := m.report.Echo
	if echo > a.echo || echo == a.echo && m.heard <= a.heard {
		return false
	}
	a.echo, a.heard = echo, m.heard
	return true
}

// rounds measures how long some hosts take until all have acknowledged a grant.
type rounds struct {
	echo    int64 // of the last sample
	samples [32]int64
	count   int
	// These are the samples' least and their quartiles, or 0 if there are none.
	least, quick, median, round int64
}

// measure counts a stall once, however long it is: it says little about the next round.
func (r *rounds) measure(a answer, since int64) {
	if a.echo < since || a.echo <= r.echo || a.echo == never {
		return
	}
	r.echo = a.echo
	r.samples[r.count%len(r.samples)] = max(a.heard-a.echo, 1)
	r.count++
	samples := r.samples
	sorted := samples[:min(r.count, len(samples))]
	slices.Sort(sorted)
	r.least, r.quick, r.median, r.round = sorted[0], sorted[len(sorted)/4], sorted[len(sorted)/2], sorted[len(sorted)*3/4]
}
