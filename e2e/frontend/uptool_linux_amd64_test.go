package frontend

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
)

func TestAServiceWhoseCommandIsLullRestarts(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.up(fmt.Sprintf("services: [{group: tool, command: [%q, dap, --listen, '127.0.0.1:0']}]", rig.Lull()))
	rig.Until(t, "the fleet is up", func() bool { return strings.Contains(u.read("up.log"), "the fleet is up") })
	inOrder(t, u.Do("restart", "tool"), "tool")
}

func TestAServiceWhoseCommandIsACopyOfLullRestarts(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	other := filepath.Join(u.dir, "other-lull")
	rig.Check(t, exec.CommandContext(t.Context(), "cp", rig.Lull(), other).Run()) // a file that this process wrote could be busy in another test's fork
	u.up(fmt.Sprintf("services: [{group: tool, command: [%q, dap, --listen, '127.0.0.1:0']}]", other))
	rig.Until(t, "the fleet is up", func() bool { return strings.Contains(u.read("up.log"), "the fleet is up") })
	inOrder(t, u.Do("restart", "tool"), "tool")
}
