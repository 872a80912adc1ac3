package freeze

import (
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
)

func TestAStoppedAgentIsContinuedOnlyIfItsPauseHasLapsed(t *testing.T) {
	agent := exec.Command("sleep", "1000")
	must.Succeed(t, agent.Start())
	defer func() { _, _ = agent.Process.Kill(), agent.Wait() }()
	must.Succeed(t, agent.Process.Signal(unix.SIGSTOP))
	must.Happen(t, "it stops", func() bool { return must.Get(proc.ReadStat(agent.Process.Pid)).State == 'T' })
	page := must.Get(clock.OpenPage(filepath.Join(t.TempDir(), "clock")))
	defer page.Close()
	page.Set(0)

	synctest.Test(t, func(t *testing.T) {
		h := &holder{freezer: &Freezer{}, page: page.Path()}
		s := &service{holder: h, lapse: h.watchForLapse(t.Context(), agent.Process.Pid)}
		defer s.lapse.Stop()
		staysStopped := func(holdLeft time.Duration) bool {
			must.Succeed(t, page.Update(func(real, fleet int64) clock.Curve {
				return clock.Curve{HoldUntil: real + int64(holdLeft), Segments: []clock.Segment{{Real: real, Fleet: fleet, Rate: 1}}}
			}))
			time.Sleep(2 * lapseLimit)
			synctest.Wait()
			return must.Get(proc.ReadStat(agent.Process.Pid)).State == 'T'
		}
		must.Succeed(t, s.KeepPause(Request{}, nil))
		if !staysStopped(time.Hour) {
			t.Fatal("it was continued while the hold lasted")
		}
		must.Succeed(t, s.EndPause(Request{}, nil))
		if !staysStopped(-lapseLimit) {
			t.Fatal("it was continued after the pause had ended")
		}
		must.Succeed(t, s.KeepPause(Request{}, nil))
		if staysStopped(-lapseLimit) {
			t.Error("it stays stopped, and so its services stay frozen")
		}
	})
}
