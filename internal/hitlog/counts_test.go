package hitlog

import (
	"slices"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

// An agent that is killed lists some passes again, and a run is listed again as it grows.
func TestTheSumsByReasonAreThoseOfTheListedPasses(t *testing.T) {
	tx, log := store.Memory{}.Tx(), Log{Limits: roomy, Run: 1}
	undecided := func(id, reason, condition string, passes int) Record {
		return Record{Hit: api.Hit{ID: id, Breakpoint: 1, Kind: api.HitUndecided, Note: reason, Passes: passes}, FaultedOn: ConditionKey(condition)}
	}
	lost := undecided("lost", api.WaitedOnLostDisk, "", 4)
	lost.Skipped, lost.FaultedOn = true, ""
	judged := Record{Hit: api.Hit{ID: "judged", Breakpoint: 1, Kind: api.HitCapture}}
	log.Add(tx, "", undecided("a", "nil", "p.x", 0), undecided("a", "nil", "p.x", 0), undecided("judged", "no copy", "p.x", 0), judged)
	log.Add(tx, "", undecided("run", "nil", "p.x", 5), undecided("run", "nil", "p.x", 9), undecided("b", "range", "s[9]", 0), lost)
	expect := func(undecided, skipped int, condition string, want ...api.Fault) {
		t.Helper()
		if tally, _ := Tallies.Get(tx, 1); tally.Undecided != undecided || tally.AllSkipped() != skipped || !slices.Equal(tally.Faults(condition), want) {
			t.Errorf("under %q the faults are %+v, of %+v", condition, tally.Faults(condition), tally)
		}
	}
	expect(15, 4, "p.x", api.Fault{Reason: "nil", Passes: 10}, api.Fault{Reason: api.WaitedOnLostDisk, Passes: 4})
	lost.Verdict = Unmet
	log.Add(tx, "", lost)
	expect(11, 0, "s[9]", api.Fault{Reason: "range", Passes: 1})
}
