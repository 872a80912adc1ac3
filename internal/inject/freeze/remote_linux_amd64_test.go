package freeze

import (
	"net/rpc"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

// endAfterBeats leaves a call unanswered, and returns SIGKILL if its holder was killed for that.
func endAfterBeats(t *testing.T, count int, stopped bool) syscall.Signal {
	holder := exec.CommandContext(t.Context(), "sleep", "1000")
	must.Succeed(t, holder.Start())
	if stopped {
		must.Succeed(t, holder.Process.Signal(unix.SIGSTOP))
		must.Succeed(t, unix.Waitid(unix.P_PID, holder.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	}
	call, beats := &rpc.Call{Done: make(chan *rpc.Call)}, make(chan time.Time)
	go func() {
		for range count {
			beats <- time.Time{}
		}
		call.Done <- call
	}()
	must.Succeed(t, (&remote{process: holder.Process}).awaitCounting(call, beats))
	_, _ = holder.Process.Signal(unix.SIGTERM), holder.Process.Signal(unix.SIGCONT)
	_ = holder.Wait()
	return holder.ProcessState.Sys().(syscall.WaitStatus).Signal()
}

func TestAStoppedHolderIsKilledSoonerThanASlowOne(t *testing.T) {
	for _, test := range []struct {
		beats   int
		stopped bool
		want    syscall.Signal
	}{
		{stoppedBeats - 1, true, unix.SIGTERM},
		{stoppedBeats, true, unix.SIGKILL},
		{missedBeats - 1, false, unix.SIGTERM},
		{missedBeats, false, unix.SIGKILL},
	} {
		if got := endAfterBeats(t, test.beats, test.stopped); got != test.want {
			t.Errorf("%+v: the holder was %v", test, got)
		}
	}
}
