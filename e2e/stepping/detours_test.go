//go:build linux

package stepping

import (
	"bytes"
	"debug/elf"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestStepsTakeDetours(t *testing.T) {
	for name, flags := range map[string][]string{"unoptimised": {"--debug-main"}, "optimised": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startProgram(t, "e2e/stepping/testdata/detours", []string{"exits"}, flags...)
			for _, check := range []func(walk){betweenCoroutines, intoALibrarysGoroutine, intoLibraries, waitsWithFewTraps, showsResults, passesAHeadsBrace, stopsBeforeDeferredCalls, insideOut} {
				check(w)
				w.Finish()
			}
		})
	}
}

func betweenCoroutines(w walk) {
	w.stopAt("pull")
	w.expect(api.StepInto, "exits", "numbers")
	w.expect(api.StepOver, "exits", "yield")
	if hit := w.expect(api.StepInto, "exits", "pull", "pulled"); hit.Line == w.lines["pull"] {
		w.expect(api.StepOver, "exits", "pulled")
	}
	w.expect(api.StepOver, "exits", "pull-again")
	w.expect(api.StepInto, "exits", "yield", "resumed")
}

func intoALibrarysGoroutine(w walk) {
	w.stopAt("group")
	from := w.Wait()
	if hit := w.expect(api.StepInto, "exits", "group", "member"); hit.Goroutine == from.Goroutine {
		w.T.Errorf("the step stayed in goroutine %d", from.Goroutine)
	}
}

func intoLibraries(w walk) {
	w.stopAt("library")
	if hit := w.step(api.StepInto); hit.Function != "main.note" {
		w.T.Errorf("step ended in %s", hit.Function)
	}
	w.Finish()

	w.stopAt("library")
	var path []string
	for hit := w.Wait(); hit.Function != "strings.Repeat" && len(path) < 5; path = append(path, hit.Function) {
		hit = rig.Ask[api.FleetState](w.User, "step", "--libraries").Hit
	}
	if hit := w.step(api.StepOver); hit.Function != "strings.Repeat" {
		w.T.Fatalf("step --libraries went through %v, and next then to %s", path, hit.Function)
	}
	w.expect(api.StepOut, "exits", "library")
	w.Refused("either", "step", "--libraries", "--remote")
}

// waitsWithFewTraps has a step wait deep in a library, whose traps other requests would pay for.
func waitsWithFewTraps(w walk) {
	pid := rig.Must(w.fleet.Status(w.T.Context())).Processes[0].PID
	exe := rig.Must(elf.Open(fmt.Sprint("/proc/", pid, "/exe")))
	defer exe.Close()
	memory := rig.Must(os.Open(fmt.Sprint("/proc/", pid, "/mem")))
	defer memory.Close()
	text := exe.Section(".text")
	countInt3 := func() int {
		code := make([]byte, text.Size)
		rig.Must(memory.ReadAt(code, int64(text.Addr)))
		return bytes.Count(code, []byte{0xcc})
	}
	unarmed, wait := countInt3(), filepath.Join(w.dir, "wait")
	w.breakAt("exits", "slowly")
	w.Wait()
	w.Do("clear", "--all")
	rig.Check(w.T, os.WriteFile(wait, nil, 0o600))
	w.until("exits", "slow")

	ended := make(chan api.FleetState, 1)
	go func() {
		state, _ := w.try(api.StepInto)
		ended <- state
	}()
	// A panic, the next line and the wake each have one.
	const few = 4
	rig.Until(w.T, "the step waits with few traps", func() bool {
		return rig.Must(w.fleet.Status(w.T.Context())).State == api.Running && countInt3()-unarmed <= few
	})
	rig.Check(w.T, os.Remove(wait))
	if hit := (<-ended).Hit; hit == nil || hit.Line < w.lines["scan"] || hit.Line > w.lines["scan"]+1 {
		w.T.Errorf("after its wait, the step ended at %+v", hit)
	}
}

func showsResults(w walk) {
	expect := func(hit *api.Hit, want ...string) {
		w.T.Helper()
		if !slices.EqualFunc(hit.Returned, want, func(v api.Variable, want string) bool { return strings.HasSuffix(v.Value, want) }) {
			w.T.Errorf("the call returned %+v, want %q", hit.Returned, want)
		}
	}
	w.stopAt("weigh")
	expect(w.step(api.StepOut), `{Weight: 2.5, City: "Oslo"}`, "74", `"too heavy"`)
	expect(w.step(api.StepOver))
	w.Finish()

	w.stopAt("pack") // whose argument and result are on the stack
	w.step(api.StepOver)
	expect(w.step(api.StepOver), "[3,5,7]}")
}

func passesAHeadsBrace(w walk) {
	w.stopAt("release")
	w.step(api.StepInto)
	w.expect(api.StepOver, "exits", "first-statement")
}

func stopsBeforeDeferredCalls(w walk) {
	w.stopAt("bare-return")
	if held, line := w.Print("main.held.v"), rig.Ask[api.Stack](w.User, "stack").Frames[0].Line; held != "1" || line != w.lines["bare-return"] {
		w.T.Errorf("at a return statement, the frame is on line %d and held is %s", line, held)
	}
}

// insideOut steps from one call to another that comes before it in a statement of several lines.
func insideOut(w walk) {
	w.stopAt("above")
	for steps := 0; w.step(api.StepInto).Line != w.lines["not"]; steps++ {
		if steps == 4 {
			w.T.Fatal("steps passed the outer call")
		}
	}
}
