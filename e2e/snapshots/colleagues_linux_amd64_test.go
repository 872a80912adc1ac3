package snapshots

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestARecordThatCannotEnterACallTakesTheNextPass(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	first, second := rig.Ask[api.Breakpoint](u, "break", recordOf(3, true)...), rig.Ask[api.Breakpoint](u, "break", recordOf(3, true)...)
	a.ask(3)()
	for _, b := range []api.Breakpoint{first, second} {
		hit := awaitHit(u, b.ID, 0)
		if hit.LetGo {
			has(t, hit.Note, "only one step can follow a call")
			awaitArmed(u, b.ID)
			a.ask(3)()
			hit = awaitHit(u, b.ID, 1)
		}
		has(t, fmt.Sprint(courseOf(u, hit, 3)), "router:")
	}
}

// The buffer has room for one copy of the router, which a colleague's snapshot takes.
func TestAStopIsRescuedThoughTheBufferIsFull(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{AgentArgs: []string{"--snapshot-memory", "80MB"}}, 48)
	u, ann := a.Admin, a.Invite("ann", api.RoleDebug)
	b := rig.Ask[api.Breakpoint](ann, "break", "router", fmt.Sprint("main.go:", lineOf("// SURVEY")), "--snapshot", "--pause")
	u.Do("break", "router", route, "--times", "1")
	killReader := a.haltReader()
	answer := a.ask(7)
	awaitHits(ann, b.ID)
	hit := u.Wait().ID
	u.Do("pause", "--for", "1s")
	has(t, answer(), "24c7")
	killReader()
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return strings.Contains(s.Notice, "its stop was kept") }))
	equal(t, "what it lacks", fmt.Sprint(rig.Ask[api.Stack](u, "stack", "--hit", hit).Lacks), "[]")
	equal(t, "a far value", u.Print("main.ballast[40][70000]", "--hit", hit), "41")
	equal(t, "its request", u.Print("start.Name", "--hit", hit), `"c7"`)
}

// The line is in a loop of 200 turns, and a request may be delayed by 3 ms in all.
func TestARequestIsDelayedOnlySoLongInAll(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{CoordinatorArgs: []string{"--snapshot-wait", "2ms"}}, 0)
	u := a.Admin
	isRefused := func(h api.Hit) bool { return strings.Contains(fmt.Sprint(h), "already delayed its request") }
	for range 2 { // the second request begins afresh, on the same goroutine
		rig.Until(t, "the first pass is read, and a later one is not", func() bool {
			b := rig.Ask[api.Breakpoint](u, "break", "router", fmt.Sprint("main.go:", lineOf("miles += ")), "--capture")
			defer u.Do("clear", fmt.Sprint(b.ID))
			has(t, a.ask(7)(), "24c7")
			awaitHit(u, b.ID, 199)
			hits := rig.Ask[api.HitList](u, "hits", "--breakpoint", fmt.Sprint(b.ID)).Hits
			return hits[0].Note == "" && slices.ContainsFunc(hits, isRefused)
		})
	}
}

// The caller's host does not answer, so the thread goes on after half of the wait, and its reply waits for the rest.
func TestACaptureDoesNotEndASnapshotsHoldOnAReply(t *testing.T) {
	t.Parallel()
	const wait = 2 * time.Second
	a := startAtlas(t, fleettest.Config{Proxies: true, CoordinatorArgs: []string{"--snapshot-wait", wait.String()}}, 0)
	a.Admin.Do("break", "router", fmt.Sprint("main.go:", lineOf("// SURVEY")), "--snapshot")
	a.Admin.Do("break", "router", route, "--capture", "--if", `start.Name + "!" == "none!"`)
	a.Network.CutCalls("h1")
	began := time.Now()
	has(t, a.ask(7)(), "24c7")
	if took := time.Since(began); took < wait*3/4 {
		t.Errorf("the reply came after %v", took)
	}
	a.Network.Heal()
}
