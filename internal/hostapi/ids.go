package hostapi

import (
	"cmp"
	"slices"
	"time"
)

// Ids that are given apart come from the time of day, so that coordinators which know nothing
// of each other choose different ones. They go round in 58 days, since a trap has 26 bits for its id.
const (
	firstApart = 10_000_000
	apartIDs   = 50_000_000
	apartTick  = 100 * time.Millisecond
)

// A Span is the ids from First to Last.
type Span struct {
	First int `json:"first"`
	Last  int `json:"last"`
}

// Knows reports whether this copy has heard of an id, which may have been removed since.
func (r Registry[V]) Knows(id int) bool {
	return id <= r.LastID || slices.ContainsFunc(r.Apart, func(s Span) bool { return s.First <= id && id <= s.Last })
}

// IsBlank reports whether it has heard of none.
func (r Registry[V]) IsBlank() bool { return r.LastID == 0 && len(r.Apart) == 0 }

// Reserve gives out an id that no other copy has, however much newer that is. Calls with one time give ids in a row.
func (r Registry[V]) Reserve(since time.Time) (Registry[V], int) {
	id := firstApart + int(since.UnixMilli()/apartTick.Milliseconds()%apartIDs)
	for r.Knows(id) {
		id++
	}
	r.Apart = joinSpans(r.Apart, []Span{{id, id}})
	return r, id
}

// ReserveHost is Reserve for the roster, which must have fewer than MaxHosts. The search for a free
// ClockID begins in the upper half, since the hosts that this copy has not heard of have low ones.
func (o Orders) ReserveHost(since time.Time) (Registry[Member], int) {
	const quarter = MaxHosts / 4
	tick := int(since.UnixMilli() / apartTick.Milliseconds() % apartIDs)
	id := (firstApart/MaxHosts+1+tick/quarter)*MaxHosts + 2*quarter + tick%quarter
	for o.Roster.Knows(id) || o.HostWith(ClockID(id)) != 0 {
		id++
	}
	o.Roster.Apart = joinSpans(o.Roster.Apart, []Span{{id, id}})
	return o.Roster, id
}

func joinSpans(a, b []Span) (joined []Span) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	for _, s := range all {
		if last := len(joined) - 1; last >= 0 && s.First <= joined[last].Last+1 {
			joined[last].Last = max(joined[last].Last, s.Last)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}
