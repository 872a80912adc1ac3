package coordinator

import (
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

func judgePass(t *testing.T, log *hitLog, condition, id string) hostapi.Judgement {
	t.Helper()
	judged, err := log.judge(hostapi.JudgeRequest{Breakpoint: 1, HitCondition: condition, IDs: []string{id}})
	if err != nil {
		t.Fatal(err)
	}
	return judged.Passes[0]
}

func TestJudgedPassKeepsItsNumberAndIsNotListed(t *testing.T) {
	log := newTestLog(t)
	for _, id := range []string{"a1", "b2", "a1", "b2", "a3"} {
		if got, want := judgePass(t, log, "2", id), judgementOf(int(id[1]-'0'), id == "b2"); got != want {
			t.Errorf("%s: got %+v, want %+v", id, got, want)
		}
	}
	expectPage(t, log, api.Cursor{}, "")
}

func TestCountGoesOnFromRestoredPasses(t *testing.T) {
	for name, test := range map[string]struct{ first, second, next int }{
		"numbered": {7, 3, 8},
		"format 1": {0, 0, 3},
	} {
		log := newTestLog(t)
		if err := log.addFromAgent(t.Context(), "host", hostapi.ReportRequest{Hits: []hostapi.HitRecord{
			{Hit: api.Hit{ID: "a1", Breakpoint: 1}, Judgement: judgementOf(test.first, false)},
			{Hit: api.Hit{ID: "a2", Breakpoint: 1}, Judgement: judgementOf(test.second, true)},
			{Hit: api.Hit{ID: "a3", Breakpoint: 1}, HitCondition: "> 0"},
		}}); err != nil {
			t.Fatal(err)
		}
		expectPage(t, log, api.Cursor{}, "", "a2")
		if old, next := judgePass(t, log, "> 0", "a1"), judgePass(t, log, "> 0", "a3"); old.Verdict != hostapi.Unmet || next.Pass != test.next {
			t.Errorf("%s: got %+v and %+v", name, old, next)
		}
	}
}
