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
	isFull := func(w *CoreWatch, agents int) bool {
		shortage := w.Sense(agents)
		full, exhausted := shortage.Full, shortage.Exhausted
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
	if shared, alone := isFull(&shared, proc.Cores), isFull(&alone, 1); !shared || alone != (proc.Cores < roomyCores) {
		t.Errorf("with an agent for each of %d cores it is full: %v; with one agent: %v", proc.Cores, shared, alone)
	}
}

func TestShortageGoesByIdleCores(t *testing.T) {
	all := Shortage{Full: true, Exhausted: true, Cramped: true}
	for _, c := range []struct {
		use, cores float64
		agents     int
		want       Shortage
	}{
		{0.65, 1, 3, Shortage{Cramped: true}},
		{0.8, 8, 3, Shortage{}},
		{0.85, 8, 3, Shortage{Full: true}},
		{0.9, 8, 3, Shortage{Full: true, Cramped: true}},
		{0.85, 2, 1, Shortage{Full: true, Cramped: true}},
		{0.85, 2, 3, all},
		{0.8, 8, 50, all},
	} {
		var got Shortage
		if got.add(c.use, c.cores, c.agents); got != c.want {
			t.Errorf("%+v gave %+v", c, got)
		}
	}
}
