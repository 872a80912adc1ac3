package hitlog

import (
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
			log := Log{limits, NewRun()}
			err := store.InBatches(db, oldRecords(old, byHost), func(tx *store.Tx, host string, records []Record) { log.Add(tx, host, records...) })
			if err != nil {
				return err
			}
			return store.InBatches(db, Tallies.After(old, 0), Tallies.Put) // they count dropped hits too
		},
	}
}

// oldRecords returns a few neighbours of one host at a time.
func oldRecords(old *store.Tx, byHost bool) iter.Seq2[string, []Record] {
	const neighbours, stackBytes = 20, 16 << 10
	logs := []store.Log[oldEntry]{oldEntries}
	for breakpoint := range oldWaiting.After(old, 0) {
		logs = append(logs, store.Log[oldEntry](oldPassesPrefix+strconv.FormatUint(breakpoint, 10)))
	}
	return func(yield func(string, []Record) bool) {
		var records []Record
		var host string
		for _, log := range logs {
			for _, e := range log.After(old, 0) {
				if n := len(records); n == neighbours || n > 0 && (byHost && e.Host != host || len(records[n-1].Stack) > stackBytes) {
					if !yield(host, records) {
						return
					}
					records = nil
				}
				if records = append(records, e.convert(old)); byHost {
					host = e.Host
				}
			}
		}
		yield(host, records)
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
