package counts

import (
	"os"
	"testing"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

func TestTheNextAgentNamesTheHitsThatWereNeverStored(t *testing.T) {
	dir := members.RunDir(t.TempDir())
	must.Succeed(t, os.Chmod(string(dir), 0o700))
	config := Config{Dir: dir, Counters: must.Get(trap.OpenCounters(dir.Path("counts"))), Outbox: must.Get(outbox.Open(storetest.Open(t), new(losses.Table)))}
	restart := func() *count {
		return must.Get(New(config).get(Spec{Breakpoint: 1, Key: 7, HitCondition: everyPass, Times: 3}))
	}
	for i, id := range []string{"a-1", "a-2"} {
		restart().noteUnstored(
			hostapi.CountRequest{Passes: []hostapi.WaitingPass{{Record: hostapi.HitRecord{Hit: api.Hit{ID: id}}}}},
			hostapi.CountReply{Unstored: true, Rulings: map[string]hostapi.CountRuling{id: {Met: true, Number: uint64(i + 1)}}})
	}
	if got := restart().unstored; len(got) != 2 || got[1].ID != "a-2" || got[1].Pass != 2 {
		t.Errorf("the next agent would name %+v", got)
	}
	restart().noteUnstored(hostapi.CountRequest{}, hostapi.CountReply{})
	if got := restart().unstored; len(got) != 0 {
		t.Errorf("once the coordinator has stored them, the next agent would name %+v", got)
	}
}

func TestARebootedHostNamesTheHitsThatWereNeverStored(t *testing.T) {
	db := storetest.Open(t)
	disk := must.Get(outbox.Open(db, new(losses.Table)))
	boot := func() *count {
		dir := members.RunDir(t.TempDir())
		must.Succeed(t, os.Chmod(string(dir), 0o700))
		config := Config{Dir: dir, Counters: must.Get(trap.OpenCounters(dir.Path("counts"))), Outbox: disk}
		return must.Get(New(config).get(Spec{Breakpoint: 1, Key: 7, HitCondition: everyPass, Times: 3}))
	}
	boot().noteUnstored(
		hostapi.CountRequest{Passes: []hostapi.WaitingPass{{Record: hostapi.HitRecord{Hit: api.Hit{ID: "a-1"}}}}},
		hostapi.CountReply{Unstored: true, Rulings: map[string]hostapi.CountRuling{"a-1": {Met: true, Number: 1}}})
	db.Settle()
	rebooted := boot()
	if got := rebooted.recallUnstored(); len(got) != 1 || got[0].ID != "a-1" || got[0].Pass != 1 {
		t.Errorf("the agent would name %+v", got)
	}
	rebooted.noteUnstored(hostapi.CountRequest{}, hostapi.CountReply{})
	db.Settle()
	if got := boot().recallUnstored(); len(got) != 0 {
		t.Errorf("once the coordinator has stored them, the agent would name %+v", got)
	}
}
