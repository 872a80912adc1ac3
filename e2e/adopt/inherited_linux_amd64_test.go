package adopt

import (
	"strconv"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
)

// timedDaemon arms a timerfd of 8 s, leaves it to a child, and prints after how many seconds it rang.
const timedDaemon = `
import ctypes, os, time
libc, began, parent = ctypes.CDLL(None), time.monotonic(), os.getpid()
timer = libc.timerfd_create(1, 0)
libc.timerfd_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 8, 0), None)
if os.fork(): os._exit(0)
while os.getppid() == parent: time.sleep(0.01)
print("armed", os.getpid(), flush=True)
os.read(timer, 8)
print("rang", time.monotonic() - began, flush=True)
`

func TestAnInheritedTimerfdStandsStillInAPause(t *testing.T) {
	r := newSite(t)
	r.start(nil, "--", "python3", "-c", timedDaemon)
	r.printedPid("armed")
	began := time.Now()
	r.Admin.Do("pause")
	ranFor := time.Since(began)
	time.Sleep(8 * time.Second)
	r.Admin.Do("continue")
	// Outside the pause it counts real time, and the clock of a crowded host runs at half its rate.
	if rang := rig.Must(strconv.ParseFloat(r.output("rang"), 64)); rang < (8-ranFor.Seconds())/3 {
		t.Errorf("it rang after %.1f s", rang)
	}
}
