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
	var shared, alone HostMeter
	isFull := func(w *HostMeter, agents int) bool {
		load := w.Sense(0)
		load.Agents = agents
		full, exhausted := load.IsFull(), load.IsExhausted()
		if exhausted && !full || full && !exhausted && agents == proc.Cores {
			t.Errorf("with %d agents it is full: %v, and exhausted: %v", agents, full, exhausted)
		}
		return full
	}
	if isFull(&shared, proc.Cores) || isFull(&alone, 1) {
		t.Error("it is full before anything was measured")
	}
	for began := cpuOf(os.Getpid()); cpuOf(os.Getpid())-began < 200*time.Millisecond; {
	}
	if shared, alone := isFull(&shared, proc.Cores), isFull(&alone, 1); !shared || alone != (allowedCores() < 8) {
		t.Errorf("with an agent for each of %d cores it is full: %v; with one agent: %v", proc.Cores, shared, alone)
	}
}
