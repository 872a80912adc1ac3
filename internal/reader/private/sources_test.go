package private

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/reader/source"
)

func TestPlainPackagesHaveNoBareAtomicLoad(t *testing.T) {
	root, checked := strings.TrimSpace(string(must.Get(exec.Command("go", "env", "GOROOT").Output()))), 0
	for _, name := range plainPackages {
		for _, file := range must.Get(filepath.Glob(filepath.Join(root, "src", name, "*.go"))) {
			if strings.HasSuffix(file, "_test.go") {
				continue
			}
			if edges := source.EdgesOf(string(must.Get(os.ReadFile(file)))); !edges.IsKnown || edges.LoadsAnywhere || len(edges.Loads) > 0 {
				t.Errorf("%s has %+v", file, edges)
			}
			checked++
		}
	}
	if checked < len(plainPackages) {
		t.Errorf("only %d files were found under %s", checked, root)
	}
}
