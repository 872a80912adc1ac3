package builds

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

func TestStoreKeepsOnlyWholeBuilds(t *testing.T) {
	dir := t.TempDir()
	source, binary := filepath.Join(dir, "main.go"), filepath.Join(dir, "program")
	must.Succeed(t, os.WriteFile(source, []byte("package main\nfunc main() {}\n"), 0o600))
	must.Succeed(t, exec.Command("go", "build", "-o", binary, source).Run())
	id := must.Get(target.Identify(must.Get(os.Open(binary))))
	store := Open(filepath.Join(dir, "builds"))
	put := func(id target.BuildID) error {
		return store.Put(id, func(file *os.File) error {
			return Fetch(t.Context(), id, file, func(_ context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
				return Part(must.Get(os.Open(binary)), request.Offset)
			})
		})
	}
	has := func() bool {
		file, err := store.Get(id)
		file.Close()
		return !errors.Is(err, fs.ErrNotExist)
	}

	if put("00112233445566778899aabbccddeeff") == nil || len(store.List()) > 0 {
		t.Error("a binary was stored as another build")
	}
	must.Succeed(t, put(id))
	if store.Prune(0, func(target.BuildID) bool { return true }); !has() {
		t.Error("a build that is needed was removed")
	}
	if store.Prune(1<<30, func(target.BuildID) bool { return false }); !has() {
		t.Error("a build for which there is room was removed")
	}

	// A crash may leave a page of a file that was not synced empty.
	file := must.Get(os.OpenFile(must.Get(store.Get(id)).Name(), os.O_WRONLY, 0))
	must.Get(file.WriteAt(make([]byte, 4096), 64<<10))
	must.Succeed(t, file.Close())
	if store = Open(filepath.Join(dir, "builds")); has() {
		t.Error("a damaged build was handed out")
	}

	must.Succeed(t, put(id))
	if store.Prune(0, func(target.BuildID) bool { return false }); has() {
		t.Error("a build that nothing needs was kept with no room for it")
	}
}
