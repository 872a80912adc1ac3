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
	"testing"

	"github.com/go-delve/delve/pkg/goversion"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/reader/memory"
	"lull.example/lull/internal/target"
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
	p, err := target.Open(running(t, path), 0, nil, nil)
	must.Succeed(t, err)
	t.Cleanup(p.Close)
	return must.Get(cache.Open(must.Get(p.OpenBinary()))).Open(p)
}

func TestUnreadableProgramsSayWhy(t *testing.T) {
	t.Parallel()
	for path, want := range map[string]error{buildSubject(t, stripped): target.ErrStripped, "cat": target.ErrNotGo} {
		if _, err := target.Open(running(t, path), 0, nil, nil); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", path, err, want)
		}
	}
	wantError(t, target.CheckVersion("go1.19.3"), "go1.19.3", "Go 1.25 to")
	wantError(t, target.CheckVersion("go1.99"), "go1.99")
	must.Succeed(t, target.CheckVersion("go1.26.1-X:nodwarf5"))
	must.Succeed(t, target.CheckVersion("go1.25.0"))
	wantError(t, target.CheckVersion("go1.24.9"), "go1.24.9")
	equal(t, "newest Go", target.NewestGo, fmt.Sprint("go1.", goversion.MaxSupportedVersionOfGoMinor))
}

func TestCopiesOfABuildHaveOneID(t *testing.T) {
	t.Parallel()
	id := func(path string) target.BuildID { return open(t, testCache, path).target.Identity().Build }
	original := buildSubject(t, pie)
	copied := filepath.Join(t.TempDir(), "copy")
	must.Succeed(t, exec.Command("cp", original, copied).Run())
	equal(t, "id", id(copied), id(original))
	if id(buildSubject(t, optimised)) == id(original) {
		t.Error("two builds have one id")
	}
}

func TestConstantsAreAsTheProcessHasThem(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		x.run("request", 0)
		compared := 0
		file := x.build.file
		fromFile := memory.NewView(file.Unloaded(), file, x.Relocation) // which has no memory of its own
		const size = 61                                                 // so that reads begin and end inside words
		for addr := file.Image.Start; addr+size < file.Image.End; addr += 5 * size {
			got, want := make([]byte, size), make([]byte, size)
			if !file.IsCode(addr) && file.ReadConstant(got, addr) {
				must.Succeed(t, fromFile.Read(got, addr))
				must.Get(x.file.ReadAt(want, int64(x.ToProcess(addr))))
				if compared++; string(got) != string(want) {
					t.Fatalf("at %#x: got %x, want %x", addr, got, want)
				}
			}
		}
		if compared < 1000 {
			t.Errorf("only %d reads came from the binary", compared)
		}
	}, optimised, pie)
}

func TestCacheKeepsToItsCap(t *testing.T) {
	t.Parallel()
	cache := NewCache(1)
	first, second := open(t, cache, buildSubject(t, optimised)), open(t, cache, buildSubject(t, unoptimised))
	for _, p := range []*Process{first, second, first} {
		equal(t, "line", must.Get(p.Resolve(mark("price"), "")).Line, lineOf("price"))
		equal(t, "bytes", cache.Bytes(), p.build.symbolBytes())
	}
	first.build.Unload()
	equal(t, "bytes", cache.Bytes(), 0)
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
		must.Get(open(t, cache, path).Resolve(mark("price"), ""))
	}
	if grown := goal() - before; grown > limit || len(cache.recent) == builds {
		t.Errorf("with %d of %d builds loaded, the heap may grow by %d MiB", len(cache.recent), builds, grown>>20)
	}
}
