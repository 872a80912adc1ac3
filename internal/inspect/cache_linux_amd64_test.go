package inspect

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"lull.example/lull/internal/must"
)

// running starts a program that waits for input, with no stubs.
func running(t testing.TB, path string) int {
	t.Helper()
	cmd := exec.Command(path)
	must.Get(cmd.StdinPipe())
	must.Succeed(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	return cmd.Process.Pid
}

func open(t testing.TB, cache *Cache, path string) *Process {
	t.Helper()
	p, err := cache.Open(running(t, path), Config{})
	must.Succeed(t, err)
	t.Cleanup(p.Close)
	return p
}

func TestUnreadableProgramsSayWhy(t *testing.T) {
	t.Parallel()
	for path, want := range map[string]error{buildSubject(t, stripped): ErrStripped, "cat": ErrNotGo} {
		if _, err := testCache.Open(running(t, path), Config{}); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", path, err, want)
		}
	}
	wantError(t, checkVersion("go1.19.3"), "go1.19.3", "Go 1.25 to")
	wantError(t, checkVersion("go1.99"), "go1.99")
	must.Succeed(t, checkVersion("go1.26.1-X:nodwarf5"))
}

func TestOneBuildIsLoadedOnce(t *testing.T) {
	t.Parallel()
	cache := NewCache(DefaultCacheBytes)
	original := buildSubject(t, pie)
	copied := filepath.Join(t.TempDir(), "copy")
	must.Succeed(t, exec.Command("cp", original, copied).Run())
	processes := []*Process{open(t, cache, original), open(t, cache, original), open(t, cache, copied)}
	must.Succeed(t, os.Remove(copied)) // as a deployment does

	var wg sync.WaitGroup
	for _, p := range processes {
		wg.Go(func() {
			found, err := p.Resolve("main.price", "")
			if code := make([]byte, 1); err != nil || !exists(p.file.ReadAt(code, int64(found.Places[0].PC))) {
				t.Errorf("got %+v, %v", found, err)
			}
		})
	}
	wg.Wait()
	equal(t, "bytes", cache.Bytes(), processes[0].build.symbolBytes())
}

func TestCacheKeepsToItsCap(t *testing.T) {
	t.Parallel()
	cache := NewCache(1)
	first, second := open(t, cache, buildSubject(t, optimised)), open(t, cache, buildSubject(t, unoptimised))
	for _, p := range []*Process{first, second, first} {
		equal(t, "line", must.Get(p.Resolve(mark("price"), "")).Line, lineOf("price"))
		equal(t, "bytes", cache.Bytes(), p.build.symbolBytes())
	}
	second.Close()
	equal(t, "builds", len(cache.builds), 1)
	if err := second.Warm(); !errors.Is(err, ErrExited) {
		t.Errorf("a closed process: %v", err)
	}
}
