package trap

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestAssemblyThatBlocksSignals(t *testing.T) {
	t.Parallel()
	x := must.Get(converse(t, exec.Command(goBuild(t, "build", "./testdata/assembly"))))
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Capture})
	if got, hits := x.ask("work"), len(x.fresh()); got != "1" || hits != 1 {
		t.Errorf("got %s and %d hits", got, hits)
	}
	const lastArgument = 20 // the offset of the instruction before the SYSCALL
	err := x.Arm(Breakpoint{ID: 1, Places: []Place{{PC: x.symbol("main.setMask.abi0").Value + lastArgument}}})
	if refused, ok := errors.AsType[*RefusedError](err); !ok || refused.Reason != divertedReason {
		t.Errorf("a trap in the jump to the detour gave %v", err)
	}
}

func TestAssemblyThatBlocksSignalsWithNoRoomForAJump(t *testing.T) {
	t.Parallel()
	x := must.Get(converse(t, exec.Command(goBuild(t, "build", "./testdata/assembly"))))
	if got := x.ask("cramped"); got != "1" || x.Unguarded() != "main.setMaskCramped" {
		t.Errorf("it said %s, and %q is unguarded", got, x.Unguarded())
	}
}

func TestCThatBlocksSignalsInAFunctionWithAJumpTable(t *testing.T) {
	t.Parallel()
	x := startNative(t)
	if got := x.ask("block-after-switch"); got != "1" || x.Unguarded() != "switchedCall" {
		t.Errorf("it said %s, and %q is unguarded", got, x.Unguarded())
	}
}

func TestOrdinaryProgramsHaveNothingUnguarded(t *testing.T) {
	t.Parallel()
	needC(t)
	for _, flags := range [][]string{nil, {"-race"}, {"-ldflags=-linkmode=external"}, {"-ldflags=-linkmode=external -extldflags=-static"}, {"-ldflags=-linkmode=external -extldflags '-Wl,--no-as-needed -lgomp'"}} {
		if found := start(t, flags...).Unguarded(); found != "" {
			t.Errorf("with %v, %s is unguarded", flags, found)
		}
	}
}

func TestALibraryThatBlocksSignalsWithItsOwnInstruction(t *testing.T) {
	t.Parallel()
	needC(t)
	library := filepath.Join(t.TempDir(), "libown.so")
	build := exec.Command("gcc", "-O2", "-shared", "-fPIC", "-DownCall=libraryCall", "-o", library, "testdata/native/instructions.c")
	build.Stderr = os.Stderr
	must.Succeed(t, build.Run())
	cmd := exec.Command(goBuild(t, "build", "./testdata/native"))
	cmd.Env = append(cmd.Environ(), "LD_PRELOAD="+library)
	x := must.Get(converse(t, cmd))
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Capture})
	if got, hits := x.ask("library"), len(x.fresh()); got != "6" || hits != 3 {
		t.Errorf("got %s and %d hits", got, hits)
	}
}
