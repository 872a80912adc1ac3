package snapshots

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// outline gives each of a stack's frames with its simple variables, which every kind of copy has.
func outline(u rig.User, hit string) string {
	var lines []string
	for _, frame := range rig.Ask[api.Stack](u, "stack", "--locals", "--hit", hit).Frames {
		line := fmt.Sprintln(frame.Gap, frame.Process, frame.Function, frame.Line)
		for _, v := range frame.Locals {
			if v.Type == "string" || v.Type == "int" {
				line += fmt.Sprintln("   ", v.Name, v.Value)
			}
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "")
}

// The quota refuses every snapshot, though each can be read until then.
func TestALostSnapshotLeavesTheStackThatAStopHas(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{CoordinatorArgs: []string{"--snapshot-disk", "64KB"}}, 0)
	u := a.Admin
	u.Do("break", "router", route, "--times", "1")
	answer := a.ask(7)
	want := outline(u, u.Wait().ID)
	has(t, want, "main.router", "c7", "main.front")
	u.Do("continue")
	answer()
	for _, pauses := range []bool{false, true} {
		hit := awaitStored(u, a.take(u, 7, "router", route, "--snapshot", fmt.Sprint("--pause=", pauses)))
		has(t, hit.Note, "no snapshot was kept")
		equal(t, fmt.Sprint("the stack with --pause=", pauses), outline(u, hit.ID), want)
	}
}

func TestACallerThatIsLostWhileStoringKeepsItsFramesUntilTheSnapshotIsDiscarded(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	whole := awaitStored(u, a.take(u, 7, "router", route, "--snapshot"))
	want := outline(u, whole.ID)
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot")
	killReader := a.haltReader()
	a.ask(7)()
	hit := awaitHits(u, b.ID)[0]
	rig.Check(t, syscall.Kill(rig.Must(a.Hosts[0].AgentPID(t.Context())), syscall.SIGKILL))
	killReader()
	has(t, awaitStored(u, hit).Note, "front: ")
	equal(t, "the stack", outline(u, hit.ID), want)
	for i, frame := range rig.Ask[api.Stack](u, "stack", "--hit", hit.ID).Frames {
		if frame.Function == "main.front" {
			equal(t, "the caller's variable", u.Print("r.Method", "--hit", hit.ID, "--frame", fmt.Sprint(i)), `"GET"`)
		}
	}
	for _, id := range []string{whole.ID, hit.ID} {
		u.Do("discard", "--hit", id)
		u.Refused("is gone", "stack", "--hit", id)
	}
}

func TestALostSnapshotWithNoBreakpointLeavesItsStack(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{CoordinatorArgs: []string{"--snapshot-disk", "64KB"}}, 0)
	u := a.Admin
	var taken api.Taken
	rig.Until(t, "a snapshot is read before the quota refuses it", func() (isTaken bool) {
		var err error
		taken, err = fleettest.Ask[api.Taken](t.Context(), u.Client, "snapshot", "--group", "router")
		return err == nil
	})
	rig.Until(t, "it is lost", func() bool { return strings.Contains(u.Do("hits"), "no snapshot was kept") })
	stack := rig.Ask[api.Stack](u, "stack", "--hit", taken.Hit.ID)
	equal(t, "the frame at which it opens", stack.Frames[stack.Opening].Function, "main.main")
}
