//go:build linux

package finding

import (
	"errors"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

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
