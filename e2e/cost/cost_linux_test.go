// Package cost measures what lull costs a host, through the command line.
package cost

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestMain(m *testing.M) { rig.Main(m) }

func counter() string { return rig.Program(rig.Lull(), "e2e/sharing/testdata/counter", "--debug-main") }

// startMembers starts one host with idle HTTP servers in the group "counter".
func startMembers(b *testing.B, count int) rig.Fleet {
	fleet := rig.Start(b, fleettest.Config{Hosts: 1})
	program := counter()
	for n := range count {
		rig.Must(fleet.Hosts[0].Launch("counter", fmt.Sprint("counter", n), program, filepath.Join(fleet.Dir, strconv.Itoa(n))))
	}
	rig.Must(fleet.Until(b.Context(), func(status api.Status) bool { return len(status.Processes) == count }))
	return fleet
}

// BenchmarkIdleAgent watches an agent with 100 processes and no breakpoint.
func BenchmarkIdleAgent(b *testing.B) {
	agent := rig.Must(procfs.NewProc(rig.Must(startMembers(b, 100).Hosts[0].AgentPID(b.Context()))))
	time.Sleep(5 * time.Second)
	before := rig.Must(agent.Stat())
	for b.Loop() {
		time.Sleep(10 * time.Second)
	}
	after := rig.Must(agent.Stat())
	b.ReportMetric(100*(after.CPUTime()-before.CPUTime())/b.Elapsed().Seconds(), "core-%")
	b.ReportMetric(float64(after.ResidentMemory())/1e6, "MB")
}

// BenchmarkStart times a Go program that exits at once, under `lull run` and alone.
func BenchmarkStart(b *testing.B) {
	host := startMembers(b, 0).Hosts[0]
	program := rig.Program(rig.Lull(), "e2e/cost/testdata/nothing")
	var added time.Duration
	for b.Loop() {
		added += timeRun(b, host.Command(b.Context(), "run", "--group", "nothing", "--", program)) - timeRun(b, exec.Command(program))
	}
	b.ReportMetric(added.Seconds()*1000/float64(b.N), "added-ms")
}

func timeRun(b *testing.B, cmd *exec.Cmd) time.Duration {
	start := time.Now()
	rig.Check(b, cmd.Run())
	return time.Since(start)
}
