//go:build linux

package finding

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// A process keeps 16 copies, so most of these passes have none.
func TestMineListsNoUncopiedPassOfALeaderForAStranger(t *testing.T) {
	leadForAStranger(t, "/follow/stranger")
}

func TestMineListsNoUncopiedPassForAStrangerWithADeepContext(t *testing.T) {
	leadForAStranger(t, "/deep/follow/stranger")
}

func leadForAStranger(t *testing.T, strangersPath string) {
	f := start(t)
	ada := f.Invite("ada", api.RoleDebug)
	set(ada, "main.leaf", "--mine", "--log", "{name}")
	f.withoutAgent(func() {
		for range 40 {
			var follower sync.WaitGroup
			follower.Go(func() { f.send(strangersPath) })
			f.send("/lead/own", "Lull-Tag", "ada")
			follower.Wait()
		}
	})
	f.send("/here/last", "Lull-Tag", "ada")
	rig.Until(t, "each pass is listed or told of", func() bool { return f.accountedFor() == 41 })
	f.expect("last")
}

// accountedFor counts the newest breakpoint's hits, and the passes of which it says that they could not be judged.
func (f *fleet) accountedFor() int {
	b := slices.MaxFunc(f.breakpoints(), func(a, b api.Breakpoint) int { return a.ID - b.ID })
	passes := b.Hits
	for _, fault := range b.Faults {
		passes += fault.Passes
	}
	return passes
}

func TestMineListsUncopiedPassesWhileAStrangerIsServed(t *testing.T) {
	passBesideAStranger(t, "/here/own")
}

func TestMineListsUncopiedPassesWithADeepContext(t *testing.T) {
	passBesideAStranger(t, "/deep/here/own")
}

// The owner's connection is older than the stranger's, so its stack has nothing that the stranger's left.
func passBesideAStranger(t *testing.T, ownersPath string) {
	f := start(t)
	ada := f.Invite("ada", api.RoleDebug)
	connection := &http.Transport{MaxConnsPerHost: 1}
	defer connection.CloseIdleConnections()
	sendOwn := func() {
		request := rig.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+f.address+ownersPath, nil))
		request.Header.Set("Lull-Tag", "ada")
		response, err := connection.RoundTrip(request)
		rig.Check(t, err)
		rig.Check(t, response.Body.Close())
	}
	sendOwn()
	set(f.Admin, "main.handOver", "--log", "begun", "--times", "1")
	var follower sync.WaitGroup
	follower.Go(func() { f.send("/follow/stranger") })
	rig.Until(t, "the stranger waits", func() bool { _, names := f.hits(); return names == "begun" })
	id := set(ada, "main.leaf", "--mine", "--log", "{name}")
	const passes = 40
	f.withoutAgent(func() {
		for range passes {
			sendOwn()
		}
	})
	f.send("/lead/other")
	follower.Wait()
	rig.Until(t, "each pass is listed or told of", func() bool { return f.accountedFor() == passes })
	if hits := rig.Ask[api.HitList](f.Admin, "hits", "--breakpoint", id).Hits; len(hits) != passes {
		t.Errorf("%d hits are listed for %d requests of the owner's", len(hits), passes)
	}
}

// untilInLeader runs a request to a line that another request's handler passes for it, and returns how the step ended.
func untilInLeader(t *testing.T) (output string, err error) {
	f := start(t)
	set(f.Admin, "main.handOver")
	_, finish := f.stop("/follow/job")
	f.Admin.Do("clear", "--all")
	var leader sync.WaitGroup
	leader.Go(func() { f.send("/lead/other") })
	output, err = f.Run(t.Context(), "until", group, "main.leaf")
	finish()
	leader.Wait()
	return output, err
}

// Nothing proves whose work a leader does, so a step does not stop there.
func TestUntilSaysThatItLostItsRequestToALeader(t *testing.T) {
	output, err := untilInLeader(t)
	if said := fmt.Sprint(output, err); err == nil || !strings.Contains(said, "it lost its request") || !strings.Contains(said, "another request's handler") {
		t.Errorf("until said: %s", said)
	}
}

func TestMineTellsOfAPassThatDroppedItsContext(t *testing.T) {
	for name, kind := range map[string][]string{"log": {"--log", "{name}"}, "capture": {"--capture"}, "stop": nil} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			ada := f.Invite("ada", api.RoleDebug)
			set(ada, "main.leaf", append(kind, "--mine", "--if", `name+"x" != "unmetx"`)...)
			f.send("/detached/stranger")
			f.send("/detached/unmet", "Lull-Tag", "ada")
			f.send("/detached/a", "Lull-Tag", "ada")
			// The stranger's goroutine has no context either, so it might be a pool's worker with the owner's job.
			rig.Until(t, "the owner is told of both", func() bool { return len(f.breakpoints()[0].Faults) == 2 })
			b := f.breakpoints()[0]
			told := fmt.Sprint(b.Faults)
			if f.accountedFor() != 2 || b.Hits != 0 || !strings.Contains(told, "dropped its context") || !strings.Contains(told, api.NoKnownOwner) {
				t.Errorf("the breakpoint is %+v", b)
			}
		})
	}
}

func TestMineWithNoConditionTellsOfADroppedContextAndListsTheNextPass(t *testing.T) {
	f := start(t)
	ada := f.Invite("ada", api.RoleDebug)
	set(ada, "main.leaf", "--mine", "--log", "{name}")
	f.send("/detached/a", "Lull-Tag", "ada")
	f.send("/here/b", "Lull-Tag", "ada")
	rig.Until(t, "each pass is listed or told of", func() bool { return f.accountedFor() == 2 })
	f.expect("b")
	if faults := f.breakpoints()[0].Faults; len(faults) != 1 || !strings.Contains(faults[0].Reason, "dropped its context") {
		t.Errorf("the owner is told %+v", faults)
	}
}

func TestMineFiresInAPoolsWorker(t *testing.T) {
	for name, kind := range map[string][]string{"log": {"--log", "{name}"}, "capture": {"--capture"}} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			ada := f.Invite("ada", api.RoleDebug)
			set(ada, "main.leaf", append(kind, "--mine")...)
			for i, path := range []string{"/pool/a", "/lazy/b", "/pool/c"} { // bob starts the lazy worker
				stranger := path + "-stranger"
				f.send(stranger, "Lull-Tag", "bob")
				f.send(path, "Lull-Tag", "ada")
				f.send(stranger)
				rig.Until(t, "the pass is listed", func() bool { return len(rig.Ask[api.HitList](f.Admin, "hits").Hits) > i })
			}
			if f.expect("a b c"); f.accountedFor() != 3 {
				t.Errorf("the breakpoint is %+v", f.breakpoints()[0])
			}
		})
	}
}

func TestMineFiresInAWorkerWhoseContextIsTheProgramsOwn(t *testing.T) {
	f := start(t)
	ada := f.Invite("ada", api.RoleDebug)
	set(ada, "main.leaf", "--mine", "--capture")
	var names []string
	for _, pool := range []string{"lazy", "pool"} { // bob starts the lazy worker
		for _, context := range []string{"boxed", "layered", "merged", "pointer", "value"} {
			name := pool + "-" + context
			f.send("/"+pool+"/stranger?context="+context, "Lull-Tag", "bob")
			f.send("/"+pool+"/"+name+"?context="+context, "Lull-Tag", "ada")
			names = append(names, name)
			rig.Until(t, name+" is listed or told of", func() bool { return f.accountedFor() >= len(names) })
			if b := f.breakpoints()[0]; len(b.Faults) > 0 {
				t.Fatalf("after %s the owner is told %+v", name, b.Faults)
			}
		}
	}
	f.expect(strings.Join(names, " "))
}

func TestMineStopsInAPoolsWorker(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--mine")
	f.send("/pool/stranger", "Lull-Tag", "bob")
	_, finish := f.stop("/pool/own", "Lull-Tag", "admin")
	if name := f.Admin.Print("name"); name != `"own"` {
		t.Errorf("it stopped for %s", name)
	}
	finish()
}

func TestMineListsOrTellsOfAWorkersPassWhoseContextIsInAField(t *testing.T) {
	passInAWorker(t, "main.job.run", "/pool/a")
}

func TestMineListsOrTellsOfAWorkersPassWithADeepContext(t *testing.T) {
	passInAWorker(t, "main.leaf", "/deep/pool/a")
}

func passInAWorker(t *testing.T, location, path string) {
	f := start(t)
	ada := f.Invite("ada", api.RoleDebug)
	set(ada, location, "--mine", "--log", "passed")
	f.send(path, "Lull-Tag", "ada")
	f.send("/child/b", "Lull-Tag", "ada")
	rig.Until(t, "both passes are listed or told of", func() bool { return f.accountedFor() == 2 })
}
