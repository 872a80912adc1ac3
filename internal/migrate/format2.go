package migrate

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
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
	hitlog.Record
	StackIndex uint64 `json:"stack_index"` // an agent's
	Unmet      bool   `json:"unmet"`       // the coordinator's
}

type oldPlace struct {
	Stack    uint64 `json:"stack"`
	Revision int    `json:"revision"`
}

// Unsealed converts a file of format 1 or 2, which had no checksums. Its log of hits becomes a run of its own,
// so the first exchange compares all hits. A coordinator keeps them by host.
func Unsealed(limits hitlog.Limits, byHost bool) store.Migration {
	return store.Migration{
		Replaces: func(table string) bool {
			return slices.Contains(oldTables, table) || strings.HasPrefix(table, oldPassesPrefix)
		},
		Run: func(old *store.Tx, db *store.DB) error {
			log := hitlog.Log{Limits: limits, Run: hitlog.NewRun()}
			size := func(record hitlog.Record) int { return len(record.Stack) + len(record.Message) }
			err := store.InBatches(db, oldRecords(old), size, func(tx *store.Tx, records []hitlog.Record) {
				batch := make([]hitlog.HostRecord, len(records))
				for i, record := range records {
					batch[i].Record = record
					if byHost {
						batch[i].Host = record.Host
					}
				}
				log.AddAll(tx, batch)
			})
			return cmp.Or(err, db.Update(func(tx *store.Tx) {
				for breakpoint, tally := range hitlog.Tallies.After(old, 0) { // they count dropped hits too
					hitlog.Tallies.Put(tx, breakpoint, tally)
				}
			}))
		},
	}
}

func oldRecords(old *store.Tx) iter.Seq[hitlog.Record] {
	logs := []store.Log[oldEntry]{oldEntries}
	for breakpoint := range oldWaiting.After(old, 0) {
		logs = append(logs, store.Log[oldEntry](oldPassesPrefix+strconv.FormatUint(breakpoint, 10)))
	}
	return func(yield func(hitlog.Record) bool) {
		for _, log := range logs {
			for _, e := range log.After(old, 0) {
				if !yield(e.convert(old)) {
					return
				}
			}
		}
	}
}

func (e oldEntry) convert(old *store.Tx) hitlog.Record {
	if place, found := oldPlaces.Get(old, e.ID); found {
		e.StackIndex, e.Revision = place.Stack, place.Revision
	}
	switch {
	case e.Unmet:
		e.Verdict = hitlog.Unmet
	case e.Pass > 0 && e.Verdict == hitlog.Undecided:
		e.Verdict = hitlog.Met
	}
	if e.GiveUpVerdict(); e.Verdict != hitlog.Unmet { // in format 1 only the coordinator kept verdicts
		e.Stack, _ = oldStacks.Get(old, e.StackIndex)
	}
	return e.Record
}
