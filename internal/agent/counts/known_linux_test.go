package counts

import (
	"errors"
	"os"
	"testing"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

func TestARebootedHostNamesTheHitsThatWereNeverStored(t *testing.T) {
	disk := must.Get(outbox.Open(storetest.Open(t), new(losses.Table)))
	boot := func() *count {
		dir := members.RunDir(t.TempDir())
		must.Succeed(t, os.Chmod(string(dir), 0o700))
		config := Config{Dir: dir, Counters: must.Get(trap.OpenCounters(dir.Path("counts"))), Outbox: disk}
		return must.Get(New(config).get(Spec{Breakpoint: 1, Key: 7, HitCondition: everyPass, Times: 3}))
	}
	boot().noteUnstored(
		hostapi.CountRequest{Passes: []hostapi.WaitingPass{{Record: hostapi.HitRecord{Hit: api.Hit{ID: "a-1"}}}}},
		hostapi.CountReply{Unstored: true, Rulings: map[string]hostapi.CountRuling{"a-1": {Met: true, Number: 1}}})
	var showed error
	if len(boot().unstored) == 0 {
		showed = errors.New("the agent would name no hit, so its place would be given out again")
	}
	knownbug.Expect(t, "full-disk-reboot-exceeds-times", showed)
}
