package adopt

import (
	"errors"
	"testing"

	"lull.example/lull/internal/base/knownbug"
)

func TestATimerfdOutlivesTheProcessThatArmedIt(t *testing.T) {
	argv := python(t, `import ctypes, os, select, signal, time
libc = ctypes.CDLL(None)
timer, (armed, tell) = libc.timerfd_create(time.CLOCK_MONOTONIC, 0), os.pipe()
child = os.fork()
if child == 0:
    libc.timerfd_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 1, 0), None)
    os.write(tell, b'x')
    signal.pause()
os.read(armed, 1)
os.kill(child, signal.SIGKILL)
print('timer:', 'fired' if select.select([timer], [], [], 4)[0] else 'silent')
signal.pause()`)
	r := newSite(t)
	r.start(nil, argv...)
	var err error
	if r.output("timer:") != "fired" {
		err = errors.New("a timer of 1 s has not fired after 4 s")
	}
	knownbug.Expect(t, "timerfd-stops-with-armer", err)
}
