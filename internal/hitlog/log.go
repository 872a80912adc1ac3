package hitlog

import (
	"cmp"
	"math/rand/v2"
	"strconv"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

var (
	entries  = store.Log[entry]("hit-entries")    // in the order of their first arrival
	stacks   = store.Logs[[]byte]("hit-stacks")   // by owner, at the entry's index
	postings = store.Logs[[]byte]("hit-postings") // the indexes of the entries that have each term
	writes   = store.Logs[uint64]("hit-writes")   // by host and run: the entry that each write led to
	versions = store.Logs[uint64]("hit-versions") // by host, at each run: its last write here
	usages   = store.Table[usage]("hit-usages")   // by owner's term
	totals   = store.Table[usage]("hit-totals")   // the sum of those, under allOwners; format 4 has none
	needs    = store.Table[int]("hit-builds")     // how many stacks need each
)

// A Run names one start of a daemon. Later ones tend to be higher, so hits are restored in their order.
type Run uint64

// NewRun returns a name that has not been used.
func NewRun() Run { return Run(time.Now().UnixMilli())<<20 | rand.N[Run](1<<20) }

func (r Run) on(host string) string { return host + "/" + strconv.FormatUint(uint64(r), 36) }

// Limits say how much a log keeps. Past either, the owner who has the most loses their oldest. If most of those are unread, the unread go first.
type Limits struct {
	Hits       int
	StackBytes int
	BatchBytes int // zero is no limit
}

// A Log is a daemon's handle on its log. Each method takes the name of a host,
// which for an agent, that has only its own hits, is empty.
type Log struct {
	Limits
	Run Run // changes only in a transaction that writes
}

// Add writes readings in this run, and returns those that are of new hits.
func (l *Log) Add(tx *store.Tx, host string, records ...Record) (added []Record) {
	return l.addIn(l.begin(tx), host, records)
}

func (l *Log) addIn(change *change, host string, records []Record) (added []Record) {
	for _, record := range records {
		change.add(host, l.Run, record)
	}
	return change.finish()
}

// A HostRecord is a record with the host that sent it.
type HostRecord struct {
	Host   string
	Record Record
}

// AddAll is Add for readings of several hosts.
func (l *Log) AddAll(tx *store.Tx, records []HostRecord) (added []Record) {
	change := l.begin(tx)
	for _, sent := range records {
		change.add(sent.Host, l.Run, sent.Record)
	}
	return change.finish()
}

// LastWrite names this run's latest write for a host.
func (l *Log) LastWrite(tx *store.Tx, host string) Stamp {
	return Stamp{l.Run, versions.At(tx, host, uint64(l.Run))}
}

// Reset empties the log, and goes on as another run.
func (l *Log) Reset(tx *store.Tx, run Run) {
	l.Run = run
	for _, table := range []interface{ Drop(*store.Tx) }{entries, indexes, batchIndexes, segmentUses, blocks, stacks, postings, writes, versions, usages, totals, needs, Tallies} {
		table.Drop(tx)
	}
}

// Find returns the best reading of a hit.
func Find(tx *store.Tx, id string) (Record, bool) {
	index := idsIn(tx).indexOf(id)
	e, found := hitAt(tx, index)
	return e.withStack(tx, index), found
}

// WriteOf returns the kind of a hit, and the write that first stored it. The kind is empty if the log lacks it.
func WriteOf(tx *store.Tx, id string) (api.HitKind, Stamp) {
	e, found := hitAt(tx, idsIn(tx).indexOf(id))
	if !found {
		return "", Stamp{}
	}
	return e.Kind, e.Writes[0].Stamp
}

// withStack returns the whole record of the entry at an index.
func (e *entry) withStack(tx *store.Tx, index uint64) Record {
	record := e.Record
	if e.hasStack() {
		record.Stack = stacks.At(tx, e.Owner, index)
	}
	return record
}

// Builds returns the builds that some stack in the log needs.
func Builds(tx *store.Tx) (builds []string) {
	for build := range needs.From(tx, "") {
		builds = append(builds, build)
	}
	return builds
}

// BuildsOf returns the builds that one hit's stored stack needs.
func BuildsOf(tx *store.Tx, id string) []string {
	e, _ := hitAt(tx, idsIn(tx).indexOf(id))
	if !e.hasStack() {
		return nil
	}
	return e.Builds
}

// A change is some writes in one transaction, whose sums are stored once at its end.
type change struct {
	Limits
	tx      *store.Tx
	ids     *idIndex
	last    uint64
	tallies map[int]*Tally
	usages  map[string]*usage // those that have been loaded
	stored  map[string]usage  // the same, as they were
	written map[string]Stamp  // the last write of this run, by host
	added   []Record
	dropped func(*Record, []Stamp) // may be nil; see Watched
}

func (l *Log) begin(tx *store.Tx) *change {
	return &change{Limits: l.Limits, tx: tx, ids: idsIn(tx), last: entries.Last(tx), tallies: map[int]*Tally{}, usages: map[string]*usage{}, stored: map[string]usage{}, written: map[string]Stamp{}}
}

// add makes the next write of this daemon's run.
func (c *change) add(host string, run Run, record Record) {
	at := c.nextWrites(host, run, 1)
	c.put(record, host, at, at)
}

// nextWrites numbers so many writes of this daemon's run, and returns the last.
func (c *change) nextWrites(host string, run Run, n int) Stamp {
	at, begun := c.written[host]
	if !begun {
		at = Stamp{run, versions.At(c.tx, host, uint64(run))}
	}
	at.Number += uint64(n)
	c.written[host] = at
	return at
}

// put stores one write, with a reading that may have begun in another. It reports whether that is now the best.
func (c *change) put(record Record, host string, at, origin Stamp) (isBest bool) {
	markIfLate(c.tx, &record)
	next := entry{Record: record, StackBytes: len(record.Stack)}
	next.Stack = nil
	index := c.ids.indexOf(record.ID)
	known := index != 0
	var best entry
	if known {
		s := spanAt(c.tx, index)
		c.unbundle(s)
		best = s.at(index)
	} else {
		c.last += record.places()
		index, c.added = c.last, append(c.added, record)
		indexes.Put(c.tx, record.ID, index)
		if record.Batch != nil {
			batchIndexes.Put(c.tx, stemOf(record.ID), record.Batch.Last, index)
		}
	}
	if known {
		best.Origin = cmp.Or(best.Origin, best.Writes[0].Stamp)
	}
	if known || origin != at {
		next.Origin = origin
	}
	if known && best.MissedTurn { // the coordinator says that, while the agent improves the stack
		next.MissedTurn, next.LetGo, next.Note = true, best.LetGo, best.Note
	} else if known && next.MissedTurn {
		c.tally(&best.Record, -1)
		best.MissedTurn, best.LetGo, best.Note = true, next.LetGo, next.Note
		c.tally(&best.Record, +1)
	}
	if isBest = !known || next.beats(&best); isBest {
		if known {
			c.tally(&best.Record, -1)
			c.unlink(index, &best)
		}
		c.tally(&next.Record, +1)
		c.link(index, &next, record.Stack)
		next.Writes = best.Writes
		best = next
	}
	best.Writes = append(best.Writes, write{host, at})
	entries.Put(c.tx, index, best)
	writes.Put(c.tx, at.Run.on(host), at.Number, index)
	return isBest
}

// tally counts a record once more, or once less.
func (c *change) tally(record *Record, times int) {
	for record, hits := range record.Each() {
		breakpoint := record.Breakpoint
		if c.tallies[breakpoint] == nil {
			tally, _ := Tallies.Get(c.tx, uint64(breakpoint))
			c.tallies[breakpoint] = &tally
		}
		c.tallies[breakpoint].add(record, times*hits)
	}
}

func (c *change) finish() []Record {
	c.enforceLimits()
	c.ids.save()
	for host, last := range c.written {
		versions.Put(c.tx, host, uint64(last.Run), last.Number)
	}
	for breakpoint, tally := range c.tallies {
		Tallies.Put(c.tx, uint64(breakpoint), *tally)
	}
	totals.Put(c.tx, allOwners, c.total())
	for owner, used := range c.usages {
		if *used == c.stored[owner] {
			continue
		}
		if used.Hits > 0 {
			usages.Put(c.tx, ownerTerm(owner), *used)
		} else {
			usages.Delete(c.tx, ownerTerm(owner))
		}
	}
	return c.added
}
