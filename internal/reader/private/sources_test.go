package private

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/reader/source"
)

func TestEveryStandardFileWithABareAtomicLoadIsListed(t *testing.T) {
	for _, release := range []string{"go1.25.5", "local", "go1.27.3", "go1.28rc1"} {
		ask := exec.Command("go", "env", "GOROOT")
		ask.Dir, ask.Env = t.TempDir(), append(os.Environ(), "GOTOOLCHAIN="+release)
		library, found := os.DirFS(filepath.Join(strings.TrimSpace(string(must.Get(ask.Output()))), "src")), 0
		must.Succeed(t, fs.WalkDir(library, ".", func(file string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case file == "cmd" || entry.Name() == "testdata":
				return fs.SkipDir
			case entry.IsDir() || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go"):
				return nil
			}
			text := string(must.Get(fs.ReadFile(library, file)))
			if !strings.Contains(text, `/atomic"`) {
				return nil
			}
			if edges := source.EdgesOf(text); !edges.IsKnown || edges.LoadsAnywhere || len(edges.Loads) > 0 {
				if found++; !mayHaveBareLoads(file) {
					t.Errorf("in %s, %s has %+v", release, file, edges)
				}
			}
			return nil
		}))
		if found == 0 {
			t.Errorf("no file of %s has any", release)
		}
	}
}
