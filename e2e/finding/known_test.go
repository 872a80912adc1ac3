//go:build linux

package finding

import (
	"errors"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

func TestMineTellsOfAPassThatDroppedItsContext(t *testing.T) {
	f := start(t)
	ada := f.Invite("ada", api.RoleDebug)
	set(ada, "main.leaf", "--mine", "--log", "{name}")
	f.send("/detached/a", "Lull-Tag", "ada")
	f.send("/here/b", "Lull-Tag", "ada")
	var names string
	rig.Until(t, "the later pass is listed", func() bool { _, names = f.hits(); return strings.Contains(names, "b") })
	var err error
	if names == "b" && rig.Ask[api.BreakpointList](ada, "breakpoints").Breakpoints[0].Warning == "" {
		err = errors.New("the pass has no hit, and the breakpoint no warning")
	}
	knownbug.Expect(t, "mine-misses-dropped-context", err)
}

// The agent is stopped, which stands for the moment between a pass and its first disk.
func TestAHostsLastHitOutlivesItsPower(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--log", "{name}")
	host := f.Hosts[0]
	rig.Halt(t, rig.Must(host.AgentPID(t.Context())))
	f.send("/here/a")
	rig.Check(t, host.LoseMemory())
	rig.Check(t, host.Restart())
	rig.Must(f.Until(t.Context(), func(s api.Status) bool { return len(s.Hosts) == 1 && !s.Hosts[0].Silent && len(s.Processes) == 0 }))
	var err error
	if len(rig.Ask[api.HitList](f.Admin, "hits").Hits) == 0 {
		err = errors.New("the pass has no hit")
	}
	knownbug.Expect(t, "power-loss-takes-last-hits", err)
}
