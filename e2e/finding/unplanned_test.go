//go:build linux

package finding

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

// startWithoutPlans returns a fleet with a logpoint at the start of every program, and no way to plan it for a new build.
// The coordinator is down, and until mend is called, the agent cannot run its own binary as a reader.
func startWithoutPlans(t *testing.T) (f rig.Fleet, mend func()) {
	dir := t.TempDir()
	link, binary := filepath.Join(dir, "lull"), filepath.Join(dir, "copy")
	rig.Check(t, exec.Command("cp", rig.Lull(), binary).Run())
	rig.Check(t, os.Symlink(binary, link))
	f = rig.Start(t, fleettest.Config{Hosts: 1, Lull: link})
	rig.Must(f.Hosts[0].Launch("idle", "idle", "sh", "-c", "echo the first service runs; exec sleep 1000")) // or the host would start none alone
	awaitLog(f, "the first service runs")
	f.Admin.Do("break", "*", "main.main", "--log", "began")

	f.Coordinator.Crash()
	rig.Check(t, os.Remove(link))
	rig.Check(t, os.Symlink(rig.Lull(), link))
	rig.Check(t, os.Chmod(binary, 0o600))
	return f, func() { rig.Check(t, os.Chmod(binary, 0o700)) }
}

func awaitLog(f rig.Fleet, words string) {
	rig.Until(f.T, "a log says: "+words, func() bool { return strings.Contains(f.Logs(), words) })
}

func TestANewMemberWaitsForAPlanThatHasFailed(t *testing.T) {
	t.Parallel()
	program := rig.Program("go", "e2e/cost/testdata/nothing")
	f, mend := startWithoutPlans(t)
	job := rig.Must(f.Hosts[0].Launch("job", "job", program))
	awaitLog(f, "a new member waits for its breakpoints")
	mend()
	job.Wait()
	rig.Check(t, f.Coordinator.Restart())
	rig.Until(t, "its pass is listed", func() bool {
		list, _ := fleettest.Ask[api.HitList](t.Context(), f.Client, "hits") // the coordinator may not listen yet
		return len(list.Hits) == 1
	})
}

// A command does not wait for a plan that has failed, since its parent may be timing it.
func TestABreakpointSaysThatAMemberHasStartedUnarmed(t *testing.T) {
	t.Parallel()
	program := rig.Program("go", "e2e/cost/testdata/nothing")
	f, _ := startWithoutPlans(t)
	rig.Must(f.Hosts[0].Launch("job", "job", "sh", "-c", `"$0"; true`, program)).Wait()
	rig.Check(t, f.Coordinator.Restart())
	rig.Until(t, "the breakpoint tells of it", func() bool {
		said, _ := f.Command(t.Context(), "breakpoints").CombinedOutput() // the coordinator may not listen yet
		return strings.Contains(string(said), "1 member started unarmed")
	})
}

func TestACommandIsArmedThoughItsPlanHasFailed(t *testing.T) {
	t.Parallel()
	program := rig.Program("go", "e2e/cost/testdata/nothing")
	f, mend := startWithoutPlans(t)
	job := rig.Must(f.Hosts[0].Launch("job", "job", "sh", "-c", `"$0"; true`, program))
	rig.Until(t, "it starts unarmed, or waits", func() bool {
		logs := f.Logs()
		return strings.Contains(logs, "a new member starts unarmed") || strings.Contains(logs, "a new member waits for its breakpoints")
	})
	mend()
	job.Wait()
	rig.Check(t, f.Coordinator.Restart())
	var showed error
	rig.Until(t, "its pass is listed, or said to be missing", func() bool {
		said, _ := f.Command(t.Context(), "breakpoints").CombinedOutput() // the coordinator may not listen yet
		list, _ := fleettest.Ask[api.HitList](t.Context(), f.Client, "hits")
		if len(list.Hits) == 0 && strings.Contains(string(said), "1 member started unarmed") {
			showed = errors.New("the command passed its breakpoint with no hit")
		}
		return showed != nil || len(list.Hits) == 1
	})
	knownbug.Expect(t, "failed-plan-starts-member-unarmed", showed)
}
