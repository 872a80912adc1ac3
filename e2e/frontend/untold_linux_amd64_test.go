package frontend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func (s *screen) kill() { _ = s.cmd.Process.Kill() }

func TestPromptThatWasOutOfTouchSaysWhatItLost(t *testing.T) {
	s := startShop(t)
	p := s.openPrompt()
	defer p.kill()
	p.press("break pricing "+quoteLocation+"\r", "Breakpoint 1 on", "(lull) ")
	p.press("continue\r", "The fleet is running.")
	rig.Check(t, p.cmd.Process.Signal(syscall.SIGSTOP))
	s.awaitBreakpoints(0)
	rig.Check(t, p.cmd.Process.Signal(syscall.SIGCONT))
	p.shows("Breakpoint 1 is gone", "no breakpoint is left", "(lull) ")
	inOrder(t, s.Do("audit"), "breakpoint removed")
}

// Both breakpoints are at one address, so one hit waits behind the other.
func TestHitThatIsLetGoIsToldToItsOwner(t *testing.T) {
	s := startShop(t)
	prompts := map[string]*screen{}
	for _, name := range []string{"ada", "bob"} {
		prompts[name] = s.invite(name, "debug").openPrompt()
		defer prompts[name].kill()
		prompts[name].press("break pricing "+quoteLocation+" --times 1\r", "on pricing", "(lull) ")
		prompts[name].press("continue\r", "The fleet is running.")
	}
	price := s.order(6)
	rig.Until(t, "one hit is shown, and the other waits", func() bool {
		return s.status().Queued == 1 && len(rig.Ask[api.HitList](s.User, "hits").Hits) == 2
	})
	shown := s.status().Hit
	s.Do("continue", "--force")
	equal(t, "the price", price(), "43")
	for _, hit := range rig.Ask[api.HitList](s.User, "hits").Hits {
		if hit.ID != shown.ID {
			prompts[hit.Owner].shows(hit.ID, "let go", "(lull) ")
			prompts[hit.Owner].press("breakpoints\r", "No breakpoints.")
		}
	}
}

func TestNewHitCountKeepsTheStatementAndTheLife(t *testing.T) {
	const priceLine = 8
	t.Parallel()
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	u := user{fleet.Admin, rig.Dir(t)}
	u.write("go.mod", "module ticker\n")
	deploy := func(name, text string) *fleettest.Process {
		u.write("main.go", text)
		build := exec.Command("go", "build", "-buildvcs=false", "-o", name)
		build.Dir, build.Stderr = u.dir, os.Stderr
		rig.Check(t, build.Run())
		process := rig.Must(fleet.Hosts[0].Launch("ticker", name, filepath.Join(u.dir, name)))
		rig.Until(t, name+" alone is a member", func() bool { all := u.status().Processes; return len(all) == 1 && all[0].Name == name })
		return process
	}
	old := deploy("old", ticker)
	before := rig.Ask[api.Breakpoint](u.User, "break", "ticker", fmt.Sprint("main.go:", priceLine), "--log", "passed", "--for", "100h")
	fleettest.Stop(old)
	deploy("new", strings.Replace(ticker, "\n", "\n// one\n", 1))
	_, stdout, stderr := u.try("condition -hitcount 1 % 2\n", "debug")
	inOrder(t, stdout+stderr, "Breakpoint 1", "hit count % 2")
	if all := rig.Ask[api.BreakpointList](u.User, "breakpoints").Breakpoints; len(all) != 1 || !all[0].Expires.Equal(before.Expires) {
		t.Fatalf("after the prompt has ended, the breakpoints are %+v", all)
	}
	var hits []api.Hit
	rig.Until(t, "it has a hit under its count", func() bool {
		hits = slices.DeleteFunc(rig.Ask[api.HitList](u.User, "hits", "--breakpoint", "1").Hits, func(hit api.Hit) bool { return hit.Number == 0 })
		return len(hits) > 0
	})
	equal(t, "the line", hits[0].Line, priceLine+1)
	equal(t, "its number", hits[0].Number, 2)
}

func TestContinueEndsWithItsLastBreakpoint(t *testing.T) {
	s := startShop(t)
	p := s.openPrompt()
	defer p.kill()
	p.press("break pricing "+quoteLocation+"\r", "Breakpoint 1 on", "(lull) ")
	p.press("continue\r", "The fleet is running.")
	s.Do("clear", "1")
	p.shows("no breakpoint is left", "(lull) ")
}

// waitsForCores adds up how long the threads of the user's processes have been kept from running.
func (u user) waitsForCores() (sum time.Duration) {
	for pid := range u.running() {
		for _, file := range rig.Must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
			var ran, waited time.Duration
			text, _ := os.ReadFile(file) // the thread may have ended
			_, _ = fmt.Sscan(string(text), &ran, &waited)
			sum += waited
		}
	}
	return sum
}

// Each round must tell him the truth, and one must be of a stop that was let go.
func TestStopThatAColleaguesStepTakesInIsToldToItsOwner(t *testing.T) {
	s := startShop(t)
	for round := 1; round <= 100; round++ {
		if s.stepOverColleaguesStop(t, round) == api.HitStop {
			t.Log("it took", round, "rounds")
			return
		}
	}
	t.Error("no step took in the stop")
}

func (s shop) stepOverColleaguesStop(t *testing.T, round int) api.HitKind {
	s.Do("break", "pricing", quoteLocation, "--times", "1")
	price := s.order(6)
	s.Do("wait")
	bob := s.invite(fmt.Sprint("bob", round), "debug").openPrompt()
	defer bob.kill()
	bob.press(fmt.Sprintf("break pricing shop.go:%d --times 1\r", quoteLine+1), "on pricing", "(lull) ")
	bob.press("wait\r")
	undo := rig.FillDisk(t, s.pidOf("coordinator", 0)) // so the hit is listed only after the step has been shown
	before := s.waitsForCores()
	s.Do("next")
	waited := s.waitsForCores() - before
	bob.shows("Stepped")
	undo()
	s.Do("continue")
	equal(t, "the price", price(), "43")
	var hits []api.Hit
	rig.Until(t, "his hit is listed", func() bool {
		list, _ := fleettest.Ask[api.HitList](t.Context(), s.Client, "hits") // it fails until the disk is seen to have room
		hits = list.Hits
		return len(hits) == 2*round
	})
	his, why := hits[len(hits)-1], "let go"
	if his.Missed && waited >= 2*time.Millisecond { // a step that waits so long runs the fleet, and then takes in no stop
		why = "the fleet was running for a step"
	}
	bob.shows(his.ID, why)
	return his.Kind
}
