package snapshots

import (
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestAPauseByHandIsKeptWholeOrStays(t *testing.T) {
	for name, test := range map[string]struct {
		config  fleettest.Config
		refusal string
	}{
		"with a large process":       {},
		"over the quota":             {fleettest.Config{CoordinatorArgs: []string{"--snapshot-disk", "80MB"}}, "larger than a user's quota"},
		"over the memory for copies": {config: fleettest.Config{AgentArgs: []string{"--snapshot-memory", "64MB"}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := startAtlas(t, test.config, 110)
			u := a.Admin
			stripped := rig.Program("go", "e2e/snapshots/testdata/attic", "-ldflags=-s -w")
			rig.Must(a.Hosts[0].Launch("stripped", "stripped", stripped, "0"))
			filled := rig.Ask[api.Breakpoint](u, "break", "attic", "main.visit", "--capture", "--times", "1")
			rig.Must(a.Hosts[0].Launch("attic", "the-attic", rig.Program(rig.Lull(), "e2e/snapshots/testdata/attic", "--debug-main"), "24"))
			awaitHits(u, filled.ID)
			rig.Must(a.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 5 }))
			u.Do("pause")
			if test.refusal != "" {
				u.Refused(test.refusal, "continue", "--keep")
				equal(t, "the fleet", rig.Must(a.Status(t.Context())).State, api.Paused)
				return
			}
			kept := rig.Ask[api.FleetState](u, "continue", "--keep").Kept
			equal(t, "a far value", kept.Note+u.Print("main.ballast[50][70000]", "--hit", kept.ID, "--process", "router"), "51")
			has(t, u.Do("hits"), kept.ID)
		})
	}
}

func TestASnapshotThatLacksACalleeLeavesTheBreakpoint(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{Proxies: true, Hosts: 3}, 0)
	fleettest.Stop(a.processes[2])
	a.launch(2, "ledger", 0, 0)
	a.Network.Cut("h3")
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return s.Hosts[2].Silent }))
	hit := awaitStored(a.Admin, a.take(a.Admin, 7, "router", route, "--snapshot"))
	has(t, hit.Note, "the server of a call in flight may be missing", "the breakpoint stays")
	equal(t, "whether it is kept, and leaves its breakpoint", hit.Kept && hit.LetGo, true)
}

func TestAStopThatWasKeptStaysPublicWhenItsHoldRunsOut(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u, bob := a.Admin, a.Invite("bob", api.RoleLook)
	u.Do("break", "router", route, "--times", "1")
	answer := a.ask(7)
	hit := u.Wait().ID
	killReader := a.haltReader()
	keep := u.Command(t.Context(), "continue", "--keep")
	rig.Check(t, keep.Start())
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return len(s.Jobs) == 1 && s.Jobs[0].Stage == api.Storing }))
	rig.Check(t, keep.Process.Kill())
	_ = keep.Wait() // it was killed
	killReader()
	want := bob.Do("goroutines", "--hit", hit)
	u.Do("pause", "--for", "1s")
	has(t, answer(), "24c7")
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return strings.Contains(s.Notice, "its stop was kept") }))
	equal(t, "what a colleague reads", bob.Do("goroutines", "--hit", hit), want)
}

// A plain build has its libraries' constants only in their source.
func TestASavedSnapshotHasItsBuildsSource(t *testing.T) {
	t.Parallel()
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	u, file := f.Admin, filepath.Join(f.Dir, "saved")
	b := rig.Ask[api.Breakpoint](u, "break", "attic", "main.visit", "--snapshot")
	rig.Must(f.Hosts[0].Launch("attic", "attic", rig.Program("go", "e2e/snapshots/testdata/attic"), "0"))
	hit := awaitStored(u, awaitHits(u, b.ID)[0])
	u.Do("save", "--hit", hit.ID, file)
	has(t, u.Do("open", file, "print", "time.Kitchen"), "3:04PM")
}

// The router cannot be forked, and its agent may write no file that is large enough for its copy.
func TestAPauseByHandThatIsKeptOnlyInPartStays(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{AgentArgs: []string{"--snapshot-memory", "64MB"}}, 0)
	u := a.Admin
	a.replaceUnforkable(1, "router", 110)
	rig.Check(t, unix.Prlimit(rig.Must(a.Hosts[1].AgentPID(t.Context())), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 64 << 20, Max: 64 << 20}, nil))
	u.Do("pause")
	u.Refused("has only a part of it (router: ", "continue", "--keep")
	equal(t, "the fleet", rig.Must(a.Status(t.Context())).State, api.Paused)
}
