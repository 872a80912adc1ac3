package inspect

import (
	"math"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/spill"
)

// It is not parallel, since a cache that spills sets the whole heap's limits.
func TestASpilledBuildReadsAlikeAndLeavesNoFile(t *testing.T) {
	defer debug.SetGCPercent(int(usualRoom))
	defer debug.SetMemoryLimit(usualLimit)
	dir := must.Get(os.MkdirTemp("/var/tmp", "spill")) // /tmp may be in memory
	defer os.Remove(dir)
	path, cache := buildSubject(t, woven), NewCache(math.MaxInt64)
	cache.SpillTo(dir)
	cache.unspilled = 0
	plain, spilled := open(t, NewCache(math.MaxInt64), path), open(t, cache, path)
	for debugBytes := must.Get(spilled.build.load()).table.DebugBytes(); cache.Bytes() != debugBytes; {
		time.Sleep(time.Millisecond)
	}
	cache.Trim()
	if spill.Bytes() < cache.Bytes()/2 {
		t.Errorf("%d of %d bytes are in files", spill.Bytes(), cache.Bytes())
	}
	equal(t, "line", must.Get(spilled.Resolve(mark("price"), "")).Line, lineOf("price"))
	if want := must.Get(plain.build.Roots()); len(want.Frames) == 0 || !reflect.DeepEqual(must.Get(spilled.build.Roots()), want) {
		t.Errorf("the roots of %d functions differ", len(want.Frames))
	}

	old := must.Get(spilled.build.load())
	old.made, cache.mostLive = time.Time{}, 0
	runtime.GC()
	cache.Trim()
	if fresh := must.Get(spilled.build.load()); fresh == old || fresh.roots != old.roots || cache.Bytes() != old.table.DebugBytes() {
		t.Errorf("over its limit, the cache has %d bytes, and the same tables: %v", cache.Bytes(), fresh == old)
	}
	equal(t, "line", must.Get(spilled.Resolve(mark("price"), "")).Line, lineOf("price"))

	spilled.build.Unload()
	must.Get(spilled.build.load()) // as a reading that was under way would
	cache.mu.Lock()
	spilled.build.used = time.Time{}
	cache.mu.Unlock()
	cache.Trim()
	equal(t, "bytes", cache.Bytes(), 0)
	for spill.Bytes() > 0 {
		runtime.GC()
	}
}
