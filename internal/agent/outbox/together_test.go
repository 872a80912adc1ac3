package outbox

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// The next agent would otherwise take the pass from its ring, and count it as lost with the disk too.
func TestAWaitingPassIsNotNotedAsOnTheDiskAlone(t *testing.T) {
	dir := members.RunDir(filepath.Join(t.TempDir(), "run"))
	lost := must.Get(losses.Open(dir, hostapi.Orders{}, func() {}, time.Now))
	o := must.Get(Open(open(t).db, lost))
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- o.Write(ctx, nil, nil) }()

	var noted struct{ Backlogs map[string]losses.Backlog }
	read := make(chan error)
	o.Expect(1)
	pass := hostapi.HitRecord{Hit: api.Hit{ID: "a", Breakpoint: 1}}
	pass.HitCondition, pass.Waits = ">= 1", hitlog.Place{Key: 1, Epoch: 2, Pass: 1}
	o.Add(pass, func() {
		time.Sleep(300 * time.Millisecond) // the stall itself, before the ring's copy would be noted
		read <- members.ReadJSON(dir.LossesFile(), &noted)
	})
	must.Succeed(t, <-read)
	if waiting := noted.Backlogs[losses.Uncounted].Waiting; len(waiting) > 0 || lost.Waiting()[1] != 1 {
		t.Errorf("the run folder has %v already, and the agent has %v", waiting, lost.Waiting())
	}
	cancel()
	must.Succeed(t, <-ended)
	for deadline := time.Now().Add(time.Minute); noted.Backlogs[losses.Uncounted].Waiting[1] != 1; time.Sleep(time.Millisecond) {
		if must.Succeed(t, members.ReadJSON(dir.LossesFile(), &noted)); time.Now().After(deadline) {
			t.Fatal("the run folder never has the pass")
		}
	}
}
