package coordinator

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

func newTestLog(t *testing.T) *hitLog {
	t.Helper()
	db, err := store.Open(filepath.Join(t.TempDir(), "db"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	return &hitLog{db: db}
}

func addHits(t *testing.T, log *hitLog, condition string, ids ...string) {
	t.Helper()
	for _, id := range ids {
		record := hostapi.HitRecord{Hit: api.Hit{ID: id, Breakpoint: 1, Owner: id[:1]}, HitCondition: condition}
		if record.AwaitsVerdict() {
			record.Judgement = judgePass(t, log, condition, id)
		}
		if err := log.add(record); err != nil {
			t.Fatal(err)
		}
	}
}

func expectPage(t *testing.T, log *hitLog, after api.Cursor, owner string, want ...string) api.HitList {
	t.Helper()
	list, err := log.page(after, owner)
	var got []string
	for _, hit := range list.Hits {
		got = append(got, hit.ID)
	}
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %v, %v, want %v", got, err, want)
	}
	return list
}

func TestRepeatedHitsAreListedAndCountedOnce(t *testing.T) {
	log := newTestLog(t)
	addHits(t, log, "% 2", "a1", "a1", "a2", "a1", "b3", "a2", "b4")
	expectPage(t, log, api.Cursor{}, "", "a2", "b4")
	expectPage(t, log, api.Cursor{}, "b", "b4")
	if counts, err := log.tallyOf(1); err != nil || counts != (tally{Passes: 4, Numbered: 4, Hits: 2}) {
		t.Errorf("got %+v, %v", counts, err)
	}
}

func TestCursorFromAnotherDiskStartsAgain(t *testing.T) {
	lost, rebuilt := newTestLog(t), newTestLog(t)
	addHits(t, lost, "", "a1", "b1")
	cursor := expectPage(t, lost, api.Cursor{}, "", "a1", "b1").Next
	addHits(t, lost, "", "a2")
	expectPage(t, lost, cursor, "", "a2")

	addHits(t, rebuilt, "", "a1", "a2", "b1")
	if !expectPage(t, rebuilt, cursor, "", "a1", "a2", "b1").Restarted {
		t.Error("the reader was not told that hits come again")
	}
}

func TestStackJoinsItsHitLater(t *testing.T) {
	log := newTestLog(t)
	addHits(t, log, "", "a1")
	if err := log.add(hostapi.HitRecord{Hit: api.Hit{ID: "a1", Note: "late"}, Stack: json.RawMessage(`[{}]`)}); err != nil {
		t.Fatal(err)
	}
	if hit, err := log.recording("a1"); err != nil || hit.Note != "late" || string(hit.Stack) != `[{}]` {
		t.Errorf("got %+v, %v", hit, err)
	}
	expectPage(t, log, api.Cursor{}, "", "a1")
}

func TestAnnouncedHitThatDidNotStopSaysWhy(t *testing.T) {
	log := newTestLog(t)
	for _, hit := range []api.Hit{{ID: "a1", Kind: api.HitStop}, {ID: "a1", Kind: api.HitCapture, Note: "not read"}} {
		if err := log.add(hostapi.HitRecord{Hit: hit, Skipped: hit.Note != ""}); err != nil {
			t.Fatal(err)
		}
	}
	if hit := expectPage(t, log, api.Cursor{}, "", "a1").Hits[0]; hit.Kind != api.HitCapture || hit.Note != "not read" {
		t.Errorf("got %+v", hit)
	}
	if counts, err := log.tallyOf(0); err != nil || counts.Skipped != 1 {
		t.Errorf("got %+v, %v", counts, err)
	}
}

func TestPageEndsAmongOthersHits(t *testing.T) {
	log := newTestLog(t)
	records := make([]hostapi.HitRecord, hitsPage)
	for i := range records {
		records[i].Hit = api.Hit{ID: "a" + strconv.Itoa(i), Owner: "a"}
	}
	if err := log.addFromAgent(t.Context(), "host", hostapi.ReportRequest{Hits: records}); err != nil {
		t.Fatal(err)
	}
	addHits(t, log, "", "b1")
	first := expectPage(t, log, api.Cursor{}, "b")
	if second := expectPage(t, log, first.Next, "b", "b1"); !first.More || second.More {
		t.Errorf("the pages say that more follow: %v, %v", first.More, second.More)
	}
}
