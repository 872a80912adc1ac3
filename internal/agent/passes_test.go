package agent

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

func TestPassesInALogOfFormat1AreJudgedOnce(t *testing.T) {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db")))
	defer db.Close()
	must.Succeed(t, db.Update(func(tx *store.Tx) (failure error) {
		for _, entry := range []string{
			`{"id":"plain","breakpoint":1}`,
			`{"id":"first","breakpoint":2,"hit_condition":"2","message":"one"}`,
			`{"id":"stop","breakpoint":3,"hit_condition":"1","verdict":1}`,
			`{"id":"second","breakpoint":2,"hit_condition":"2","message":"two"}`,
		} {
			_, err := store.Log[[]byte](loggedHits).Append(tx, []byte(entry))
			failure = errors.Join(failure, err)
		}
		return failure
	}))
	box := must.Get(openOutbox(db))
	d := must.Get(box.nextDocket(2))
	if waiting := must.Get(box.unjudged()); !slices.Equal(waiting, []int{2}) || !slices.Equal(d.IDs, []string{"first", "second"}) {
		t.Fatalf("breakpoints %v wait, with %v", waiting, d.IDs)
	}
	must.Succeed(t, box.logJudged(d, []hostapi.Judgement{{Verdict: hostapi.Unmet, Pass: 1}, {Verdict: hostapi.Met, Pass: 2}}))

	box = must.Get(openOutbox(db))
	if waiting := must.Get(box.unjudged()); len(waiting) > 0 {
		t.Errorf("breakpoints %v still wait", waiting)
	}
	hits := must.Get(box.read(0)).Hits
	if len(hits) != 6 || hits[2].Verdict != hostapi.Met || hits[4].Verdict != hostapi.Unmet || hits[5].Pass != 2 || hits[5].Message != "two" {
		t.Errorf("the log has %+v", hits)
	}
}
