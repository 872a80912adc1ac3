package snapshots

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// startFarAtlas puts the router's host far away, so that each 3 MiB of a copy take a round trip to leave it.
func startFarAtlas(t *testing.T, routerMegabytes int, delay time.Duration, agentArgs ...string) atlas {
	a := startAtlas(t, fleettest.Config{Proxies: true, AgentArgs: agentArgs}, routerMegabytes)
	awaitStored(a.Admin, a.take(a.Admin, 0, "router", route, "--snapshot")) // which sends the binary
	a.Network.Set("h2", fleettest.Conditions{Delay: delay})
	return a
}

// stallDisks keeps copies in their hosts' memory.
func (a atlas) stallDisks() (resume func()) {
	var resumes []func()
	for _, host := range a.Hosts {
		resume, err := host.StallSegments()
		if err != nil {
			a.T.Skip(err)
		}
		a.T.Cleanup(resume)
		resumes = append(resumes, resume)
	}
	return func() {
		for _, resume := range resumes {
			resume()
		}
	}
}

// haltReader halts the reader, and stalls the disks for as long.
func (a atlas) haltReader() (kill func()) {
	pid, resume := rig.Must(a.Status(a.T.Context())).Readers[0].PID, a.stallDisks()
	rig.Halt(a.T, pid)
	return func() {
		_ = syscall.Kill(pid, syscall.SIGKILL) // unless the coordinator has ended it
		resume()
	}
}

func TestASnapshotIsReadBeforeItIsStored(t *testing.T) {
	t.Parallel()
	a := startFarAtlas(t, 200, 80*time.Millisecond)
	u, resume := a.Admin, a.stallDisks()
	hit := a.take(u, 7, "router", route, "--snapshot")
	equal(t, "whether it is kept and storing", hit.Kept && hit.Storing, true)
	read := func() []string {
		stack, err := api.GetStack.Call(t.Context(), u.API(), api.StackRequest{Hit: hit.ID, Detail: api.Detail{Locals: true}})
		return []string{
			answerOf(stack.Frames, err), u.Print("main.ballast[150][70000]", "--hit", hit.ID),
			u.Print("main.role", "--hit", hit.ID, "--process", "ledger"), u.Do("tree", "--hit", hit.ID, "--json"),
		}
	}
	early := read()
	has(t, early[0], "main.router", "c7", "main.front")
	equal(t, "a far value", early[1], "151")
	equal(t, "whether it is still storing", awaitHits(u, hit.Breakpoint)[0].Storing, true)

	a.Network.Heal()
	resume()
	hit = awaitStored(u, hit)
	equal(t, "the stored hit", fmt.Sprint(hit.Kept, hit.Note), "true")
	compare(t, "once it is stored", read(), early)
}

func TestASnapshotThatIsLostBeforeItIsStoredSaysSo(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{AgentArgs: []string{"--snapshot-memory", "80MB"}}, 48)
	u := a.Admin
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot")
	kill := a.haltReader()
	a.ask(7)()
	hit := awaitHits(u, b.ID)[0]
	equal(t, "whether it is storing", hit.Storing, true)
	a.Coordinator.Crash()
	kill()
	rig.Check(t, a.Coordinator.Restart())
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 3 && len(s.Readers) > 0 }))
	rig.Until(t, "its host has heard", func() bool {
		list, _ := fleettest.Ask[api.HitList](t.Context(), u.Client, "hits", "--breakpoint", fmt.Sprint(hit.Breakpoint)) // it fails until each host has called
		return len(list.Hits) == 1 && !list.Hits[0].Kept && !list.Hits[0].Storing && list.Hits[0].Note == "no snapshot was kept: the coordinator restarted"
	})
	u.Refused("the coordinator restarted", "goroutines", "--hit", hit.ID)
	has(t, rig.Ask[api.Stack](u, "stack", "--hit", hit.ID).Hit.Note, "no snapshot was kept: the coordinator restarted")
	equal(t, "the next one's note", awaitStored(u, a.take(u, 8, "router", route, "--snapshot")).Note, "")
}

// The hosts' disks stall until copies wait for their turn.
func TestSnapshotsQueueAndNoneIsCutShort(t *testing.T) {
	t.Parallel()
	t.Run("in pauses", func(t *testing.T) { checkQueue(t, "--pause") })
	t.Run("as forks", func(t *testing.T) { checkQueue(t, "--pause=false") })
}

func checkQueue(t *testing.T, way string) {
	t.Parallel()
	a := startFarAtlas(t, 48, 40*time.Millisecond, "--snapshot-memory", "80MB")
	resume := a.stallDisks()
	crowded, enough := context.WithCancel(t.Context())
	defer enough()
	var users []rig.User
	for _, name := range []string{"ann", "bob", "eve"} {
		users = append(users, a.Invite(name, api.RoleDebug))
	}
	asked := make([][]int, len(users)) // breakpoints, or 0 for one that was refused
	var crowd sync.WaitGroup
	for i, u := range users {
		crowd.Go(func() {
			for len(asked[i]) < 2 || crowded.Err() == nil {
				b, _ := fleettest.Ask[api.Breakpoint](t.Context(), u.Client, "break", "router", route, "--snapshot", way, "--if", fmt.Sprintf("start.Miles[0] == %d", i+1))
				asked[i] = append(asked[i], b.ID)
				a.ask(i + 1)()
			}
		})
	}
	rig.Until(t, "a snapshot waits behind another", func() bool {
		return slices.ContainsFunc(rig.Must(a.Status(t.Context())).Jobs, func(j api.Job) bool { return j.Stage == api.Storing && j.Place > 1 })
	})
	enough()
	resume()
	crowd.Wait()
	a.Network.Heal()
	for i, u := range users {
		for _, breakpoint := range asked[i] {
			hit := awaitStored(u, awaitHits(u, breakpoint)[0])
			equal(t, "the hit", fmt.Sprintf("%v %v %v", hit.Kind, hit.Kept, hit.Note), "snapshot true ")
			equal(t, "its city", u.Print("start.Name", "--hit", hit.ID), fmt.Sprintf(`"c%d"`, i+1))
			equal(t, "a far value", u.Print("main.ballast[47][70000]", "--hit", hit.ID), "48")
		}
	}
}

// awaitBothPasses returns two hits in the order of their passes. They are listed as they arrive, which may be the other way round.
func awaitBothPasses(u rig.User, breakpoint int) (hits []api.Hit) {
	rig.Until(u.T, "both are listed", func() bool { hits = awaitHits(u, breakpoint); return len(hits) == 2 })
	slices.SortFunc(hits, func(a, b api.Hit) int { return a.Time.Compare(b.Time) })
	return hits
}

func TestAStalledReaderDoesNotHoldTheFleet(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{AgentArgs: []string{"--snapshot-memory", "80MB"}}, 48)
	u := a.Admin
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot", "--pause", "--times", "2")
	kill := a.haltReader()
	has(t, a.ask(1)(), "6c1")
	has(t, a.ask(2)(), "9c2")
	hits := awaitBothPasses(u, b.ID)
	kill()
	for i, hit := range hits {
		equal(t, "the note", awaitStored(u, hit).Note, "")
		equal(t, "a far value", u.Print("main.ballast[47][70000]", "--hit", hit.ID), "48")
		equal(t, "the city", u.Print("start.Name", "--hit", awaitStored(u, hit).ID), fmt.Sprintf(`"c%d"`, i+1))
	}
}

func TestForksOutwaitAStalledReader(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{AgentArgs: []string{"--snapshot-memory", "80MB"}}, 48)
	u := a.Admin
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot", "--times", "2")
	kill := a.haltReader()
	has(t, a.ask(1)(), "6c1")
	has(t, a.ask(2)(), "9c2")
	hits := awaitBothPasses(u, b.ID)
	kill()
	for i, hit := range hits {
		equal(t, "the note", awaitStored(u, hit).Note, "")
		equal(t, "the city", u.Print("start.Name", "--hit", hit.ID), fmt.Sprintf(`"c%d"`, i+1))
		equal(t, "a far value", u.Print("main.ballast[47][70000]", "--hit", hit.ID), "48")
	}
}

// A fork that waits for a stalled disk puts its process past its pace.
func TestPastItsPaceALargeProcessStillGivesItsRequest(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 110)
	u := a.Admin
	awaitStored(u, a.take(u, 1, "router", route, "--snapshot"))
	resume := a.stallDisks()
	var hit api.Hit
	rig.Until(t, "a snapshot is past the pace", func() bool {
		hit = a.take(u, 7, "router", route, "--snapshot")
		return strings.Contains(hit.Note, "too large to be copied whole this often")
	})
	resume()
	hit = awaitStored(u, hit)
	equal(t, "the hit", fmt.Sprint(hit.Kind, hit.Kept, hit.LetGo), "snapshottrue false")
	equal(t, "a value near the request", u.Print("start.Next.Next.Miles[1]", "--hit", hit.ID), "81")
	equal(t, "a caller's value", u.Print("from", "--hit", hit.ID, "--frame", frontFrame(u, hit.ID)), `"c7"`)
	checkSteps(u, hit)
	for _, expr := range []string{"ballast[50][70000]", "main.ballast[50][70000]"} {
		far := rig.Ask[api.Variable](u, "print", expr, "--hit", hit.ID)
		equal(t, "a far value, and whether it is of another moment", fmt.Sprintf("%s %v", far.Value, far.Basis.IsAsOf()), "51 true")
	}
	slice := rig.Ask[api.Variable](u, "print", "ballast[50][70000:70002]", "--hit", hit.ID)
	equal(t, "a far slice's first element, and whether it is of another moment", fmt.Sprintf("%s %v", slice.Children[0].Value, slice.Basis.IsAsOf()), "51 true")
	equal(t, "the basis of a global that it has", rig.Ask[api.Variable](u, "print", "len(ballast)", "--hit", hit.ID).Basis, api.Happened)
	mixed, err := u.Run(t.Context(), "print", "ballast[50+total][70000]", "--hit", hit.ID)
	has(t, fmt.Sprint(mixed, err), "not captured")
	equal(t, "whether a snapshot paused the fleet", strings.Contains(u.Do("snapshots"), " paused "), false)
}

// checkSteps takes private steps through the router's loop, for the city 7.
func checkSteps(u rig.User, hit api.Hit) {
	u.T.Helper()
	line := fmt.Sprint("main.go:", lineOf("_, _ = fmt.Fprint(w, total"))
	stepped := rig.Ask[api.CopyStep](u, "until", "router", line, "--hit", hit.ID).Hit.ID
	equal(u.T, "the total after private steps", u.Print("total", "--hit", stepped), "24")
}
