package trap

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestALibraryThatCameAfterTheGuardsIsNamedIfItBlocksSignals(t *testing.T) {
	t.Parallel()
	needC(t)
	library := filepath.Join(t.TempDir(), "libown.so")
	must.Succeed(t, exec.Command("gcc", "-O2", "-shared", "-fPIC", "-DownCall=libraryCall", "-o", library, "testdata/native/instructions.c").Run())
	cmd := exec.Command(goBuild(t, "build", "./testdata/native"))
	cmd.Env = append(cmd.Environ(), "LD_PRELOAD="+library)
	x := must.Get(converse(t, cmd))
	if found := x.UnguardedSince(x.Guarded()); found != "" {
		t.Errorf("%s was there from the start", found)
	}
	earlier := slices.DeleteFunc(slices.Clone(x.Guarded()), func(path string) bool { return path == library })
	if found := x.UnguardedSince(earlier); found != "libown.so" {
		t.Errorf("%q is unguarded", found)
	}
}
