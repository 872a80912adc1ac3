package trap

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap/cond"
)

func needC(t *testing.T) {
	t.Helper()
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip(err)
	}
}

func (x *target) expectRefusal(name, reason string) {
	x.t.Helper()
	var refused *RefusedError
	if err := x.Arm(Breakpoint{Places: x.entry(name)}); !errors.As(err, &refused) || !strings.Contains(refused.Reason, reason) {
		x.t.Errorf("a trap in %s gave %v", name, err)
	}
}

func startNative(t *testing.T, flags ...string) *target {
	t.Helper()
	needC(t)
	return must.Get(converse(t, exec.Command(goBuild(t, "build", append(flags, "./testdata/native")...))))
}

// There are more threads than spare stacks, and each faults, parks and copies itself.
func TestSmallSignalStacks(t *testing.T) {
	t.Parallel()
	x := startNative(t)
	pc := x.symbol("main.work").Value
	x.arm(Breakpoint{ID: 1, Places: []Place{{PC: pc, Condition: cond.Load(cond.Const(1<<46), 8)}}})
	x.arm(Breakpoint{ID: 2, Places: []Place{{PC: pc}}, Mode: Capture})
	if got, hits := x.ask("small"), len(x.fresh()); got != "2000" || hits != 2000 || x.Faults(1)[cond.BadAddress] != 2000 {
		t.Errorf("2000 calls gave %s, %d hits and faults %v", got, hits, x.Faults(1))
	}
}

func TestCThatBlocksOrHandlesSignals(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{nil, {"-ldflags=-extldflags=-static"}} {
		if out, _ := exec.Command("gcc", "-print-file-name=libc.a").Output(); flags != nil && !bytes.Contains(out, []byte("/")) {
			continue
		}
		x := startNative(t, flags...)
		pc := x.symbol("main.work").Value
		x.arm(Breakpoint{ID: 1, Places: []Place{{PC: pc, Condition: cond.Load(cond.Const(1<<46), 8)}}})
		x.arm(Breakpoint{ID: 2, Places: []Place{{PC: pc}}, Mode: Capture})
		for _, c := range [][2]string{{"block", "3"}, {"handle", "6"}, {"block", "3"}} {
			if got, hits := x.ask(c[0]), len(x.fresh()); got != c[1] || hits != 3 {
				t.Errorf("with %v, %s gave %s and %d hits", flags, c[0], got, hits)
			}
		}
		x.send("default")
		if err := x.cmd.Wait(); err == nil || !strings.Contains(err.Error(), "signal: trace/breakpoint trap") || len(x.fresh()) != 1 {
			t.Errorf("with %v, its own signal gave %v", flags, err)
		}
	}
}

// Each scenario would lose its hits or its life, and is followed by one that shows the guard to be still there.
func TestOtherWaysToUndoATrap(t *testing.T) {
	t.Parallel()
	for link, flags := range map[string][]string{"shared": nil, "static": {"-ldflags=-extldflags=-static"}} {
		if out, _ := exec.Command("gcc", "-print-file-name=libc.a").Output(); flags != nil && !bytes.Contains(out, []byte("/")) {
			continue
		}
		for scenario, want := range map[string]string{
			"block-by-number": "4", "reset-by-number": "3", "context": "3", "no-stack": "3", "drop": "3",
			"block-by-instruction": "3", "any-by-instruction": "6", "test-address": "5",
		} {
			t.Run(link+"/"+scenario, func(t *testing.T) {
				x := startNative(t, flags...)
				x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Capture})
				for _, c := range [][2]string{{scenario, want}, {"block", "3"}} {
					if got, hits := x.ask(c[0]), len(x.fresh()); got != c[1] || hits != 3 {
						t.Errorf("%s gave %s and %d hits", c[0], got, hits)
					}
				}
			})
		}
	}
}

func TestGoThatBlocksOrResetsSignals(t *testing.T) {
	t.Parallel()
	x := start(t)
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Record})
	if got, hits := x.ask("signals"), len(x.fresh()); got != "0 true 0" || hits != 2 {
		t.Errorf("got %s and %d hits", got, hits)
	}
}

// The filter comes after the breakpoint, and kills for a call that only the stub would make.
func TestStubMakesNoForbiddenCall(t *testing.T) {
	t.Parallel()
	x := start(t)
	b := Breakpoint{Places: x.entry("main.scale"), Mode: Capture}
	x.arm(b)
	x.header.nothing[unix.SYS_GETTID/8] |= 1 << (unix.SYS_GETTID % 8)
	if got := x.ask("sandbox", 4); got != "2" || x.Lost() != 1 || x.Head() != 0 {
		t.Errorf("got %s, with %d hits and %d lost", got, x.Head(), x.Lost())
	}
	if err := x.Arm(b); !errors.Is(err, ErrSandboxed) {
		t.Errorf("arming gave %v", err)
	}
}

func TestGoInsideCIsRefused(t *testing.T) {
	t.Parallel()
	needC(t)
	program := filepath.Join(t.TempDir(), "program")
	link := exec.Command("gcc", "-o", program, "-xc", "-", "-xnone", "-Wl,--whole-archive",
		goBuild(t, "build", "-buildmode=c-archive", "./testdata/library"), "-Wl,--no-whole-archive", "-lpthread")
	link.Stdin, link.Stderr = strings.NewReader("int main(void) { return 0; }"), os.Stderr
	must.Succeed(t, link.Run())
	x, err := launch(t, exec.Command(program), nil)
	if must.Succeed(t, x.cmd.Wait()); !errors.Is(err, ErrEmbedded) {
		t.Errorf("got %v", err)
	}
}

func TestCodeThatIsCheckedAtStartIsNotChanged(t *testing.T) {
	t.Parallel()
	const function = "crypto/internal/fips140/sha256.(*Digest).Write"
	for debug, checked := range map[string]bool{"": false, "fips140=on": true, "fips140=on,fips140=off": false} {
		cmd := exec.Command(buildTarget(t))
		cmd.Env = append(cmd.Environ(), "GODEBUG="+debug)
		must.Get(launch(t, cmd, func(x *target) {
			if checked {
				x.expectRefusal(function, "FIPS")
			} else {
				x.arm(Breakpoint{Places: x.entry(function), Mode: Record})
			}
		}))
		must.Succeed(t, cmd.Wait())
	}
}

// A program that can load plugins has two names for many functions.
func TestCodeThatForksIsKnownByAnyName(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{nil, {"-tags=plugins"}} {
		if flags != nil {
			needC(t)
		}
		x := start(t, flags...)
		for _, name := range []string{"main.forkAsLibrariesDo", "main.exit", "syscall.forkAndExecInChild1", "syscall.RawSyscall"} {
			x.expectRefusal(name, "signals blocked")
		}
		x.arm(Breakpoint{Places: slices.Concat(x.entry("runtime.fatalpanic"), x.entry("runtime.throw"), x.entry("main.work"))})
	}
}

func TestForkedChildSurvivesAndIsNotTakenForItsParent(t *testing.T) {
	t.Parallel()
	x := start(t)
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Capture})
	if status, hits := x.ask("fork"), x.fresh(); status != "0" || len(hits) != 1 || hits[0].Outcome != Forked {
		t.Errorf("the child ended with %s after %+v", status, hits)
	}
}

func TestProgramsOwnTrapIsAHit(t *testing.T) {
	t.Parallel()
	x := start(t)
	x.arm(Breakpoint{Places: []Place{{PC: x.OwnTrap()}}, Mode: Capture})
	if x.ask("breakpoint"); len(x.fresh()) != 1 {
		t.Error("there was no hit")
	}
	if must.Succeed(t, x.Disarm(0)); x.ask("breakpoint") != "ok" || len(x.fresh()) != 0 {
		t.Error("there was a hit")
	}
}
