//go:build linux

package stepping

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// stopAt leaves the fleet stopped on a line, with no breakpoint.
func (w walk) stopAt(name string) {
	w.T.Helper()
	w.breakAt("exits", name)
	w.Wait()
	w.Do("clear", "--all")
}

// nextUntil lists the functions that repeated steps pass through, until one is reached or a step has a note.
func (w walk) nextUntil(function string) (path string, last *api.Hit) {
	w.T.Helper()
	var names []string
	for range 20 {
		last = w.step(api.StepOver)
		if names = append(names, strings.TrimPrefix(last.Function, "main.")); last.Function == function || last.Note != "" {
			break
		}
	}
	return strings.Join(slices.Compact(names), " "), last
}

func (w walk) expectPath(from, want string) {
	w.T.Helper()
	w.stopAt(from)
	if path, _ := w.nextUntil("main.round"); strings.TrimPrefix(path, "deferInALoop.func1 ") != want {
		w.T.Errorf("from %s, next went through %q, want %q", from, path, want)
	}
	w.Finish()
}

// expectDeadEnd wants a step that says why it can go no further, and a fleet that stays stopped.
func (w walk) expectDeadEnd(from, why string) {
	w.T.Helper()
	w.stopAt(from)
	if path, last := w.nextUntil(""); !strings.Contains(last.Note, why) {
		w.T.Fatalf("from %s, next went through %q and said %q, want %q", from, path, last.Note, why)
	}
	w.expectRefusal(api.StepOver, why)
	if state := rig.Ask[api.Status](w.User, "status").State; state != api.Paused {
		w.T.Errorf("after %s the fleet is %s", from, state)
	}
}

func TestStepsOutOfFramesThatDoNotReturn(t *testing.T) {
	for name, flags := range map[string][]string{"unoptimised": {"--debug-main"}, "optimised": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startProgram(t, "e2e/stepping/testdata/exits", []string{"exits"}, flags...)
			w.expectPath("fault", "cleanUp guard.func1 guard round")
			w.expectPath("deferred", "deferInALoop round")

			w.stopAt("guarded") // a panic that stays below the frame is passed over
			w.expect(api.StepOver, "exits", "survived")
			w.Finish()

			w.stopAt("inlined") // whose first instruction is the callee's
			w.expect(api.StepOver, "exits", "after-inlined")
			w.Finish()
			w.stopAt("inlined")
			w.expect(api.StepOut, "exits", "inlining", "guarded")
			w.Finish()

			w.stopAt("raise") // which returns to the first instruction of an inlined call
			w.expect(api.StepOut, "exits", "nested")
			w.expectValue("n", "2")
			w.expect(api.StepOver, "exits", "after-nested")
			w.Finish()

			w.stopAt("fault")
			w.expect(api.StepOut, "exits", "clean-up", "clean-up-1")
			w.Finish()

			rig.Ask[api.Breakpoint](w.User, "break", "exits", "runtime.gopanic")
			w.Wait()
			w.Do("clear", "--all")
			w.expect(api.StepOver, "exits", "clean-up", "clean-up-1")
			w.Finish()

			w.stopAt("goexit") // its end leads to the goroutine that waits for it
			if path, _ := w.nextUntil("main.round"); path != "round" {
				t.Errorf("from Goexit, next went through %q", path)
			}
			w.Finish()
			w.expectPath("giving-up", "giveUp.func1 round")
			w.expectDeadEnd("finalizer", "no further line")
			w.Finish()

			w.breakAt("exits", "die")
			rig.Check(t, os.WriteFile(filepath.Join(w.dir, "die"), nil, 0o600))
			w.expectDeadEnd("die", "nothing has recovered")
		})
	}
}

func TestStepsThroughCodeThatIsNotGo(t *testing.T) {
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip("cgo needs a C compiler")
	}
	t.Parallel()
	w := startProgram(t, "e2e/stepping/testdata/foreign", []string{"exits"}, "--debug-main")
	w.stopAt("into-c")
	w.expect(api.StepInto, "exits", "called")
	w.Finish()
	w.stopAt("into-c")
	w.expect(api.StepOver, "exits", "after-c")
	w.Finish()
	w.stopAt("after-c") // C that calls nothing back
	w.expect(api.StepOver, "exits", "spawn")
	w.expect(api.StepInto, "exits", "reflect")
	w.expect(api.StepInto, "exits", "reflected-entry")
	w.Finish()

	w.expectPath("callback", "called round")
	w.expectDeadEnd("thread", "no further line")
	w.Finish()

	w.stopAt("reflected")
	if path, last := w.nextUntil("main.round"); last.Function != "main.round" {
		t.Errorf("next went through %s", path)
	}
	w.Finish()

	rig.Ask[api.Breakpoint](w.User, "break", "exits", "crypto/md5.block:20")
	w.Wait()
	w.Do("clear", "--all")
	if next, out := w.step(api.StepOver), w.step(api.StepOut); !strings.HasSuffix(next.File, ".s") || !strings.HasSuffix(out.File, "md5.go") {
		t.Errorf("next ended in %s, and stepout in %s", next.File, out.File)
	}
	w.Finish()
}
