package sharing

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// The worker starts while its host's dead session still looks alive, and the peer is slow to answer.
func TestSupervisedStartJustAfterACutWaitsForItsPeer(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	near, far := c.Hosts[0], c.Hosts[1]
	start, address := filepath.Join(c.Dir, "start"), filepath.Join(c.Dir, "worker.address")
	c.launch(near, "near", counterProgram())
	rig.Must(far.Launch("counter", "supervisor", "sh", "-c", `until [ -e "$1" ]; do sleep 0.1; done; "$0" "$2"; true`, counterProgram(), start, address))
	c.awaitStatus("the supervisor is a member", func(s api.Status) bool { return len(s.Processes) >= 2 })
	agent := rig.Must(near.AgentPID(t.Context()))
	c.Network.Isolate(far.Name, fleettest.CoordinatorName)
	c.Admin.Do("break", "counter", "main.main", "--capture")

	rig.Halt(t, agent)
	rig.Check(t, os.WriteFile(start, nil, 0o600))
	time.Sleep(800 * time.Millisecond) // as a poll of a peer that is 200 ms away takes
	rig.Check(t, unix.Kill(agent, unix.SIGCONT))
	rig.Until(t, "the worker listens", func() bool { return fileHas(address, ":") })
	c.Network.Reset()
	rig.Until(t, "its first line is a hit", func() bool { return c.breakpoint().Hits == 1 })
}
