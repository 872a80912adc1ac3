package goruntime

// A Layout has the addresses of one build's globals, and the offsets of its records' fields.
type Layout struct {
	AllGs, AllGsLength, ModuleData, StatusNames, WaitNames uint64

	G G
	M struct{ SignalG, SystemG, CurrentG, VDSOPC, VDSOSP uint64 }

	Panic struct {
		// SP is that of the frame whose deferred calls are being run. See Deferrer.
		SP      uint64
		fromTop bool
	}
	// Waiter is a goroutine's place in the queue of a channel.
	Waiter struct{ Next, Channel uint64 }
	// ChannelTimer is in a channel, TimerWhen in a timer, and the others in a coroutine.
	ChannelTimer, TimerWhen, CoroutineG, CoroutineFunc uint64

	Heap Heap
}

// G is the layout of a goroutine.
type G struct {
	Size                            uint64
	StackLo, StackHi, M, Status, ID uint64
	LockedM                         uint64
	PC, SP, BP                      uint64
	SyscallPC, SyscallSP, SyscallBP uint64
	WaitReason, WaitSince           uint64
	StartPC, Parent, Panic, Defer   uint64
	SleepTimer, Waiting, Coroutine  uint64
}

// Tables says where one process has its table of arenas and its slice of all goroutines. A host can find these.
type Tables struct {
	Arenas, AllGs uint64
	G             *G
}

// Heap says where the allocator and the collector keep their records.
type Heap struct {
	Arenas, SweepGen, Cycles uint64 // addresses
	SpanSize                 uint64
	// The rest of a span is at the constants' offsets.
	SpanFreeIndex, SpanSweepGen uint64
}

// Read describes a build's runtime. It fails if anything is missing, or not where a constant says.
func Read(symbols Symbols) (*Layout, error) {
	r := &lookup{symbols: symbols}
	l := &Layout{
		AllGs: r.addr("runtime.allgs"), AllGsLength: r.addr("runtime.allglen"), ModuleData: r.addr("runtime.firstmoduledata"),
		StatusNames: r.addr("runtime.gStatusStrings"), WaitNames: r.addr("runtime.waitReasonStrings"),
	}
	_, g := r.global("runtime.g0")
	l.G = r.goroutine(g)

	_, m := r.field(g, "m")
	l.M.SignalG, l.M.SystemG, l.M.CurrentG = r.offset(m, "gsignal"), r.offset(m, "g0"), r.offset(m, "curg")
	l.M.VDSOPC, l.M.VDSOSP = r.offset(m, "vdsoPC"), r.offset(m, "vdsoSP")

	_, unwinding := r.field(g, "_panic")
	at, sp := r.field(unwinding, "sp")
	l.Panic.SP, l.Panic.fromTop = at, sp != nil && sp.Name() == "runtime.stackOff" // from Go 1.28

	_, waiter := r.field(g, "waiting")
	_, timer := r.field(g, "timer")
	_, coroutine := r.field(g, "coroarg")
	l.Waiter.Next, l.Waiter.Channel = r.offset(waiter, "waitlink"), r.offset(waiter, "c")
	l.TimerWhen, l.CoroutineG, l.CoroutineFunc = r.offset(timer, "when"), r.offset(coroutine, "gp"), r.offset(coroutine, "f")
	if channel := symbols.Type("runtime.hchan"); channel != nil {
		l.ChannelTimer = r.offset(channel, "timer")
	} else {
		r.fail("there is no runtime.hchan")
	}

	_, span := r.global("runtime.emptymspan")
	l.Heap = Heap{
		Arenas: r.member("runtime.mheap_", "arenas"), SweepGen: r.member("runtime.mheap_", "sweepgen"), Cycles: r.member("runtime.work", "cycles"),
		SpanSize: sizeOf(span), SpanFreeIndex: r.offset(span, "freeindex"), SpanSweepGen: r.offset(span, "sweepgen"),
	}
	r.checkConstants()
	return l, r.err
}

func (l *lookup) goroutine(g Type) G {
	at := func(path string) uint64 { return l.offset(g, path) }
	return G{
		Size: sizeOf(g), StackLo: at("stack.lo"), StackHi: at("stack.hi"), M: at("m"), Status: at("atomicstatus"), ID: at("goid"),
		LockedM: at("lockedm"), PC: at("sched.pc"), SP: at("sched.sp"), BP: at("sched.bp"),
		SyscallPC: at("syscallpc"), SyscallSP: at("syscallsp"), SyscallBP: at("syscallbp"),
		WaitReason: at("waitreason"), WaitSince: at("waitsince"), StartPC: at("startpc"), Parent: at("parentGoid"), Panic: at("_panic"), Defer: at("_defer"),
		SleepTimer: at("timer"), Waiting: at("waiting"), Coroutine: at("coroarg"),
	}
}

// Deferrer turns the word at Panic.SP into an address, given the top of the goroutine's stack.
func (l *Layout) Deferrer(word, stackHi uint64) uint64 {
	if l.Panic.fromTop {
		return stackHi - word
	}
	return word
}
