package sharing

import (
	"os"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func TestNoSnapshotWithOneCopyIsConfirmed(t *testing.T) {
	c := startThree(t)
	c.blockSecondCopies()
	c.Admin.Do("break", "counter", "main.serve", "--snapshot", "--pause")
	<-c.send(0, "lost", "")
	awaitHits(c.Admin, 1)
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	answer := c.send(0, "stopped", "")
	c.Admin.Wait()
	c.Admin.Refused("no second machine takes it", "continue", "--keep")
	if got := c.Admin.Print("word"); got != `"stopped"` {
		t.Errorf("the stop has %s", got)
	}
	c.Admin.Do("continue")
	<-answer

	c.awaitStatus("no job is left", func(s api.Status) bool { return len(s.Jobs) == 0 })
	c.loseSegments(c.Hosts[0])
	rig.Until(t, "the lost snapshot leaves its breakpoint", func() bool { return awaitHits(c.Admin, 2)[0].LetGo })
}

func TestALeaderThatCannotTakeASnapshotsBinaryHandsOver(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 0)
	first, cramped, behind := c.leader(), c.followers()[0], c.followers()[1]
	rig.Check(t, os.WriteFile(home.Home(cramped.Home).Builds(), nil, 0o600))
	_, address := c.launch(rig.Must(c.AddHost(t.Context())), "counter", counterProgram())
	c.awaitProcesses(1)
	c.Admin.Do("break", "counter", "main.serve", "--snapshot")
	<-sendTo(address+"/", "word", "")
	id := awaitHits(c.Admin, 1)[0].ID
	rig.Until(t, "it is stored", func() bool { return !awaitHits(c.Admin, 1)[0].Storing })
	behind.Crash()
	c.Admin.Do("break", "counter", "main.serve", "--capture") // which only the cramped follower's log has, so that one wins
	rig.Check(t, first.LoseDisk())
	c.stripHosts()
	rig.Check(t, behind.Restart())
	rig.Check(t, first.Restart())
	c.leader()
	rig.Until(t, "the snapshot can be read", func() bool {
		got, _ := c.Run(t.Context(), "print", "word", "--hit", id) // it fails until the lead has moved
		return strings.Contains(got, `"word"`)
	})
}
