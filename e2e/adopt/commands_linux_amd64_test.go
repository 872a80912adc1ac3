package adopt

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/processes"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
)

// timeCommand has a service run a program, and returns how long that took by the service's own clock.
func timeCommand(t *testing.T, address, program string) time.Duration {
	t.Helper()
	reply := get(address, "/time?"+program)
	took, err := time.ParseDuration(reply)
	if err != nil {
		t.Fatalf("the command failed: %s", reply)
	}
	return took
}

// The quickest of some commands is judged, since a crowded machine may delay any one. Each used to wait out the whole patience.
func TestCommandsDoNotWaitForAStalledCoordinator(t *testing.T) {
	r, tool := newSite(t), rig.Program(rig.Lull(), "e2e/adopt/testdata/timer")
	address := freeAddress()
	r.start(nil, "--", tool, address)
	rig.Until(t, "the service answers", func() bool { return strings.HasSuffix(get(address, "/time?"+tool), "s") })
	rig.Halt(t, r.Coordinator.Pid)
	defer func() { rig.Check(t, unix.Kill(r.Coordinator.Pid, unix.SIGCONT)) }()
	if took := min(timeCommand(t, address, tool), timeCommand(t, address, tool), timeCommand(t, address, tool)); took >= processes.ReportPatience {
		t.Errorf("each command took %v or more", took)
	}
}

func TestACommandsWaitToBeArmedIsErased(t *testing.T) {
	r, timer := newSite(t), rig.Program("go", "e2e/adopt/testdata/timer")
	tool := rig.Program("go", "e2e/adopt/testdata/timer", "-gcflags=-l") // a build that no reader has seen
	address := freeAddress()
	r.start(nil, "--", timer, address)
	rig.Until(t, "the service answers", func() bool { return strings.HasSuffix(get(address, "/time?"+timer), "s") })
	rig.Ask[api.Breakpoint](r.Admin, "break", "api", "main.leave", "--log", "leaving")

	// The readers stand still for as long as the test likes, which stands for a large program.
	const delay = 2 * time.Second
	readers := childrenOf(r.Coordinator.Pid)
	if len(readers) == 0 {
		t.Fatal("there is no reader")
	}
	for _, pid := range readers {
		rig.Halt(t, pid)
		time.AfterFunc(delay, func() { _ = unix.Kill(pid, unix.SIGCONT) })
	}
	began := time.Now()
	took := timeCommand(t, address, tool)
	if real := time.Since(began); real-took < delay/2 {
		t.Errorf("the service saw %v of the %v that the command took", took, real)
	}
	t.Log("the service saw", took)
	rig.Until(t, "the command's hit is there", func() bool { return strings.Contains(r.Admin.Do("hits"), "leaving") })
}

func childrenOf(parent int) (children []int) {
	pids, _ := proc.All()
	for _, pid := range pids {
		if stat, err := proc.ReadStat(pid); err == nil && stat.Parent == parent {
			children = append(children, pid)
		}
	}
	return children
}

func TestExecsAreFollowedByAnAgentThatRestartsInGoodOrder(t *testing.T) {
	r := newSite(t)
	first, child := freeAddress(), freeAddress()
	r.start(nil, "--", service(), first)
	r.lag(first)
	parent := r.process(isService).PID
	r.pause()
	rig.Check(t, r.host.Signal(unix.SIGTERM))
	r.host.Wait()
	answered := make(chan struct{})
	go func() { get(first, "/child?"+child); close(answered) }()
	rig.Until(t, "the child is there", func() bool { return len(childrenOf(parent)) > 0 })
	rig.Check(t, r.host.Restart())
	<-answered
	r.wantFleetTime(child)
}
