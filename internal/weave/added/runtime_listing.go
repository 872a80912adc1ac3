//go:build ignore

package runtime

// What lull needs to list requests and goroutines while the process runs.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// LullName follows LullServe, and says what the request asks for. Neither text may change until it ends.
func LullName(verb, path string) {
	asked := &getg().lull.Record.Asked
	asked.Verb, asked.Path = verb, path
	asked.Since = nanotime()
}

// lullTick notes a time that the scheduler has read anyway. It reads one whenever a processor
// stops being idle, and about every 10 ms while one is busy. So a goroutine parks with no reading of its own.
//
//go:nosplit
func lullTick(now int64) {
	if now > sched.lullNow {
		sched.lullNow = now
	}
}

// lullPreempted notes where a request's goroutine is, once it has computed for a whole time slice.
// Nothing else could tell that without stopping its thread. It runs on the system stack.
func lullPreempted(gp *g) {
	r := gp.lull.Record
	if gp.lull.Serving == nil || r == nil {
		return
	}
	if r.Sample == 0 {
		r.Sample = uintptr(persistentalloc(unsafe.Sizeof(LullSample{}), 8, &memstats.other_sys))
	}
	sample := (*LullSample)(unsafe.Pointer(r.Sample))
	atomic.Xadd(&sample.Writes, 1)
	sample.Turn, sample.At = r.Turn, sched.lullNow
	depth := gcallers(gp, 0, sample.Returns[:])
	clear(sample.Returns[depth:])
	atomic.Xadd(&sample.Writes, 1)
}
