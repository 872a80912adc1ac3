package statefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestADraftIsWholeOrAbsent(t *testing.T) {
	for name, begin := range map[string]func(string) (*Draft, error){"unnamed": Begin, "named": beginNamed} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			path := filepath.Join(dir, "file")
			write := func(text string, end func(*Draft, string) error) error {
				draft := must.Get(begin(dir))
				defer draft.Close()
				must.Get(draft.WriteString(text))
				return end(draft, path)
			}
			expect := func(want string) {
				t.Helper()
				if got, files := string(must.Get(os.ReadFile(path))), must.Get(os.ReadDir(dir)); got != want || len(files) != 1 {
					t.Fatalf("the file has %q, not %q, and the folder has %v", got, want, files)
				}
				if mode := must.Get(os.Stat(path)).Mode(); mode != 0o600 {
					t.Fatalf("its mode is %v", mode)
				}
			}
			must.Succeed(t, write("first", (*Draft).Commit))
			expect("first")
			if err := write("second", (*Draft).Commit); !errors.Is(err, fs.ErrExist) {
				t.Fatalf("committing over a file gives %v", err)
			}
			expect("first")
			must.Succeed(t, write("dropped", func(*Draft, string) error { return nil }))
			expect("first")
			must.Succeed(t, write("third", (*Draft).Publish))
			expect("third")

			crashed := must.Get(begin(dir))
			defer crashed.Close()
			Sweep(dir)
			expect("third")
		})
	}
}

func TestADraftHasNoNameToLeaveBehind(t *testing.T) {
	dir := t.TempDir()
	draft := must.Get(Begin(dir))
	defer draft.Close()
	must.Get(draft.WriteString("a secret"))
	if files := must.Get(os.ReadDir(dir)); len(files) > 0 {
		t.Errorf("the folder has %v", files)
	}
}

func TestWriteAndRenameReplace(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "folders")
	path, other := filepath.Join(dir, "file"), filepath.Join(dir, "other")
	must.Succeed(t, errors.Join(Write(path, []byte("a")), Write(other, []byte("b")), Write(other, []byte("c")), Rename(other, path)))
	if got, files := string(must.Get(os.ReadFile(path))), must.Get(os.ReadDir(dir)); got != "c" || len(files) != 1 {
		t.Errorf("the file has %q, and the folder has %v", got, files)
	}
}
