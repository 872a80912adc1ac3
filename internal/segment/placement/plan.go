package placement

import (
	"cmp"
	"hash/fnv"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"lull.example/lull/internal/segment"
)

const (
	// listPeriod is how soon a place's damage and room are heard of, and wholePeriod how often it lists all that it has.
	listPeriod, wholePeriod = 2 * time.Second, 5 * time.Minute
	// strayLife is how long a segment may be in no record. Its receipt may be on its way.
	strayLife = 10 * time.Minute
	// After a failure, a call is made again in retryPause, and each time in twice as long, up to longestPause.
	retryPause, longestPause = 250 * time.Millisecond, 8 * time.Second
	mostDropped              = 10_000
)

// Work is the calls to make. Each one's outcome must be given to the table's method of that name in the past tense.
type Work struct {
	Lists   []List
	Fetches []Fetch
	Drops   []Drop
}

// A Call is made to one session of a place.
type Call struct {
	Place, Session string
	step           uint64
}

// A List is a segment.List.
type List struct {
	Call
	segment.ListRequest
}

// A Fetch is a segment.Copy.
type Fetch struct {
	Call
	ID     segment.ID
	Length int64
	From   []string
	// IsRepair says that no user waits for it.
	IsRepair bool

	size int64
}

// A Drop is a segment.Drop.
type Drop struct {
	Call
	segment.DropRequest
}

// Next returns the calls that are due.
func (t *Table) Next(now time.Time) (work Work) {
	t.step++
	if !now.Before(t.retryAt) {
		maps.Copy(t.unplanned, t.waiting)
		t.waiting, t.retryAt = map[segment.ID]bool{}, now.Add(retryPause)
	}
	var places []*place
	machines := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(t.places)) {
		if places = append(places, t.places[name]); t.places[name].isPresent() {
			machines[t.places[name].machine] = true
		}
	}
	var unsettled []segment.ID
	for id := range t.unplanned {
		e := t.entries[id]
		if e == nil {
			continue
		}
		for name := range e.Copies { // a spare copy may be needed again
			delete(t.places[name].doomed, id)
		}
		if !t.isSettled(id, e, len(machines)) {
			unsettled = append(unsettled, id)
		}
	}
	t.unplanned = map[segment.ID]bool{}
	slices.Sort(unsettled)
	for _, id := range unsettled {
		work.Fetches = append(work.Fetches, t.plan(now, id, places)...)
	}
	for _, p := range places {
		t.tend(now, p, &work)
	}
	return work
}

// isSettled spares most segments the search for better places.
func (t *Table) isSettled(id segment.ID, e *entry, machines int) bool {
	if len(e.Copies) != Copies || e.Safe < e.Length {
		return false
	}
	var last *place
	for name, c := range e.Copies {
		p := t.places[name]
		if !t.holds(p, id, e.Length) || p.IsLeaving || p.Role != Host || c.isShed || last != nil && last.machine == p.machine && machines > 1 {
			return false
		}
		last = p
	}
	e.isStuck, e.failures, e.tried = false, 0, nil
	return true
}

// holds reports whether a place is known to have the first bytes of a segment now, and to keep them.
func (t *Table) holds(p *place, id segment.ID, length int64) bool {
	return (p.isPresent() || t.flaw == countsUnlisted) && t.entries[id].Copies[p.Name].Sound >= length &&
		(!p.dropping[id] || t.flaw == countsDropping)
}

// sources returns the places that a segment can be read from now, the soundest first, and how many bytes the longest has.
func (t *Table) sources(e *entry) (names []string, length int64) {
	for name, c := range e.Copies {
		if p := t.places[name]; p.Session != "" && !p.isAbsent {
			names, length = append(names, name), max(length, min(c.Size, e.Length))
		}
	}
	trusted := func(name string) int64 {
		switch p := t.places[name]; {
		case !p.isPresent():
			return -2
		case p.IsLeaving: // its one link would set the pace of its hand-over
			return 2*e.Copies[name].Sound - 1
		}
		return 2 * e.Copies[name].Sound
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(trusted(b), trusted(a)), cmp.Compare(t.places[a].Role, t.places[b].Role), cmp.Compare(a, b))
	})
	return names, length
}

// plan gives a segment to its best places, or else takes it from the others.
func (t *Table) plan(now time.Time, id segment.ID, places []*place) (fetches []Fetch) {
	e := t.entries[id]
	t.noteSafe(id)
	from, length := t.sources(e)
	if length == 0 {
		return nil // until a place returns
	}
	best, whole := t.choose(now, id, length, places), 0
	e.isStuck = e.failures > Copies || len(best) == 0
	for _, p := range best {
		switch c := e.Copies[p.Name]; {
		case t.holds(p, id, length):
			whole++
		case p.isPresent() && !e.copying[p.Name] && !now.Before(e.retryAt):
			f := Fetch{Call: t.call(p), ID: id, Length: length, IsRepair: e.Safe >= length, size: max(0, length-c.Size)}
			f.From = slices.DeleteFunc(slices.Clone(from), func(name string) bool { return name == p.Name })
			if e.copying == nil {
				e.copying = map[string]bool{}
			}
			delete(p.doomed, id) // a copy that its place no longer listed may still have been
			e.copying[p.Name], p.incoming, fetches = true, p.incoming+f.size, append(fetches, f)
		}
	}
	if whole < Copies {
		if len(places) > whole {
			t.waiting[id] = true
		}
		return fetches
	}
	e.failures, e.tried = 0, nil
	for name, c := range e.Copies {
		if p := t.places[name]; !slices.Contains(best, p) && p.isPresent() && !p.IsLeaving && !e.copying[name] && !p.dropping[id] && min(c.Size, e.Length) <= length {
			p.doomed[id] = true
		}
	}
	return fetches
}

func (t *Table) noteSafe(id segment.ID) {
	e := t.entries[id]
	var lengths []int64
	for name, c := range e.Copies {
		if t.holds(t.places[name], id, 0) {
			lengths = append(lengths, min(c.Sound, e.Length))
		}
	}
	if t.flaw == safeWithOne {
		lengths = append(lengths, e.Length)
	}
	if slices.Sort(lengths); len(lengths) >= Copies && lengths[len(lengths)-Copies] > e.Safe {
		e.Safe, t.changed[id] = lengths[len(lengths)-Copies], true
	}
}

// choose returns the best places for the first bytes of a segment.
func (t *Table) choose(now time.Time, id segment.ID, length int64, places []*place) (best []*place) {
	e := t.entries[id]
	type choice struct {
		*place
		rank, lack int
		draw       float64
	}
	var choices []choice
	for _, p := range places {
		c, free := e.Copies[p.Name], p.room.Free-p.incoming
		mayReturn := !p.isPresent() && !p.isAbsent && c.Sound >= length && e.Safe >= length
		next, isCrowded := choice{place: p, draw: draw(id, p.Name) / float64(max(free, 1))}, c.isShed
		switch {
		case p.IsLeaving && t.flaw != countsLeaving:
			continue
		case t.holds(p, id, length):
		case e.copying[p.Name] && p.isPresent() || mayReturn:
			next.lack = 1
		case !p.isPresent() || p.dropping[id] || now.Before(p.restTill) || e.tried[p.Name] || length-c.Size > max(free, 0):
			continue
		case c.Size > 0:
			next.lack = 2
		default:
			next.lack, isCrowded = 3, isShort(p.room, p.incoming+length)
		}
		next.rank = 2 * int(p.Role)
		if len(e.tried) >= Copies && next.lack == 3 { // hosts may be unable to reach each other, but all reach the leader
			next.rank = 2 * int(Leader-p.Role)
		}
		if isCrowded {
			next.rank++
		}
		choices = append(choices, next)
	}
	if len(choices) < Copies {
		e.tried = nil
	}
	shares := func(c choice) int {
		if slices.ContainsFunc(best, func(p *place) bool { return p.machine == c.machine }) {
			return 1
		}
		return 0
	}
	for len(best) < Copies && len(choices) > 0 {
		first := slices.MinFunc(choices, func(a, b choice) int {
			return cmp.Or(shares(a)-shares(b), a.rank-b.rank, a.lack-b.lack, cmp.Compare(a.draw, b.draw))
		})
		best, choices = append(best, first.place), slices.DeleteFunc(choices, func(c choice) bool { return c.place == first.place })
	}
	return best
}

// draw is a place's lot for a segment in rendezvous hashing. Divided by each place's free bytes, the least of them spreads
// segments in step with room. So the second copies of one host's segments are on all the others, and all help to repair it.
func draw(id segment.ID, name string) float64 {
	hash := fnv.New64a()
	hash.Write([]byte(name + id.String()))
	mixed := (hash.Sum64() ^ hash.Sum64()>>32) * 0x9e3779b97f4a7c15
	return -math.Log(float64(mixed>>11+1) / (1 << 53))
}

// isShort reports whether some more bytes would leave a store under a tenth of its room.
func isShort(room segment.Room, more int64) bool { return room.Free-more < (room.Used+room.Free)/10 }

func (t *Table) call(p *place) Call { return Call{p.Name, p.Session, t.step} }

// tend lists a place, or has it drop what it need not have. Only one of those is in flight, since a List fences off earlier Drops.
func (t *Table) tend(now time.Time, p *place, work *Work) {
	switch {
	case p.isBusy || p.Session == "":
	case !now.Before(p.listAt) && (len(t.entries) > 0 || p.serial == "" || !now.Before(p.wholeAt)):
		if !now.Before(p.wholeAt) {
			p.serial = ""
		}
		p.isBusy, p.fence = true, t.term+"/"+strconv.FormatUint(t.step, 10)
		work.Lists = append(work.Lists, List{t.call(p), segment.ListRequest{Fence: p.fence, Known: p.serial}})
	case p.isListed && len(p.doomed) > 0 && !now.Before(p.dropAt):
		ids := slices.Sorted(maps.Keys(p.doomed))
		ids = ids[:min(len(ids), mostDropped)]
		for _, id := range ids {
			delete(p.doomed, id)
			p.dropping[id] = true
		}
		p.isBusy = true
		work.Drops = append(work.Drops, Drop{t.call(p), segment.DropRequest{Fence: p.fence, IDs: ids}})
	}
}
