package timerfd

import (
	"encoding/binary"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/freeze"
)

// postponeTimer gives a frozen process a timer of an hour with three ticks unread, and returns once that has been put off.
func postponeTimer(t *testing.T, f *freeze.Freezer) (fd int, left func() time.Duration, resume func()) {
	fd = must.Get(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC))
	owner := exec.Command("sleep", "1000")
	owner.ExtraFiles = []*os.File{os.NewFile(uintptr(fd), "timer")}
	must.Succeed(t, owner.Start())
	t.Cleanup(func() {
		f.Close()
		_, _, _ = owner.Process.Kill(), owner.Wait(), owner.ExtraFiles[0].Close()
	})
	pid, hour := owner.Process.Pid, unix.NsecToTimespec(int64(time.Hour))
	must.Succeed(t, f.Freeze(t.Context(), pid))
	timer{pid, fd, unix.ItimerSpec{Value: hour, Interval: hour}, 3}.set(0)
	left = func() time.Duration {
		var now unix.ItimerSpec
		must.Succeed(t, unix.TimerfdGettime(fd, &now))
		return time.Duration(now.Value.Nano())
	}
	resume = Postpone([]int{pid, pid})
	must.Happen(t, "it is put off", func() bool { return left() > time.Hour })
	return fd, left, resume
}

func TestATimerIsLeftAloneOnceItsProcessHasBeenThawed(t *testing.T) {
	f := freeze.New()
	fd, left, resume := postponeTimer(t, f)
	f.ThawAll()
	time.Sleep(margin) // for a setting that was under way
	must.Succeed(t, unix.TimerfdSettime(fd, 0, new(unix.ItimerSpec), nil))
	if resume(); left() != 0 {
		t.Errorf("a cancelled timer has %v left", left())
	}
}

func TestAPostponedTimerKeepsItsTimeAndItsTicks(t *testing.T) {
	fd, left, resume := postponeTimer(t, freeze.New())
	const pause = 2 * margin
	time.Sleep(pause)
	if resume(); left() > time.Hour || left() <= time.Hour-pause {
		t.Errorf("%v of an hour are left", left())
	}
	ticks := make([]byte, 8)
	if _, err := unix.Read(fd, ticks); binary.NativeEndian.Uint64(ticks) != 3 {
		t.Errorf("it has the ticks %v, %v", ticks, err)
	}
}
