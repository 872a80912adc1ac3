package snapshots

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

// recordUnstored sets a record of the router, and returns once its first moment has been copied. Nothing is stored until killReader is called.
func (a atlas) recordUnstored() (b api.Breakpoint, killReader func()) {
	b = rig.Ask[api.Breakpoint](a.Admin, "break", "router", route, "--record", "2")
	killReader = a.haltReader()
	a.ask(7)
	rig.Must(a.Until(a.T.Context(), func(s api.Status) bool {
		return slices.ContainsFunc(s.Jobs, func(j api.Job) bool { return j.Stage != api.Copying })
	}))
	return b, killReader
}

// A destroyed machine stays in the fleet by default, and only its agent would have listed the hit.
func TestAHitOnASilentHostGivesItsBreakpointBack(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	b, killReader := a.recordUnstored()
	rig.Check(t, a.Hosts[1].LoseMemory())
	killReader()
	lost := awaitHits(u, b.ID)[0]
	equal(t, "whether it says why it has no record, and leaves its breakpoint", !lost.Kept && lost.Note != "" && lost.LetGo, true)
	a.launch(0, "router", 0, 0)
	has(t, a.ask(8)(), "27c8")
	equal(t, "the host of the next hit", awaitHit(u, b.ID, 1).Host, "h1")
	equal(t, "the hosts", len(rig.Must(a.Status(t.Context())).Hosts), 2)
}

func TestARecordThatLosesACallerLeavesTheBreakpoint(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	b, killReader := a.recordUnstored()
	rig.Check(t, syscall.Kill(rig.Must(a.Hosts[0].AgentPID(t.Context())), syscall.SIGKILL))
	killReader()
	hit := awaitHits(u, b.ID)[0]
	has(t, hit.Note, "front: ", "the breakpoint stays")
	equal(t, "whether it is kept, and leaves its breakpoint", hit.Kept && hit.LetGo, true)
	awaitArmed(u, b.ID)
}

// A script sends its request again as soon as it reads of the loss.
func TestABreakpointIsArmedOnceItsSnapshotIsListedAsLost(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u, client := a.Admin, a.Admin.API()
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot")
	killReader := a.haltReader()
	has(t, a.ask(7)(), "24c7")
	hit := awaitHits(u, b.ID)[0]
	equal(t, "the breakpoints meanwhile", len(rig.Ask[api.BreakpointList](u, "breakpoints").Breakpoints), 0)
	rig.Check(t, syscall.Kill(rig.Must(a.Hosts[0].AgentPID(t.Context())), syscall.SIGKILL))
	killReader()
	rig.Until(t, "its storing has ended", func() bool {
		hit = rig.Must(api.GetHits.Call(t.Context(), client, api.HitsRequest{Breakpoint: b.ID})).Hits[0]
		return !hit.Storing
	})
	equal(t, "whether it leaves its breakpoint", hit.LetGo, true)
	has(t, a.ask(8)(), "27c8")
	awaitHit(u, b.ID, 1)
}

func TestAPartialSnapshotWithNoBreakpointAdvisesWhatItsUserCanDo(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	a.replaceUnforkable(1, "router", 110)
	has(t, rig.Ask[api.Taken](u, "snapshot", "--group", "router").Hit.Note, "mapped files open", "; `lull break --snapshot --pause` copies more")
}

func TestASnapshotWhoseLeaderIsLostAtOnceIsStoredOrTakenAgain(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{Coordinators: 3}, 0)
	u, leader := a.Admin, rig.Must(a.Leader(t.Context()))
	listed := a.take(u, 7, "router", route, "--snapshot")
	rig.Check(t, leader.LoseDisk())
	rig.Must(a.Leader(t.Context()))
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 3 && len(s.Readers) > 0 }))
	var hit api.Hit
	rig.Until(t, "it is stored, or leaves its breakpoint", func() bool {
		hit = awaitHits(u, listed.Breakpoint)[0]
		return hit.Kept && !hit.Storing || hit.LetGo
	})
	if hit.LetGo {
		equal(t, "whether it was listed as storing, and now says why it is lost", listed.Storing && hit.Note != "", true)
		awaitArmed(u, hit.Breakpoint)
		has(t, a.ask(7)(), "24c7")
		hit = awaitStored(u, awaitHit(u, hit.Breakpoint, 1))
	}
	equal(t, "a caller's value", u.Print("from", "--hit", hit.ID, "--frame", frontFrame(u, hit.ID)), `"c7"`)
}

// drainWhileStoring stops the services and then their agents, as a node's drain does. Nothing is stored until killReader is called.
func (a atlas) drainWhileStoring(t *testing.T) (hit api.Hit, killReader func()) {
	b := rig.Ask[api.Breakpoint](a.Admin, "break", "router", route, "--snapshot", "--times", "2")
	killReader = a.haltReader()
	has(t, a.ask(7)(), "24c7")
	hit = awaitHits(a.Admin, b.ID)[0]
	fleettest.Stop(a.processes...)
	for _, host := range a.Hosts {
		rig.Check(t, host.Signal(syscall.SIGTERM))
	}
	for _, name := range []string{"h1", "h2"} {
		rig.Until(t, name+" waits, or has left", func() bool {
			return strings.Contains(string(rig.Must(os.ReadFile(filepath.Join(a.Dir, name+".log")))), "snapshots to be stored") ||
				len(rig.Must(a.Status(t.Context())).Hosts) < 2
		})
	}
	return hit, killReader
}

func TestAnAgentThatIsStoppedAfterItsServicesSendsTheirSnapshot(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	hit, killReader := a.drainWhileStoring(t)
	killReader()
	rig.Until(t, "the hosts have left", func() bool {
		s, err := a.Status(t.Context())
		return err == nil && len(s.Hosts) == 0
	})
	equal(t, "its note", awaitStored(u, hit).Note, "")
	equal(t, "its own value", u.Print("main.role", "--hit", hit.ID), `"router"`)
	equal(t, "a caller's value", u.Print("from", "--hit", hit.ID, "--frame", frontFrame(u, hit.ID)), `"c7"`)
}

func TestAHostLeavesThoughItEndsWhileItWaitsForItsSnapshot(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	_, killReader := a.drainWhileStoring(t)
	rig.Check(t, a.Hosts[1].LoseMemory())
	killReader()
	status := rig.Must(a.Until(t.Context(), func(s api.Status) bool { return len(s.Hosts) < 2 }))
	var showed error
	for _, host := range status.Hosts {
		showed = fmt.Errorf("%s had no services, and is still in the fleet", host.Name)
	}
	knownbug.Expect(t, "waiting-agent-never-leaves", showed)
}
