package inspect

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"testing"

	"lull.example/lull/internal/base/must"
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
	must.Happen(t, "the exec to finish", func() bool {
		const emptyVector = 16
		return len(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/auxv", cmd.Process.Pid)))) > emptyVector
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
	wantError(t, CheckVersion("go1.19.3"), "go1.19.3", "Go 1.25 to")
	wantError(t, CheckVersion("go1.99"), "go1.99")
	must.Succeed(t, CheckVersion("go1.26.1-X:nodwarf5"))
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
	if _, err := second.Resolve(mark("price"), ""); !errors.Is(err, ErrExited) {
		t.Errorf("a closed process: %v", err)
	}
}

func TestOnlyPossibleCallersAreWarmed(t *testing.T) {
	t.Parallel()
	for how, want := range map[string]bool{optimised: false, woven: true} {
		cache := NewCache(DefaultCacheBytes)
		must.Succeed(t, open(t, cache, buildSubject(t, how)).Warm())
		equal(t, "loaded, for build "+how, cache.Bytes() > 0, want)
	}
}

// A rolling deployment stops one member, and copies a new build over its file.
func TestAFileMayBeOverwrittenOnceItsProcessEnds(t *testing.T) {
	t.Parallel()
	original := buildSubject(t, optimised)
	want := must.Get(open(t, testCache, original).Resolve("main.price", "")).Places[0].PC
	for _, staying := range []string{"starts first", "starts later"} {
		cache, copied := NewCache(DefaultCacheBytes), filepath.Join(t.TempDir(), "copy")
		must.Succeed(t, exec.Command("cp", original, copied).Run())
		var p *Process
		t.Run(staying, func(member *testing.T) {
			leaving := open(member, cache, copied)
			if staying == "starts first" {
				p = open(t, cache, original)
			} else {
				must.Get(leaving.symbols()) // which keeps the build
			}
		})
		must.Happen(t, "the kernel to allow writing", func() bool { return exec.Command("cp", buildSubject(t, unoptimised), copied).Run() == nil })
		if p == nil {
			p = open(t, cache, original)
		}
		equal(t, "address", must.Get(p.Resolve("main.price", "")).Places[0].PC, want)
		got, real := make([]byte, 64), make([]byte, 64)
		must.Get(p.build.ReadMemory(got, want))
		must.Get(p.file.ReadAt(real, int64(want)))
		equal(t, "code", string(got), string(real))
	}
}

// It is not parallel, since it measures the whole heap.
func TestTheHeapKeepsToTheCap(t *testing.T) {
	defer debug.SetGCPercent(int(usualRoom))
	goal := func() int64 {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	const limit, builds = 64 << 20, 6
	original, cache, before := buildSubject(t, woven), NewCache(limit), goal()
	for i := range builds {
		path := filepath.Join(t.TempDir(), "another")
		must.Succeed(t, exec.Command("cp", original, path).Run())
		must.Succeed(t, os.Truncate(path, must.Get(os.Stat(path)).Size()+int64(i))) // which makes it another build
		must.Succeed(t, open(t, cache, path).Warm())
	}
	if grown := goal() - before; grown > limit || len(cache.recent) == builds {
		t.Errorf("with %d of %d builds loaded, the heap may grow by %d MiB", len(cache.recent), builds, grown>>20)
	}
}
