package snapshots

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/hostapi"
)

// forks counts the children of the services, living or not.
func (a atlas) forks() (count int) {
	for _, p := range a.processes {
		for _, tid := range rig.Must(proc.Threads(p.Pid)) {
			children, _ := proc.Read(p.Pid, fmt.Sprintf("task/%d/children", tid)) // the thread may have ended
			count += len(strings.Fields(string(children)))
		}
	}
	return count
}

func frontFrame(u rig.User, hit string) string {
	return fmt.Sprint(slices.IndexFunc(rig.Ask[api.Stack](u, "stack", "--hit", hit).Frames, func(f api.Frame) bool { return f.Function == "main.front" }))
}

func TestASnapshotNeedsNoPauseAndNoOtherHost(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{Proxies: true, Hosts: 3}, 0)
	u := a.Admin
	a.Network.Cut("h3")
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return s.Hosts[2].Silent }))
	hit := awaitStored(u, a.take(u, 7, "router", route, "--snapshot"))
	equal(t, "the hit", fmt.Sprint(hit.Kind, hit.Kept, hit.Note), "snapshottrue")
	equal(t, "a caller's value", u.Print("from", "--hit", hit.ID, "--frame", frontFrame(u, hit.ID)), `"c7"`)
	equal(t, "the count of a side call that has ended since", u.Print("main.served.v", "--hit", hit.ID, "--process", "ledger"), "1")
	equal(t, "whether it says that the fleet was paused", rig.Ask[api.SnapshotList](u, "snapshots").Snapshots[0].Paused, false)
	equal(t, "whether the audit log has a pause", strings.Contains(u.Do("audit"), " pause "), false)
	rig.Until(t, "the forks have been collected", func() bool { return a.forks() == 0 })
	equal(t, "the processes", len(rig.Must(a.Status(t.Context())).Processes), 3)
}

// A stop on the same line keeps the thread there, so both are of one point.
func TestAForkAnswersAsAStopDoes(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot")
	u.Do("break", "router", route, "--times", "1")
	answer := a.ask(7)
	stop, c := u.Wait().ID, u.API()
	hit := awaitStored(u, awaitHits(u, b.ID)[0])
	questions := expressions(t.Context(), c, 1000, "main.cities", "main.ring", "main.errLost", "main.served")
	live := askAll(c, stop, questions)
	u.Finish()
	has(t, answer(), "24c7")
	equal(t, "whether it was copied as a stop is", rig.Ask[api.SnapshotList](u, "snapshots").Snapshots[0].Paused, false)
	compare(t, "from forks", askAll(c, hit.ID, questions), live)
}

func TestAProcessThatCannotBeForkedIsCopiedInAPauseOrInPart(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot")
	a.replaceUnforkable(0, "front", 110)
	has(t, a.ask(7)(), "24c7")
	hit := awaitHits(u, b.ID)[0]
	has(t, hit.Note, "front: only the", "mapped files open", "--pause")
	equal(t, "its request's value", u.Print("r.URL.RawQuery", "--hit", hit.ID, "--frame", frontFrame(u, hit.ID)), `"from=c7"`)
	far, err := u.Run(t.Context(), "print", "main.ballast[50][70000]", "--hit", hit.ID, "--process", "front")
	has(t, fmt.Sprint(far, err), "not captured")
	equal(t, "whether it leaves its breakpoint", hit.LetGo, true)
	awaitArmed(u, b.ID)
	has(t, a.ask(6)(), "21c6")
	retaken := awaitStored(u, awaitHit(u, b.ID, 1))

	b = rig.Ask[api.Breakpoint](u, "break", "front", fmt.Sprint("main.go:", lineOf("// ASK")), "--snapshot")
	has(t, b.Warning, "its snapshots pause the fleet", "front")
	has(t, a.ask(8)(), "27c8")
	for _, hit := range []api.Hit{retaken, awaitHits(u, b.ID)[0], a.take(u, 9, "router", route, "--snapshot", "--pause")} {
		equal(t, "a far value", awaitStored(u, hit).Note+u.Print("main.ballast[50][70000]", "--hit", hit.ID, "--process", "front"), "51")
	}
	has(t, u.Do("snapshots"), " ran ", " paused ", " paused ", " paused ")
}

func awaitArmed(u rig.User, breakpoint int) {
	rig.Until(u.T, "the breakpoint is armed", func() bool {
		return slices.ContainsFunc(rig.Ask[api.BreakpointList](u, "breakpoints").Breakpoints, func(b api.Breakpoint) bool {
			return b.ID == breakpoint && b.Armed == 1 && b.Warning == ""
		})
	})
}

func TestALargeCallerIsWholeAtOnce(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	fleettest.Stop(a.processes[0])
	a.launch(0, "front", 200, 0)
	for city := range 2 {
		hit := awaitStored(u, a.take(u, city, "router", route, "--snapshot"))
		equal(t, "a far value", hit.Note+u.Print("main.ballast[50][70000]", "--hit", hit.ID, "--process", "front"), "51")
	}
	equal(t, "whether a snapshot paused the fleet", strings.Contains(u.Do("snapshots"), " paused "), false)
}

func TestAStrangerThatCannotBeForkedPausesNoSnapshot(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	rig.Check(t, os.WriteFile(filepath.Join(a.Dir, "stranger.unforkable"), nil, 0o600))
	a.launch(0, "stranger", 0, 0)
	for city := range 2 {
		equal(t, "the note", awaitStored(u, a.take(u, city, "router", route, "--snapshot")).Note, "")
	}
	equal(t, "whether a snapshot paused the fleet", strings.Contains(u.Do("snapshots"), " paused "), false)
}

func TestAFarCallerIsWhole(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{Proxies: true, CoordinatorArgs: []string{"--snapshot-wait", hostapi.DefaultSnapshotWait.String()}}, 0)
	u := a.Admin
	a.Network.Set("h1", fleettest.Conditions{Delay: 25 * time.Millisecond})
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot")
	has(t, b.Warning, "its snapshots pause the fleet", "ms away")
	has(t, a.ask(7)(), "24c7")
	hit := awaitHits(u, b.ID)[0]
	equal(t, "a caller's value", hit.Note+u.Print("from", "--hit", hit.ID, "--frame", frontFrame(u, hit.ID)), `"c7"`)
}

func TestACallerThatIsLostWhileStoringLeavesTheBreakpoint(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot")
	killReader := a.haltReader()
	has(t, a.ask(7)(), "24c7")
	hit := awaitHits(u, b.ID)[0]
	rig.Check(t, syscall.Kill(rig.Must(a.Hosts[0].AgentPID(t.Context())), syscall.SIGKILL))
	killReader()
	hit = awaitStored(u, hit)
	equal(t, "whether it is kept, and leaves its breakpoint", hit.Kept && hit.LetGo, true)
	has(t, hit.Note, "front: ", "the breakpoint stays")
	awaitArmed(u, b.ID)
}

// The buffer has room for one copy, so the router's second stays a fork.
func TestANewLeaderEndsTheLastOnesForks(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{AgentArgs: []string{"--snapshot-memory", "80MB"}}, 48)
	u := a.Admin
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot", "--times", "2")
	killReader := a.haltReader()
	a.ask(1)()
	a.ask(2)()
	awaitHit(u, b.ID, 1)
	a.Coordinator.Crash()
	killReader()
	equal(t, "whether a fork is left", a.forks() > 0, true)
	rig.Check(t, a.Coordinator.Restart())
	rig.Until(t, "the forks have been collected", func() bool { return a.forks() == 0 })
}

// The wait is in fleet time. A silent third host keeps the brake off, so that is real time too.
func TestARequestWaitsForNoSlowHost(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{Proxies: true, Hosts: 3, CoordinatorArgs: []string{"--snapshot-wait", "1s"}}, 0)
	u := a.Admin
	a.Network.Cut("h3")
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return s.Hosts[2].Silent }))
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot")
	delay := 2500 * time.Millisecond
	if *isQuiet {
		delay = 1200 * time.Millisecond
	}
	a.Network.Set("h1", fleettest.Conditions{Delay: delay}) // the caller's
	has(t, a.ask(8)(), "27c8")
	a.Network.Set("h1", fleettest.Conditions{})
	late := awaitHit(u, b.ID, 0)
	has(t, late.Note, "front: not copied, since")
	equal(t, "its city", u.Print("start.Name", "--hit", late.ID), `"c8"`)
	frames := rig.Ask[api.Stack](u, "stack", "--hit", late.ID).Frames
	if gap := frames[len(frames)-1].Gap; gap != api.GapTooLate && gap != api.GapUnreachable {
		t.Errorf("its caller is %q", gap)
	}
	equal(t, "whether it leaves its breakpoint", late.LetGo, true)
	u.Do("clear", fmt.Sprint(b.ID))

	b = rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot")
	agent := rig.Must(a.Hosts[1].AgentPID(t.Context()))
	watchdog := rig.Must(proc.ReadStat(agent)).Parent // which would replace the agent
	rig.Halt(t, watchdog)
	rig.Halt(t, agent)
	has(t, a.ask(7)(), "24c7")
	rig.Check(t, syscall.Kill(agent, syscall.SIGCONT))
	rig.Check(t, syscall.Kill(watchdog, syscall.SIGCONT))
	missed := awaitHit(u, b.ID, 0)
	equal(t, "the hit", fmt.Sprint(missed.Kind, missed.Kept, missed.LetGo), "capturefalse true")
	has(t, missed.Note, "it has no snapshot, because")
	rig.Until(t, "a later pass has taken its place", func() bool {
		a.ask(9)()
		return slices.ContainsFunc(awaitHits(u, b.ID), func(hit api.Hit) bool { return hit.Kept })
	})
}

func TestALostSnapshotDoesNotUseUpItsBreakpoint(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	killAgent := func() { rig.Check(t, syscall.Kill(rig.Must(a.Hosts[1].AgentPID(t.Context())), syscall.SIGKILL)) }
	checkTakenAgain := func(b api.Breakpoint) {
		t.Helper()
		rig.Must(a.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 3 && len(s.Readers) > 0 }))
		rig.Until(t, "the hit has given its place back, and the breakpoint is armed", func() bool {
			list := rig.Ask[api.BreakpointList](u, "breakpoints").Breakpoints
			return awaitHits(u, b.ID)[0].LetGo && len(list) == 1 && list[0].Armed == 1 && list[0].Warning == ""
		})
		has(t, a.ask(8)(), "27c8")
		equal(t, "the city of the next", u.Print("start.Name", "--hit", awaitStored(u, awaitHit(u, b.ID, 1)).ID), `"c8"`)
		rig.Until(t, "the breakpoint has ended", func() bool { return len(rig.Ask[api.BreakpointList](u, "breakpoints").Breakpoints) == 0 })
	}
	for _, fault := range []func(){killAgent, func() { a.Coordinator.Crash(); rig.Check(t, a.Coordinator.Restart()) }} {
		b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot")
		killReader := a.haltReader()
		has(t, a.ask(7)(), "24c7")
		equal(t, "whether it is storing", awaitHits(u, b.ID)[0].Storing, true)
		equal(t, "the breakpoints meanwhile", len(rig.Ask[api.BreakpointList](u, "breakpoints").Breakpoints), 0)
		fault()
		killReader()
		checkTakenAgain(b)
	}

	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--record", "2")
	killReader := a.haltReader() // which plans its first step
	answer := a.ask(7)
	rig.Until(t, "its pause has begun", func() bool { return strings.Contains(u.Do("audit"), " pause ") })
	killAgent()
	killReader()
	has(t, answer(), "24c7")
	checkTakenAgain(b)
}

// Other tests give a request far longer, so that a busy machine does not decide what they see.
func TestWithTheDefaultWaitASnapshotIsWholeOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{CoordinatorArgs: []string{"--snapshot-wait", hostapi.DefaultSnapshotWait.String()}}, 0)
	u := a.Admin
	for city, whole := 0, 0; whole < 3; city++ {
		if city == 100 {
			t.Fatalf("%d snapshots were whole, with no pause", whole)
		}
		switch hit := awaitStored(u, a.take(u, city, "router", route, "--snapshot")); {
		case !hit.Kept:
			equal(t, "whether it says why", hit.Note != "", true)
			equal(t, "whether it leaves its breakpoint", hit.LetGo && len(rig.Ask[api.BreakpointList](u, "breakpoints").Breakpoints) == 1, true)
			u.Do("clear", fmt.Sprint(hit.Breakpoint))
		case hit.Note != "":
			has(t, hit.Note, "front: not copied, since", "the breakpoint stays")
			u.Do("clear", fmt.Sprint(hit.Breakpoint))
		default:
			equal(t, "a caller's value", u.Print("from", "--hit", hit.ID, "--frame", frontFrame(u, hit.ID)), fmt.Sprintf(`"c%d"`, city))
			if list := rig.Ask[api.SnapshotList](u, "snapshots").Snapshots; !list[len(list)-1].Paused {
				whole++
			}
		}
	}
}
