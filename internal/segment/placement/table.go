// Package placement decides which stores hold each segment. It is a state machine with no I/O.
//
// One rule does all the work: each segment should be whole on the two best places, and once it is, on no other.
// A new segment's second copy, the repair after a loss, the mending of damage, a leaving host's hand-over and the relief of a
// crowded disk all follow from which places are best at the time.
package placement

import (
	"maps"
	"time"

	"lull.example/lull/internal/segment"
)

const (
	// Copies is how many places hold a segment.
	Copies = 2
	// AbsentAfter is how long a place may be away, as for a restart, before its segments are copied again.
	AbsentAfter = 5 * time.Second
)

// A Place is a host's store or a coordinator's.
type Place struct {
	Name string
	Role Role
	// Session changes whenever the store may have restarted. It is empty while the place is away.
	Session string
	// IsLeaving says that its copies no longer count.
	IsLeaving bool
}

// A Role ranks places: bytes go to a coordinator only if no host will do, and to the leader last.
type Role int

// Roles, from the best.
const (
	Host Role = iota
	Follower
	Leader
)

// A Record is the index's entry for a segment. The log has it.
type Record struct {
	Key    segment.Key `json:"-"`
	Length int64       `json:"length"`
	// Safe is how many of its first bytes have ever been on two places at once.
	Safe   int64           `json:"safe,omitempty"`
	Copies map[string]Copy `json:"copies"` // by place
}

// A Copy is what one place has of a segment.
type Copy struct {
	segment.Held
	// Sound is how many of its first bytes are known to be checked and synced.
	Sound int64 `json:"sound,omitempty"`

	learnt uint64 // the table's step at which Sound last rose
	isShed bool   // its place is crowded, and would rather be without it
}

type entry struct {
	Record
	added    uint64          // the step at which it was, since it may have been removed before
	copying  map[string]bool // the places that have a Fetch in flight
	tried    map[string]bool // those that could not reach its sources lately
	failures int
	retryAt  time.Time
	isStuck  bool // it lacks a copy that no place can be given now
}

type place struct {
	Place
	machine   string
	room      segment.Room
	incoming  int64 // bytes of the Fetches in flight
	awaySince time.Time
	isAbsent  bool
	// isListed says that it has given an inventory in this session, and has failed no call since.
	isListed bool
	restTill time.Time // after a failed Fetch

	isBusy           bool // a List or a Drop is in flight
	fence, serial    string
	listAt, wholeAt  time.Time // when the next List is due, and the next that asks for all
	listed           uint64    // the step at which its last whole inventory was taken in
	doomed, dropping map[segment.ID]bool
	strays           map[segment.ID]time.Time // since when it has had each segment that is in no record
	dropAt           time.Time
}

func (p *place) isPresent() bool { return p.Session != "" && p.isListed }

// A Table is the index of one leader. Its methods are told what happens, and Next says what to do about it.
type Table struct {
	term    string
	step    uint64
	places  map[string]*place
	entries map[segment.ID]*entry
	// unplanned has the segments to look at now, waiting those to look at again later, and changed those that the log lacks.
	unplanned, waiting, changed map[segment.ID]bool
	retryAt                     time.Time
	flaw                        flaw
}

// A flaw is a rule that a test switches off, to show that the simulation would notice.
type flaw int

const (
	countsUnlisted flaw = iota + 1
	trustsOldDisks
	countsDropping
	countsLeaving
	ignoresDamage
	safeWithOne
)

// New returns the table for a term, with the records that the log has. No other term may have that name.
func New(term string, records map[segment.ID]Record) *Table {
	t := &Table{
		term: term, places: map[string]*place{}, entries: map[segment.ID]*entry{},
		unplanned: map[segment.ID]bool{}, waiting: map[segment.ID]bool{}, changed: map[segment.ID]bool{},
	}
	for id, record := range records {
		copies := map[string]Copy{}
		for name, c := range record.Copies {
			copies[name] = Copy{Held: c.Held, Sound: c.Sound}
		}
		record.Copies = copies
		t.entries[id] = &entry{Record: record}
	}
	return t
}

// SetPlaces says which places the fleet has now. The copies of any other are lost. Call it first, and then several times in each AbsentAfter.
func (t *Table) SetPlaces(now time.Time, all []Place) {
	isKnown, hasChanged := map[string]bool{}, len(t.places) == 0
	for _, next := range all {
		isKnown[next.Name] = true
		p := t.places[next.Name]
		if p == nil {
			p = &place{awaySince: now, doomed: map[segment.ID]bool{}, dropping: map[segment.ID]bool{}}
			t.places[next.Name] = p
		}
		if p.Session != next.Session {
			p.unlist(now)
			p.listAt = now
		}
		isAbsent := !p.isPresent() && now.Sub(p.awaySince) >= AbsentAfter
		hasChanged = hasChanged || p.Place != next || p.isAbsent != isAbsent
		p.Place, p.isAbsent = next, isAbsent
	}
	before := len(t.places)
	maps.DeleteFunc(t.places, func(name string, _ *place) bool { return !isKnown[name] })
	if !hasChanged && len(t.places) == before {
		return
	}
	for id, e := range t.entries {
		for name := range e.Copies {
			if !isKnown[name] {
				t.setCopy(id, name, Copy{})
			}
		}
		t.unplanned[id], e.failures, e.retryAt, e.isStuck = true, 0, time.Time{}, false // other places may do better
	}
}

func (p *place) unlist(now time.Time) {
	if p.isPresent() {
		p.awaySince = now
	}
	p.isListed, p.serial = false, ""
}

// setCopy forgets the copy if that has no bytes.
func (t *Table) setCopy(id segment.ID, name string, c Copy) {
	e := t.entries[id]
	if old := e.Copies[name]; old.Held != c.Held || old.Sound != c.Sound {
		t.changed[id], t.unplanned[id] = true, true
	}
	if e.Copies[name] = c; c.Size == 0 {
		delete(e.Copies, name)
	}
}

// Add takes in a writer's receipt. An old one changes nothing, since its disk may have been replaced since.
func (t *Table) Add(name string, receipt segment.Receipt) {
	e := t.entries[receipt.ID]
	if e == nil {
		t.step++
		e = &entry{added: t.step, Record: Record{Key: receipt.Key, Copies: map[string]Copy{}}}
		t.entries[receipt.ID] = e
		for _, p := range t.places {
			if _, isStray := p.strays[receipt.ID]; isStray || p.doomed[receipt.ID] {
				p.serial = "" // so that its next inventory brings that copy back
			}
			delete(p.doomed, receipt.ID)
			delete(p.strays, receipt.ID)
		}
	}
	if receipt.Length <= e.Length || receipt.Key != e.Key {
		return
	}
	e.Length, e.retryAt, t.changed[receipt.ID] = receipt.Length, time.Time{}, true
	if c := e.Copies[name]; t.places[name] != nil {
		t.step++
		c.Size, c.learnt = max(c.Size, receipt.Length), t.step
		if !c.IsDamaged {
			c.Sound = receipt.Length
		}
		t.setCopy(receipt.ID, name, c)
	}
}

// Remove deletes a segment that nothing needs any more.
func (t *Table) Remove(id segment.ID) {
	if e := t.entries[id]; e != nil {
		for name := range e.Copies {
			t.places[name].doomed[id] = true
		}
		delete(t.entries, id)
		t.changed[id] = true
	}
}

// TakeChanges returns the records that have changed since the last call. That of a removed segment is zero.
func (t *Table) TakeChanges() map[segment.ID]Record {
	changes := map[segment.ID]Record{}
	for id := range t.changed {
		record, _ := t.Record(id)
		record.Copies = maps.Clone(record.Copies)
		changes[id] = record
	}
	t.changed = map[segment.ID]bool{}
	return changes
}

// Uncommitted says that the log has not taken a change.
func (t *Table) Uncommitted(id segment.ID) { t.changed[id] = true }
