package placement

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"lull.example/lull/internal/segment"
)

// Record returns a segment's record, whose Copies must not be kept or changed.
func (t *Table) Record(id segment.ID) (_ Record, found bool) {
	if e := t.entries[id]; e != nil {
		return e.Record, true
	}
	return Record{}, false
}

// Records is Record for every segment.
func (t *Table) Records() iter.Seq2[segment.ID, Record] {
	return func(yield func(segment.ID, Record) bool) {
		for id, e := range t.entries {
			if !yield(id, e.Record) {
				return
			}
		}
	}
}

// Sources returns the places that a segment can be read from now, the best first.
func (t *Table) Sources(id segment.ID) (names []string) {
	if e := t.entries[id]; e != nil {
		names, _ = t.sources(e)
	}
	return names
}

// Problem says why the first bytes of a segment cannot be read: segment.ErrLost, ErrUnreachable or ErrDamaged.
// It is nil if they can, or if a place that has them has only just gone away. With ErrDamaged, most blocks can still be read.
func (t *Table) Problem(id segment.ID, length int64) error {
	var absent []string
	problem := segment.ErrLost
	if e := t.entries[id]; e != nil {
		for name, c := range e.Copies {
			switch {
			case c.Size < length:
			case t.places[name].isAbsent:
				absent = append(absent, name)
			case c.IsDamaged:
				problem = segment.ErrDamaged
			default:
				return nil
			}
		}
	}
	if len(absent) > 0 {
		slices.Sort(absent)
		return fmt.Errorf("%w: it is on %s", segment.ErrUnreachable, strings.Join(absent, " and "))
	}
	for _, p := range t.places {
		if !p.isPresent() && !p.isAbsent && p.listed == 0 { // it may bring a copy that no record has, as after a restore
			return nil
		}
	}
	return problem
}

// IsStalled reports whether a segment that lacks a copy has no place to go to, or has failed to get there again and again.
func (t *Table) IsStalled(id segment.ID) bool {
	e := t.entries[id]
	return e == nil || e.Safe < e.Length && !t.unplanned[id] && (len(e.copying) == 0 || e.isStuck)
}

// Owed counts the segments that a leaving place has yet to hand over. Stuck counts those of them which no other place will take.
func (t *Table) Owed(name string) (owed, stuck int) {
	others := 0
	for _, p := range t.places {
		if !p.IsLeaving && !p.isAbsent && p.Name != name {
			others++
		}
	}
	for id, e := range t.entries {
		length, held := min(e.Copies[name].Size, e.Length), 0
		if length == 0 {
			continue
		}
		for other := range e.Copies {
			if p := t.places[other]; other != name && (!p.IsLeaving || t.flaw == countsLeaving) && t.holds(p, id, length) {
				held++
			}
		}
		hasNoMoreTakers := held > 0 && len(e.copying) == 0 && !t.unplanned[id] && e.failures == 0 && !t.awaitsReturn(e)
		if held >= max(1, min(Copies, others)) || hasNoMoreTakers {
			continue
		}
		if owed++; e.isStuck {
			stuck++
		}
	}
	return owed, stuck
}

func (t *Table) awaitsReturn(e *entry) bool {
	for name := range e.Copies {
		if p := t.places[name]; !p.isPresent() && !p.isAbsent {
			return true
		}
	}
	return false
}

// Health counts the segments that have one sound copy and are not just getting their second, and those that have a Problem.
func (t *Table) Health() (single, unreadable int) {
	for id, e := range t.entries {
		sound := 0
		for name, c := range e.Copies {
			if !t.places[name].isAbsent && c.Sound >= max(e.Safe, 1) {
				sound++
			}
		}
		switch {
		case sound >= Copies:
		case t.Problem(id, max(e.Safe, 1)) != nil:
			unreadable++
		case e.Safe > 0 || t.IsStalled(id):
			single++
		}
	}
	return single, unreadable
}

// Room returns how many bytes of segments the places could hold with two copies of each, and how many they do hold, counted likewise.
// Coordinators count only in a fleet with too few hosts.
func (t *Table) Room() (capacity, used int64) {
	var total, largest int64
	counted := 0
	for role := Host; role <= Leader && counted < Copies; role++ {
		for _, p := range t.places {
			if size := max(0, p.room.Used+p.room.Free); p.Role == role && p.listed > 0 && !p.isAbsent && !p.IsLeaving {
				total, largest, used, counted = total+size, max(largest, size), used+p.room.Used, counted+1
			}
		}
	}
	if counted < Copies {
		return total, used
	}
	return min(total/Copies, total-largest), used / Copies
}
