//go:build linux

package finding

import (
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func (f *fleet) sendEach(names ...string) {
	for _, name := range names {
		f.send("/here/" + name)
	}
}

func TestChangedBreakpointKeepsItsNumber(t *testing.T) {
	f := start(t)
	id := set(f.Admin, "main.leaf", "--log", "{name}", "--if", `name[0] == 'a'`, "--times", "4")
	f.sendEach("a1", "b1")
	if b := rig.Ask[api.Breakpoint](f.Admin, "disable", id); !b.Disabled || b.Armed != 0 || b.Pending || b.Hits != 1 {
		t.Errorf("disabled, it is %+v", b)
	}
	f.Admin.Do("condition", id, `name[0] == 'b'`)
	f.sendEach("a2", "b2")
	if b := rig.Ask[api.Breakpoint](f.Admin, "enable", id); b.Disabled || b.Armed != 1 || strconv.Itoa(b.ID) != id {
		t.Errorf("enabled, it is %+v", b)
	}
	f.Admin.Refused("nosuch", "condition", id, "nosuch > 1")
	f.Admin.Refused("either a condition or --clear", "condition", id, " ")
	f.Admin.Refused("no breakpoint 99", "disable", "99")
	f.Invite("bob", api.RoleDebug).Refused("belongs to", "disable", id)
	f.sendEach("a3", "b3")
	f.Admin.Do("condition", id, "--clear")
	f.sendEach("c4", "c5", "c6")
	rig.Until(t, "its fourth hit has cleared it", func() bool { return len(rig.Ask[api.BreakpointList](f.Admin, "breakpoints").Breakpoints) == 0 })
	f.expect("a1 b3 c4 c5", "--breakpoint", id)

	id = set(f.Admin, "main.leaf")
	f.Admin.Do("disable", id)
	f.sendEach("d")
	f.Admin.Do("enable", id)
	hit, finish := f.stop("/here/e")
	if name := f.Admin.Print("name"); name != `"e"` || strconv.Itoa(hit.Breakpoint) != id {
		t.Errorf("breakpoint %d stopped the fleet for %s", hit.Breakpoint, name)
	}
	finish()
}

// A process lets every pass through for the first condition, and tests all of the second.
func TestNoPassFallsBetweenTwoConditions(t *testing.T) {
	f := start(t)
	conditions := []string{`name+"x" == "y"`, `name == "y"`}
	id := set(f.Admin, "main.leaf", "--log", "{name}", "--if", conditions[0])
	for i := range 20 {
		var sending sync.WaitGroup
		sending.Go(func() { f.sendEach("a", "a", "a", "a", "a", "a", "a", "a") })
		f.Admin.Do("condition", id, conditions[(i+1)%2])
		sending.Wait()
	}
	f.Admin.Do("condition", id, conditions[1])
	f.sendEach("y")
	f.Admin.Do("disable", id)
	f.expect("y")
}

func TestChangesOutliveTheCoordinatorsDisk(t *testing.T) {
	f := startWith(t, 3)
	off, narrowed := set(f.Admin, "main.leaf", "--log", "off"), set(f.Admin, "main.leaf", "--log", "{name}")
	file := filepath.Join(f.Coordinator.Home, "coordinator.db")
	f.Coordinator.Crash()
	old := rig.Must(os.ReadFile(file))
	rig.Check(t, f.Coordinator.Restart())
	await := func() []api.Breakpoint {
		rig.Must(f.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 1 }))
		return rig.Ask[api.BreakpointList](f.Admin, "breakpoints").Breakpoints
	}
	await()
	f.Admin.Do("disable", off)
	f.Admin.Do("condition", narrowed, `name == "b"`)
	for _, disk := range [][]byte{old, nil} {
		rig.Check(t, f.AwaitCoordinators(t.Context()))
		f.Coordinator.Crash()
		rig.Check(t, os.Remove(file))
		if disk != nil {
			rig.Check(t, os.WriteFile(file, disk, 0o600))
		}
		rig.Check(t, f.Coordinator.Restart())
		if all := await(); len(all) != 2 || !all[0].Disabled || all[1].Condition != `name == "b"` {
			t.Fatalf("with a disk of %d bytes, the breakpoints are %+v", len(disk), all)
		}
		f.sendEach("a", "b")
	}
	rig.Until(t, "a reader has joined, and read the passes", func() bool { return len(rig.Ask[api.HitList](f.Admin, "hits").Hits) >= 2 })
	f.Admin.Do("clear", "--all")
	f.expect("b b")
}
