package adopt

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

// refusedAgent runs an agent that must not join, and checks what it says.
func (r site) refusedAgent(client fleettest.Client, wrapper []string, want string) {
	r.T.Helper()
	cmd := client.Command(context.Background(), "agent", "--name", "h1")
	if wrapper != nil {
		cmd.Path, cmd.Args = wrapper[0], slices.Concat(wrapper, cmd.Args)
	}
	log := filepath.Join(r.Dir, "successor.log")
	agent := rig.Must(fleettest.Background(cmd, log))
	defer fleettest.Stop(agent)
	var said string
	rig.Until(r.T, "it joins or refuses", func() bool {
		said = string(rig.Must(os.ReadFile(log)))
		return strings.Contains(said, want) || strings.Contains(said, "joined the fleet")
	})
	if !strings.Contains(said, want) {
		r.T.Fatalf("it joined without the service:\n%s", said)
	}
	r.Admin.Refused("h1", "pause")
}

func TestAgentInAMovedHomeNamesItsServices(t *testing.T) {
	r, address := newSite(t), freeAddress()
	r.start(nil, "--", service(), address)
	pid, old := r.process(isService).PID, rig.Must(r.host.AgentPID(t.Context()))
	fleettest.Stop(r.host.Process)
	moved := fleettest.Client{Binary: r.host.Binary, Home: r.host.Home + ".moved"}
	rig.Check(t, os.Rename(r.host.Home, moved.Home))
	r.refusedAgent(moved, nil, fmt.Sprintf("api1 (pid %d)", pid))
	rig.Check(t, os.Rename(moved.Home, r.host.Home))
	rig.Check(t, r.host.Restart())
	r.awaitAgentAfter(old)
	r.pause(pid)
}

func TestAgentOfAnotherUserDoesNotLoseServices(t *testing.T) {
	asNobody := need(t, "setpriv", fmt.Sprint("--reuid=", nobody), fmt.Sprint("--regid=", nobody), "--clear-groups")
	r, address := newSite(t), freeAddress()
	r.start(nil, "--", service(), address)
	pid, old := r.process(isService).PID, rig.Must(r.host.AgentPID(t.Context()))
	fleettest.Stop(r.host.Process)
	rig.Check(t, os.Chmod(r.Dir, 0o711))
	rig.Check(t, filepath.WalkDir(r.host.Home, func(path string, _ fs.DirEntry, _ error) error { return os.Lchown(path, nobody, nobody) }))
	r.refusedAgent(r.host.Client, asNobody, "last agent ran as user 0")
	rig.Check(t, r.host.Restart())
	r.awaitAgentAfter(old)
	r.pause(pid)
}
