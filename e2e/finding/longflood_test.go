//go:build linux

package finding

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// With the coordinator away, the ring stays long from the first flood to the second.
func TestAQuietLogpointIsStillReadLateInAFlood(t *testing.T) {
	const flood, quiet = 30_000, 205
	f := start(t)
	set(f.Admin, "main.drip", "--capture")
	logpoint := set(f.Admin, "main.leaf", "--log", rig.SlowString("name"))
	agent := rig.Must(f.Hosts[0].AgentPID(t.Context()))
	halted := []int{rig.Must(proc.ReadStat(agent)).Parent, agent}
	f.Coordinator.Crash()
	f.send("/flood/a")
	for range quiet {
		time.Sleep(time.Second / 40) // which keeps it quiet
		f.sendEach("early")
	}
	rig.Until(t, "the agent has seen to those", func() bool {
		disk, _ := os.ReadFile(home.Home(f.Hosts[0].Home).AgentDB())
		return bytes.Contains(disk, fmt.Appendf(nil, `-%d","breakpoint"`, flood+quiet))
	})
	for _, pid := range halted {
		rig.Halt(t, pid)
	}
	f.send("/flood/a")
	f.sendEach("late")
	for _, pid := range slices.Backward(halted) {
		rig.Check(t, syscall.Kill(pid, syscall.SIGCONT))
	}
	rig.Check(t, f.Coordinator.Restart())
	var list api.HitList
	rig.Until(t, "every pass is a hit", func() bool {
		list, _ = fleettest.Ask[api.HitList](t.Context(), f.Client, "hits", "--breakpoint", logpoint)
		return len(list.Hits) == quiet+1
	})
	if !slices.ContainsFunc(list.Hits, func(hit api.Hit) bool { return strings.Contains(hit.Message, "late") }) {
		t.Error("the last pass has no message")
	}
}
