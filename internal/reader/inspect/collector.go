package inspect

import (
	"math/rand/v2"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Go's collector lets the heap grow by as much again as is live, which would double the
// cache's cap. Symbols make no garbage once loaded, so they need no such room.

// leastRoom is the percentage that the collector is always given. Less would cost too
// much CPU, so the cache counts it as part of each build.
const leastRoom = 25

// usualRoom is GOGC as the program began, or negative if the collector is off.
var usualRoom = func() int64 {
	sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}()

// fitCollector follows a change in what is loaded. It leaves the collector as it is
// until the symbols take half of the cap. The caller holds c.mu.
func (c *Cache) fitCollector() {
	if usualRoom > leastRoom {
		live := max(1, c.bytes()*100/(100+leastRoom))
		debug.SetGCPercent(int(min(usualRoom, max(leastRoom, 100*(c.limit-live)/live))))
	}
	// A load makes twice its size in garbage, and an idle agent would keep the pages.
	// Agents load together, and those that share a machine must not all tidy together.
	afterLastLoad := 2*time.Second + rand.N(3*time.Second)
	if c.tidying == nil {
		c.tidying = time.AfterFunc(afterLastLoad, debug.FreeOSMemory)
	}
	c.tidying.Reset(afterLastLoad)
}
