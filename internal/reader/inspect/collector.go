package inspect

import (
	"math/rand/v2"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"lull.example/lull/internal/base/spill"
)

// Go's collector lets the heap grow by as much again as is live, which would double the
// cache's cap. Symbols make no garbage once loaded, so they need no such room.

// leastRoom is the percentage that the collector is always given. Less would cost too
// much CPU, so the cache counts it as part of each build.
const leastRoom = 25

// wantedHeap is the size to which a heap with spilled symbols is kept, as long as that leaves the collector its leastRoom.
const wantedHeap = 1400 << 20

// usualRoom is GOGC as the program began, or negative if the collector is off.
var usualRoom = readMetric("/gc/gogc:percent")

// usualLimit is GOMEMLIMIT as the program began.
var usualLimit = readMetric("/gc/gomemlimit:bytes")

func readMetric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// liveBytes returns the live heap, without what is in files.
func liveBytes() int64 {
	const least = 64 << 20 // the metric is of the last collection, and may lack the newest files
	return max(least, readMetric("/gc/heap/live:bytes")-spill.Bytes())
}

// fitCollector follows a change in what is loaded. It leaves the collector as it is
// until the symbols take half of the cap, or are spilled. The caller holds c.mu.
func (c *Cache) fitCollector() {
	if usualRoom <= leastRoom {
		return
	}
	roomUpTo := func(size, live int64) int64 { return min(usualRoom, max(leastRoom, 100*(size-live)/live)) }
	room, limit := roomUpTo(c.limit, max(1, c.bytes()*100/(100+leastRoom))), usualLimit
	if inFiles := spill.Bytes(); inFiles > 0 { // the collector would give those bytes room too
		live := liveBytes()
		room = max(1, min(room, roomUpTo(wantedHeap, live))*live/(live+inFiles))
		// Without a limit, the runtime would also keep free pages in proportion to the files.
		const step = 32 << 20
		limit = (inFiles + min(usualLimit, max(wantedHeap, live*(100+2*leastRoom)/100))) / step * step
	}
	if limit != readMetric("/gc/gomemlimit:bytes") {
		debug.SetMemoryLimit(limit)
	}
	if room != readMetric("/gc/gogc:percent") {
		debug.SetGCPercent(int(room))
	}
}

// tidySoon follows a load or an unload. The caller holds c.mu.
func (c *Cache) tidySoon() {
	// A load makes twice its size in garbage, and an idle agent would keep the pages.
	// Agents load together, and those that share a machine must not all tidy together.
	afterLastLoad := 2*time.Second + rand.N(3*time.Second)
	if c.tidying == nil {
		c.tidying = time.AfterFunc(afterLastLoad, debug.FreeOSMemory)
	}
	c.tidying.Reset(afterLastLoad)
}
