package frontend

import (
	"fmt"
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
