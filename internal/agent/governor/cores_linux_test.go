package governor

import (
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
)

func TestBusyCoreIsFullUnlessTheHostIsLarge(t *testing.T) {
	runtime.LockOSThread() // and so the thread ends with the test
	var allowed, one unix.CPUSet
	must.Succeed(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	must.Succeed(t, unix.SchedSetaffinity(0, &one))
	var shared, alone CoreWatch
	if shared.Full(proc.Cores) || alone.Full(1) {
		t.Error("it is full before anything was measured")
	}
	for began := cpuOf(os.Getpid()); cpuOf(os.Getpid())-began < 200*time.Millisecond; {
	}
	if shared, alone := shared.Full(proc.Cores), alone.Full(1); !shared || alone != (proc.Cores < roomyCores) {
		t.Errorf("with an agent for each of %d cores it is full: %v; with one agent: %v", proc.Cores, shared, alone)
	}
}
