package weave

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

func TestARecursionGoesAsDeepAsInAPlainBuild(t *testing.T) {
	t.Parallel()
	const source = "testdata/deep/main.go"
	must.Succeed(t, exec.Command("go", "run", source).Run())
	program := filepath.Join(t.TempDir(), "deep")
	must.Succeed(t, Build(t.Context(), []string{"-o", program, source}, Stdio{Err: os.Stderr}))
	must.Succeed(t, exec.Command(program, "-depth", "50000").Run())
	said, err := exec.Command(program).CombinedOutput()
	if err != nil && !bytes.Contains(said, []byte("stack overflow")) {
		t.Fatalf("%v: %s", err, said)
	}
	knownbug.Expect(t, "build-overflows-deep-recursion", err)
}
