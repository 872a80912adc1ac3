package lend

import (
	"testing"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/snapshot/dump"
)

func TestForksTogetherStayWithinTheirCgroups(t *testing.T) {
	var room forkRoom
	pod := fitness{cgroups: "a", spare: 100 << 20, machineSpare: 1000 << 20, spareTasks: 100}
	other, threaded := pod, pod
	other.cgroups, threaded.cgroups, threaded.spareTasks = "b", "c", 4
	pid := 0
	reserve := func(what string, of fitness, want bool) func() {
		pid++
		free, err := room.reserve(pid, of, proc.Footprint{Written: 180 << 20})
		if (err == nil) != want {
			t.Fatalf("%s: %v", what, err)
		}
		return free
	}
	free := reserve("the first", pod, true)
	reserve("a second beside it", pod, false)
	reserve("one in another cgroup", other, true)
	reserve("one near its limit on processes", threaded, false)
	free()
	reserve("one after the first", pod, true)
}

func TestAHostHasOnlySoManyForks(t *testing.T) {
	t.Parallel()
	var room forkRoom
	ample := fitness{spare: 1 << 40, machineSpare: 1 << 40, spareTasks: 1 << 20}
	for i := range mostForks + 1 {
		_, err := room.reserve(i, ample, proc.Footprint{})
		if (err != nil) != (i == mostForks) {
			t.Fatalf("fork %d: %v", i+1, err)
		}
	}
}

func TestAForkLeavesItsParentRoomToGrow(t *testing.T) {
	for _, test := range []struct {
		size, belowPeak, spare int64 // in MiB
		isForked               bool
	}{{24, 0, 56, false}, {24, 0, 200, true}, {24, 150, 200, false}, {900, 0, 300, false}, {900, 0, 400, true}} {
		of := fitness{spare: test.spare << 20, machineSpare: 1 << 40, spareTasks: 100, guard: dump.Guard{LeastSpare: leastSpare, IsFatal: true}}
		_, err := new(forkRoom).reserve(1, of, proc.Footprint{Written: test.size << 20, BelowPeak: test.belowPeak << 20})
		if (err == nil) != test.isForked {
			t.Errorf("%+v gives %v", test, err)
		}
	}
}
