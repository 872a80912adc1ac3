package sharing

import (
	"os"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func TestNoSnapshotWithOneCopyIsConfirmed(t *testing.T) {
	c := startThree(t)
	followers := c.followers()
	for _, follower := range followers { // a file is in the way of their folders
		rig.Check(t, os.WriteFile(home.Home(follower.Home).Snapshots(), nil, 0o600))
	}
	c.Admin.Do("break", "counter", "main.serve", "--snapshot", "--pause")
	<-c.send(0, "lost", "")
	awaitHits(c.Admin, 1)
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	answer := c.send(0, "stopped", "")
	c.Admin.Wait()
	c.Admin.Refused("no other coordinator takes it", "continue", "--keep")
	if got := c.Admin.Print("word"); got != `"stopped"` {
		t.Errorf("the stop has %s", got)
	}
	c.Admin.Do("continue")
	<-answer

	c.awaitStatus("no job is left", func(s api.Status) bool { return len(s.Jobs) == 0 })
	rig.Check(t, c.leader().LoseDisk())
	c.leader()
	rig.Until(t, "the lost snapshot leaves its breakpoint", func() bool { return awaitHits(c.Admin, 2)[0].LetGo })
}
