package holds

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// A pause outlasts a stall of this length. So should the steps of a record, which are under way nearly all the time.
func TestARecordOutlastsAnotherHostsStall(t *testing.T) {
	b := startBand(t)
	b.Admin.Do("break", "player", here, "--record", "1000")
	b.play()
	b.awaitJob(api.JobRecord, api.Stepping)
	// steps is -1 once the record has ended.
	steps := func() int {
		jobs := b.status().Jobs
		if i := slices.IndexFunc(jobs, func(j api.Job) bool { return j.Kind == api.JobRecord && j.Stage == api.Stepping }); i >= 0 {
			return jobs[i].Steps
		}
		return -1
	}
	goesOn := func() bool {
		before, now := steps(), 0
		rig.Until(t, "the record goes on or ends", func() bool { now = steps(); return now < 0 || now > before+1 })
		return now >= 0
	}
	for stalls := 0; goesOn(); stalls++ {
		if stalls == 4 {
			return
		}
		var agent int
		rig.Until(t, "the other host's agent is halted", func() bool { // its watchdog may have replaced the last one
			agent, _ = b.Hosts[0].AgentPID(t.Context()) // 0 if it has none
			return agent > 0 && syscall.Kill(agent, syscall.SIGSTOP) == nil
		})
		time.Sleep(1350 * time.Millisecond)
		_ = syscall.Kill(agent, syscall.SIGCONT) // likewise
	}
	hit := awaitHit(b.Admin, func(hit api.Hit) bool { return !hit.Storing && hit.Note != "" })
	t.Errorf("the record has ended: %s", hit.Note)
}
