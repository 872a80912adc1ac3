package coordinator

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/hostapi"
)

func newTestDB(t *testing.T) *store.DB {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func judgePass(db *store.DB, condition, id string) hostapi.Judgement {
	return must.Get(numberPasses(db, hostapi.JudgeRequest{Breakpoint: 1, HitCondition: condition, IDs: []string{id}})).Passes[0]
}

func TestJudgedPassKeepsItsNumberAndIsNotListed(t *testing.T) {
	db := newTestDB(t)
	for _, id := range []string{"a1", "b2", "a1", "b2", "a3"} {
		if got, want := judgePass(db, "2", id), judgementOf(int(id[1]-'0'), id == "b2"); got != want {
			t.Errorf("%s: got %+v, want %+v", id, got, want)
		}
	}
	if list := must.Get(hits.New(db).List(t.Context(), api.HitsRequest{}, "")); len(list.Hits) > 0 {
		t.Errorf("got %+v", list)
	}
}

func TestCountGoesOnFromRestoredPasses(t *testing.T) {
	for name, test := range map[string]struct{ first, second, next int }{
		"numbered": {7, 3, 8},
		"format 1": {0, 0, 3},
	} {
		db := newTestDB(t)
		must.Succeed(t, hits.New(db).Keep("host",
			hostapi.HitRecord{Hit: api.Hit{ID: "a1", Breakpoint: 1}, Judgement: judgementOf(test.first, false)},
			hostapi.HitRecord{Hit: api.Hit{ID: "a2", Breakpoint: 1}, Judgement: judgementOf(test.second, true)}))
		if old, next := judgePass(db, "> 0", "a1"), judgePass(db, "> 0", "a3"); old.Verdict != hostapi.Unmet || next.Pass != test.next {
			t.Errorf("%s: got %+v and %+v", name, old, next)
		}
	}
}
