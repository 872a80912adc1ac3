package interp

import (
	"bytes"
	"slices"
	"time"

	"lull.example/lull/internal/base/goruntime"
)

// A scheduler runs one goroutine at a time, until that waits or ends. It runs only those that the copy has started or woken, in that
// order. All the rest of the runtime is the program's own code, on an M and a P that are made up.
type scheduler struct {
	thread, g0 uint64
	firstFree  uint64 // the address that follows those
	scheduling uint64 // the address of runtime.schedule
	runnable   []uint64
	met        []uint64 // every goroutine that has run, in order
	moves      []stackMove
	weak       map[uint64]uint64 // the handles that the copy has made, by their objects
	// waited is how far timers have moved the clock on.
	waited time.Duration
	// switched says that an instruction has left its goroutine, so the rest of its block must not run.
	switched bool

	// Request, if it is not zero, is the address of the request that the copy is for. It runs no handler of another.
	Request uint64
	// Stuck has the goroutines that can never go on, in order.
	Stuck []Stuck
}

// Stuck is a goroutine that has come to something that only the world outside the copy could answer.
type Stuck struct {
	G uint64
	// Does says what, as in "calls GET /cart".
	Does string
	// IsCall says that it waits for the reply of another service.
	IsCall bool
}

// A copyHook is a hook for a Copy.
type copyHook func(c *Copy) bool

// copyHooks take the place of the hooks for calls. One that is nil lets its function run as it is.
var copyHooks = map[string]copyHook{
	"runtime.schedule":    (*Copy).schedule,
	"runtime.runqput":     func(c *Copy) bool { c.makeRunnable(c.r[bx]); return c.ret() },
	"runtime.goschedImpl": (*Copy).yield,
	"runtime.ready":       func(c *Copy) bool { c.setStatus(c.r[ax], c.status(c.r[ax])); return false }, // the collector may have been scanning it

	"runtime.gfget": func(c *Copy) bool { return c.ret(0) }, "runtime.gfput": skips,
	"runtime.stackalloc": (*Copy).allocateStack, "runtime.stackfree": (*Copy).leaveStack,
	"runtime.persistentalloc": func(c *Copy) bool { return c.ret(c.allocate(c.r[ax])) },

	"runtime.wakep": skips, "runtime.wakeNetPoller": skips, "runtime.entersyscall": skips, "runtime.exitsyscall": skips,
	"runtime.LullHold":              skips, // which would wait for the snapshot to be taken
	"internal/sync.runtime_canSpin": func(c *Copy) bool { return c.ret(0) },
	"runtime.lullCheckpoint":        (*Copy).notePass,
	"runtime.GC":                    skips,

	"time.now":               func(c *Copy) bool { return c.atTime(now) },
	"runtime.nanotime1.abi0": func(c *Copy) bool { return c.atTime(monotonicNow) },
	"runtime.vgetrandom":     fillRandom, "internal/syscall/unix.vgetrandom": fillRandom,

	// Nothing is ever collected, so the handle of a weak pointer only has to hold it.
	"runtime.getOrAddWeakHandle":      (*Copy).weakHandle,
	"weak.runtime_makeStrongFromWeak": func(c *Copy) bool { return c.ret(c.word(c.r[ax])) },

	"runtime.cgocall": func(c *Copy) bool { return c.leaveAtCall("calls C, which a copy cannot run", false) },

	"runtime.itabAdd": nil, "runtime.semrelease1": nil, "runtime.semacquire1": nil, "internal/sync.(*Mutex).lockSlow": nil,
	"runtime.gopark": nil, "runtime.gosched_m": nil, "time.Sleep": nil, "runtime.newproc": nil, "runtime.newproc1": nil, "runtime.Goexit": nil,
	"runtime.morestack.abi0": nil, "runtime.Stack": nil, "runtime.(*unwinder).finishInternal": nil,
}

func skips(c *Copy) bool { return c.ret() }

// copyHookFor takes a function's hook for calls, which may be nil.
func copyHookFor(name []byte, forCalls hook) copyHook {
	if own, ok := copyHooks[string(name)]; ok {
		return own
	}
	if own := outsideHooks[string(name)]; own != nil {
		return own
	}
	switch {
	case forCalls == nil:
		return nil
	case bytes.HasPrefix(name, []byte("runtime.mallocgc")):
		return func(c *Copy) bool {
			if c.r[ax] == 0 { // all such objects have one address
				return c.ret(c.symbol("runtime.zerobase"))
			}
			return forCalls(&c.Machine)
		}
	case bytes.HasPrefix(name, []byte("runtime.AddCleanup[")): // nothing is ever collected
		return func(c *Copy) bool { return c.ret(0, 0) }
	}
	return func(c *Copy) bool { return forCalls(&c.Machine) }
}

// makeThread makes up the M and the P, and leaves them with nothing to run.
func (c *Copy) makeThread() {
	const sudogs = 128
	c.makeGoroutine()
	c.thread = c.word(c.field(c.g, "g", "m"))
	c.g0, c.scheduling = c.word(c.field(c.thread, "m", "g0")), c.symbol("runtime.schedule")
	processor := c.word(c.field(c.thread, "m", "p"))
	for _, names := range [][2]string{{"sudogcache", "sudogbuf"}, {"waitingGCache", "waitingGBuf"}} { // the second from Go 1.28
		if cache, has := c.program.layout("runtime.p", names[0]); has {
			c.setWord(processor+cache, c.field(processor, "p", names[1]))
			c.setWord(processor+cache+2*wordSize, sudogs)
		}
	}
	c.page(c.symbol("runtime.gcphase")) // so that a reader sees its preset
	c.weak = map[uint64]uint64{}
	c.r[tls], c.touched, c.files, c.inbox = c.own+systemStack, map[uint64]touch{}, map[int]uint64{}, map[int][]byte{}
	c.firstFree = c.heap
	c.toScheduler()
}

// HasAllocated reports whether the program has been given any address that is made up, for an object or a stack.
func (c *Copy) HasAllocated() bool { return c.heap != c.firstFree }

// toScheduler drops whatever the thread was doing.
func (c *Copy) toScheduler() {
	c.setWord(c.r[tls], c.g0)
	c.setWord(c.field(c.thread, "m", "curg"), 0)
	c.store(c.field(c.thread, "m", "locks"), 4, 0)
	c.g, c.r[r14], c.x[15], c.r[sp], c.r[bp], c.r[pc] = c.g0, c.g0, xmm{}, c.own+systemStack+stackBytes-MaxFrame, 0, c.scheduling
}

// adopt moves a goroutine that is running on to the made-up thread.
func (c *Copy) adopt(g uint64) {
	// One that waits at a breakpoint is soon asked to yield, or to have its stack scanned. This much room is enough in any build.
	const guardBytes = 1728
	c.g, c.met = g, append(c.met, g)
	c.first, c.firstSize, c.low, c.high = g, c.field(0, "g", ""), c.word(g), c.word(g+wordSize)
	c.setWord(c.r[tls], g)
	c.setWord(c.field(g, "g", "m"), c.thread)
	c.setWord(c.field(c.thread, "m", "curg"), g)
	if guard := c.field(g, "g", "stackguard0"); c.word(guard) > c.high {
		c.setWord(guard, c.low+guardBytes)
	}
	c.setStatus(g, goruntime.StatusRunning)
	c.store(c.field(g, "g", "preempt"), 1, 0)
	c.store(c.field(g, "g", "throwsplit"), 1, 0) // one at a checkpoint is in a system call
	c.setWord(c.field(g, "g", "syscallsp"), 0)
	c.release(g)
}

// release frees a goroutine of what the process's own runtime wanted of it.
func (c *Copy) release(g uint64) {
	c.store(c.field(g, "g", "preemptStop"), 1, 0)
	c.store(c.field(g, "g", "preemptShrink"), 1, 0)
	c.setWord(c.field(g, "g", "lockedm"), 0)
}

// noteGoroutine is for the end of a run, since the program's own code switches goroutines too.
func (c *Copy) noteGoroutine() { c.g = c.peek(c.r[tls]) }

func (c *Copy) status(g uint64) uint64 {
	return c.load(c.field(g, "g", "atomicstatus"), 4) &^ goruntime.StatusScanBit
}

func (c *Copy) setStatus(g, status uint64) { c.store(c.field(g, "g", "atomicstatus"), 4, status) }

// makeRunnable leaves out the handler of another request, whose lines and output are not this one's.
func (c *Copy) makeRunnable(g uint64) {
	serves := c.servedBy(g)
	if c.Request == 0 || serves == c.Request || c.peekField(serves, "runtime.LullInbound", "Handler") != g || slices.Contains(c.met, g) {
		c.runnable = append(c.runnable, g)
	}
}

// servedBy returns the request that a goroutine handles or was started by. It is zero in a build with no hooks.
func (c *Copy) servedBy(g uint64) uint64 {
	offset, isWoven := c.program.layout("runtime.g", "lull")
	if !isWoven {
		return 0
	}
	return c.peekField(g+offset, "runtime.LullG", "Serving")
}

// schedule is reached only if some goroutine can run.
func (c *Copy) schedule() bool {
	const mostGoroutines = 10_000
	g := c.runnable[0]
	if c.runnable = c.runnable[1:]; !slices.Contains(c.met, g) {
		c.met = append(c.met, g)
	}
	if c.spend(len(c.met) / 8); len(c.met) > mostGoroutines {
		refuse(ErrLimit, "it runs over %d goroutines", mostGoroutines)
	}
	c.toScheduler()
	c.release(g)
	c.r[ax], c.r[bx], c.r[pc] = g, 0, c.symbol("runtime.execute")
	return true
}

func (c *Copy) yield() bool {
	g := c.r[ax]
	c.setStatus(g, goruntime.StatusRunnable)
	c.setWord(c.field(g, "g", "m"), 0)
	c.runnable = append(c.runnable, g)
	c.toScheduler()
	return true
}

// Goroutines returns the address of the g of each that has run.
func (c *Copy) Goroutines() []uint64 { return c.met }

// leave parks the running goroutine for good. Its stack can still be read.
func (c *Copy) leave(does string, isCall bool) {
	g := c.word(c.field(c.thread, "m", "curg"))
	if g == 0 {
		refuse(ErrOutside, "the runtime %s", does)
	}
	if c.word(c.r[tls]) == g { // or else it noted where it was as it went to the thread's stack
		saved := c.field(g, "g", "sched")
		c.setWord(c.field(saved, "gobuf", "pc"), c.r[pc])
		c.setWord(c.field(saved, "gobuf", "sp"), c.r[sp])
		c.setWord(c.field(saved, "gobuf", "bp"), c.r[bp])
	}
	c.setStatus(g, goruntime.StatusWaiting)
	c.store(c.field(g, "g", "waitreason"), 1, 0)
	c.setWord(c.field(g, "g", "m"), 0)
	c.Stuck = append(c.Stuck, Stuck{G: g, Does: does, IsCall: isCall})
	c.toScheduler()
}

// leaveAtCall is leave for a hook.
func (c *Copy) leaveAtCall(does string, isCall bool) bool {
	c.ret()
	c.leave(does, isCall)
	return true
}

// allocateStack aligns a stack to its size, as the runtime does with small ones.
func (c *Copy) allocateStack() bool {
	const least = 16 << 10 // since moving a stack takes longer than most stretches
	size := max(c.r[ax]&mask(4), least)
	low := (c.allocate(2*size) + size - 1) &^ (size - 1)
	return c.ret(low, low+size)
}

// leaveStack is called once the thread's goroutine has moved to a larger one.
func (c *Copy) leaveStack() bool {
	if g := c.word(c.field(c.thread, "m", "curg")); g != 0 {
		c.moves = append(c.moves, stackMove{low: c.r[ax], high: c.r[bx], newHigh: c.word(g + wordSize)})
		if g == c.first {
			c.low, c.high = c.word(g), c.word(g+wordSize)
		}
	}
	return c.ret()
}

func (c *Copy) weakHandle() bool {
	object := c.r[ax]
	if c.weak[object] == 0 {
		c.weak[object] = c.allocate(wordSize)
		c.setWord(c.weak[object], object)
	}
	return c.ret(c.weak[object])
}

// Elapsed is how far the copy's clock has moved: by a nanosecond for each instruction, and by each wait for a timer.
func (c *Copy) Elapsed() time.Duration { return c.waited + time.Duration(c.Ticks) }

// atTime runs a hook that reads the clock.
func (c *Copy) atTime(read hook) bool {
	then := c.clock()
	defer func() { c.process.Clock = then }()
	c.process.Clock.Wall += int64(c.Elapsed())
	c.process.Clock.Monotonic += int64(c.Elapsed())
	return read(&c.Machine)
}

func fillRandom(c *Copy) bool {
	size := c.r[bx]
	c.writeRandom(c.r[ax], size)
	return c.ret(size, 1)
}

func (c *Copy) writeRandom(addr, size uint64) {
	for i := range size {
		c.spend(1)
		c.store(addr+i, 1, c.nextRandom())
	}
}

// A Timer is one that the copy's own goroutines have set.
type Timer struct {
	Wait time.Duration
	// IsSleep says that it only wakes a goroutine that sleeps.
	IsSleep bool
	// Among counts the timers that were looked at.
	Among int
}

// NextTimer returns the one that would fire first. Those that the process had set before the copy began never fire.
func (c *Copy) NextTimer() (next Timer, ok bool) {
	const entryBytes, zombie = 2 * wordSize, 4
	heap, has := c.program.layout("runtime.timers", "heap")
	if !has {
		return next, false
	}
	heap += c.timers()
	for i := range c.peek(heap + wordSize) {
		t := c.peek(c.peek(heap) + i*entryBytes)
		when := int64(c.peekField(t, "runtime.timer", "when"))
		wait := time.Duration(when-c.process.Clock.Monotonic) - c.Elapsed()
		if when > 0 && c.peekField(t, "runtime.timer", "state")&zombie == 0 && (!ok || wait < next.Wait) {
			next, ok = Timer{Wait: wait, IsSleep: c.peek(c.peekField(t, "runtime.timer", "f")) == c.symbol("runtime.goroutineReady")}, true
		}
	}
	next.Wait, next.Among = max(next.Wait, 0), int(c.peek(heap+wordSize))
	return next, ok
}

func (c *Copy) timers() uint64 {
	offset, _ := c.program.layout("runtime.p", "timers") // with none, NextTimer finds no timer
	return c.peekField(c.thread, "runtime.m", "p") + offset
}

// Await moves the clock of a copy that is Idle on to a timer, which fires in the next Run.
func (c *Copy) Await(t Timer) error {
	c.waited += t.Wait
	return c.try(func() {
		const spillBytes = 8 * wordSize
		c.toScheduler()
		c.r[sp] -= spillBytes
		c.push(c.scheduling)
		c.r[ax], c.r[bx], c.r[cx], c.r[pc] = c.timers(), 0, 0, c.symbol("runtime.(*timers).check")
	})
}
