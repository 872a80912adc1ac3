package proc

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

func TestWakingPromptlyKeepsThePriority(t *testing.T) {
	runtime.LockOSThread() // and so the thread ends with the test
	must.Succeed(t, unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19))
	WakePromptly()
	attr := must.Get(unix.SchedGetAttr(0, 0))
	if tooOld := attr.Runtime == 0; attr.Nice != 19 || !tooOld && attr.Runtime != uint64(shortSlice) {
		t.Errorf("the thread has %+v", attr)
	}
}
