//go:build linux

package finding

import (
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

// The agent is stopped, which stands for the moment between a pass and its first disk.
func TestAHostThatLosesPowerTakesOnlyHitsThatNobodyHasSeen(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--log", "{name}")
	f.send("/here/seen")
	rig.Until(t, "the first hit is listed", func() bool { _, names := f.hits(); return names == "seen" })
	host := f.Hosts[0]
	rig.Halt(t, rig.Must(host.AgentPID(t.Context())))
	f.send("/here/unseen")
	rig.Check(t, host.LoseMemory())
	rig.Check(t, host.Restart())
	rig.Must(f.Until(t.Context(), func(s api.Status) bool { return len(s.Hosts) == 1 && !s.Hosts[0].Silent && len(s.Processes) == 0 }))
	_, names := f.hits()
	if !slices.Contains(strings.Fields(names), "seen") {
		t.Errorf("the hits are %q, and lack the one that had been listed", names)
	}
	knownbug.Expect(t, "power-loss-takes-last-hits", unlessZero(2-len(strings.Fields(names)), "hit is lost"))
	if notes := rig.Ask[api.HitList](f.Admin, "hits").Notes; len(notes) != 1 || !strings.Contains(notes[0], "host "+host.Name+" was lost") {
		t.Errorf("the list's notes are %q", notes)
	}
}
