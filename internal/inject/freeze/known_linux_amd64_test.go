package freeze

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/tracee"
)

// playLauncher replaces itself with another program when it is told to.
func playLauncher(counter *atomic.Int64) {
	told := make(chan os.Signal, 1)
	signal.Notify(told, unix.SIGUSR1)
	counter.Add(1)
	<-told
	panic(unix.Exec(must.Get(exec.LookPath("sleep")), []string{"sleep", "300"}, nil))
}

func TestAForkIsCollectedThoughItsParentHasRunAnotherProgram(t *testing.T) {
	t.Parallel()
	gate := must.Get(family.Open(filepath.Join(t.TempDir(), "gate")))
	s := startWith(t, func(cmd *exec.Cmd) error {
		return tracee.Start(cmd, func(t *tracee.Tracee) error { return gate.Enrol(t, family.Family{}) })
	}, "launcher")
	fork := must.Get(freezer(t).Glance(GlanceRequest{PID: s.pid, Fork: true})).Fork
	awaitReady(t, fork)
	must.Succeed(t, unix.Kill(s.pid, unix.SIGUSR1))
	must.Happen(t, "the other program runs", func() bool { return string(must.Get(proc.Read(s.pid, "comm"))) == "sleep\n" })
	if fork.Alive() {
		_ = unix.Kill(fork.Pid, unix.SIGKILL) // it may just have ended by itself
	}
	must.Happen(t, "the fork ends", func() bool { return !fork.Alive() })
	var showed error
	if stat, err := proc.ReadStat(fork.Pid); err == nil && stat.ID == fork {
		showed = errors.New("the fork stays as a zombie")
	}
	knownbug.Expect(t, "fork-leaves-traces", showed)
}
