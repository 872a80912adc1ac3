package sharing

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestSupervisedStartOnACutOffHostAsksItsPeers(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	far, start, address := c.Hosts[1], filepath.Join(c.Dir, "start"), filepath.Join(c.Dir, "worker.address")
	c.launch(c.Hosts[0], "near", counterProgram())
	rig.Must(far.Launch("counter", "supervisor", "sh", "-c", `until [ -e "$1" ]; do sleep 0.1; done; "$0" "$2"; true`, counterProgram(), start, address))
	c.awaitStatus("the supervisor is a member", func(s api.Status) bool { return len(s.Processes) >= 2 })
	c.Network.Set(c.Hosts[0].Name, fleettest.Conditions{Delay: 10 * time.Millisecond})
	c.Network.Isolate(far.Name, fleettest.CoordinatorName)
	rig.Until(t, "its agent knows that it is cut off", func() bool { return fileHas(far.Home+".log", "not joined to the coordinator") })

	c.Admin.Do("break", "counter", "main.main", "--capture")
	rig.Check(t, os.WriteFile(start, nil, 0o600))
	rig.Until(t, "the worker listens", func() bool { return fileHas(address, ":") })
	c.Network.Reset()
	rig.Until(t, "its first line is a hit", func() bool { return c.breakpoint().Hits == 1 })
}
