package timerfd

import (
	"encoding/binary"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

func TestAPostponedTimerKeepsItsTimeAndItsTicks(t *testing.T) {
	fd := must.Get(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK))
	defer func() { _ = unix.Close(fd) }()
	hour := unix.NsecToTimespec(int64(time.Hour))
	timer{fd, unix.ItimerSpec{Value: hour, Interval: hour}, 3}.set(0)
	left := func() time.Duration {
		var now unix.ItimerSpec
		must.Succeed(t, unix.TimerfdGettime(fd, &now))
		return time.Duration(now.Value.Nano())
	}
	resume := Postpone([]int{os.Getpid(), os.Getpid()})
	must.Happen(t, "it is put off", func() bool { return left() > time.Hour })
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
