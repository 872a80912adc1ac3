package lend

import "testing"

func TestForksTogetherStayWithinTheirCgroups(t *testing.T) {
	var room forkRoom
	pod := fitness{cgroups: "a", spare: 100, machineSpare: 1000, spareTasks: 100}
	other, threaded := pod, pod
	other.cgroups, threaded.cgroups, threaded.spareTasks = "b", "c", 4
	reserve := func(what string, of fitness, want bool) func() {
		free, err := room.reserve(of, 60)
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
		_, err := room.reserve(ample, 1)
		if (err != nil) != (i == mostForks) {
			t.Fatalf("fork %d: %v", i+1, err)
		}
	}
}
