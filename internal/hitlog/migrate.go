package hitlog

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/store"
)

// In formats 1 and 2, the coordinator and the agents had logs of different shapes under the same names.
var (
	oldEntries = store.Log[oldEntry]("hits")
	oldStacks  = store.Log[[]byte]("stacks")
	oldPlaces  = store.Table[oldPlace]("hit-ids") // the coordinator's
	oldWaiting = store.Log[bool]("with-passes")   // an agent's breakpoints with a log of passes that lack verdicts
	oldTables  = []string{
		"hits", "stacks", "hit-ids", "with-passes", "tallies",
		"log-marks", "host-marks", "hosts-with-hits", "uncopied-stops", "unlisted-passes", "run-ends",
	}
)

const oldPassesPrefix = "passes-"

type oldEntry struct {
	Record
	StackIndex uint64 `json:"stack_index"` // an agent's
	Unmet      bool   `json:"unmet"`       // the coordinator's
}

type oldPlace struct {
	Stack    uint64 `json:"stack"`
	Revision int    `json:"revision"`
}

// Migration converts a log of format 1 or 2. It becomes a run of its own, so the
// first exchange compares all hits. A coordinator keeps them by host.
func Migration(limits Limits, byHost bool) store.Migration {
	return store.Migration{
		Replaces: func(table string) bool {
			return slices.Contains(oldTables, table) || strings.HasPrefix(table, oldPassesPrefix)
		},
		Run: func(old *store.Tx, db *store.DB) error {
			log := Log{Limits: limits, Run: NewRun()}
			size := func(record Record) int { return len(record.Stack) + len(record.Message) }
			err := store.InBatches(db, oldRecords(old), size, func(tx *store.Tx, records []Record) {
				change := log.begin(tx)
				for _, record := range records {
					if byHost {
						change.add(record.Host, log.Run, record)
					} else {
						change.add("", log.Run, record)
					}
				}
				change.finish()
			})
			return cmp.Or(err, db.Update(func(tx *store.Tx) {
				for breakpoint, tally := range Tallies.After(old, 0) { // they count dropped hits too
					Tallies.Put(tx, breakpoint, tally)
				}
			}))
		},
	}
}

func oldRecords(old *store.Tx) iter.Seq[Record] {
	logs := []store.Log[oldEntry]{oldEntries}
	for breakpoint := range oldWaiting.After(old, 0) {
		logs = append(logs, store.Log[oldEntry](oldPassesPrefix+strconv.FormatUint(breakpoint, 10)))
	}
	return func(yield func(Record) bool) {
		for _, log := range logs {
			for _, e := range log.After(old, 0) {
				if !yield(e.convert(old)) {
					return
				}
			}
		}
	}
}

func (e oldEntry) convert(old *store.Tx) Record {
	if place, found := oldPlaces.Get(old, e.ID); found {
		e.StackIndex, e.Revision = place.Stack, place.Revision
	}
	switch {
	case e.Unmet:
		e.Verdict = Unmet
	case e.Pass > 0 && e.Verdict == Undecided:
		e.Verdict = Met
	}
	if e.GiveUpVerdict(); e.Verdict != Unmet { // in format 1 only the coordinator kept verdicts
		e.Stack, _ = oldStacks.Get(old, e.StackIndex)
	}
	return e.Record
}
