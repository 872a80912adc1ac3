//go:build ignore

package runtime

// The kernel knows only real time. So a system call that tells the time is corrected, and one that
// waits is repeated until the fleet's clock has reached its deadline. All of this runs on the system
// stack, and often with no P, so it allocates nothing and writes no pointer.

import "unsafe"

// LullSyscall is a system call.
type LullSyscall struct {
	Trap uintptr
	Args [6]uintptr
}

// The numbers on amd64.
const (
	lullClose, lullPoll, lullIoctl, lullSelect, lullNanosleep                 = 3, 7, 16, 23, 35
	lullGetitimer, lullAlarm, lullSetitimer, lullExecve                       = 36, 37, 38, 59
	lullGettimeofday, lullSysinfo, lullTimes, lullSigtimedwait, lullAdjtimex  = 96, 99, 100, 128, 159
	lullTime, lullFutex, lullIoGetevents, lullSemtimedop                      = 201, 202, 208, 220
	lullTimerCreate, lullTimerSettime, lullTimerGettime, lullTimerDelete      = 222, 223, 224, 226
	lullClockGettime, lullClockNanosleep, lullEpollWait                       = 228, 230, 232
	lullMqTimedsend, lullMqTimedreceive, lullPselect, lullPpoll               = 242, 243, 270, 271
	lullEpollPwait, lullTimerfdCreate, lullTimerfdSettime, lullTimerfdGettime = 281, 283, 286, 287
	lullClockAdjtime, lullIoPgetevents, lullEpollPwait2                       = 305, 333, 441
	lullFutexWaitv, lullFutexWait                                             = 449, 455

	lullRealtime, lullMonotonic, lullBoottime = 0, 1, 7

	lullEAGAIN, lullETIMEDOUT = 11, 110
)

// The nanoseconds in the second field of a timespec and of a timeval. Milliseconds come as a plain number.
const lullNanos, lullMicros, lullMillis = 1, 1e3, 1e6

// LullIsTimed reports whether a call must go through LullTimed. That makes its own on the system stack.
//
//go:nosplit
func LullIsTimed(trap uintptr) bool {
	if trap < lullClose { // reads and writes
		return false
	}
	switch trap {
	case lullClose, lullExecve:
		if lullTimers.first == 0 {
			return false
		}
	case lullGettimeofday, lullSysinfo, lullTimes, lullAdjtimex, lullTime, lullClockGettime, lullClockAdjtime,
		lullPoll, lullSelect, lullNanosleep, lullSigtimedwait, lullFutex, lullIoGetevents, lullSemtimedop, lullClockNanosleep,
		lullEpollWait, lullMqTimedsend, lullMqTimedreceive, lullPselect, lullPpoll, lullEpollPwait, lullIoPgetevents,
		lullEpollPwait2, lullFutexWaitv, lullFutexWait,
		lullGetitimer, lullAlarm, lullSetitimer, lullTimerCreate, lullTimerSettime, lullTimerGettime, lullTimerDelete,
		lullTimerfdCreate, lullTimerfdSettime, lullTimerfdGettime:
	default:
		return false
	}
	// The thread of a fork or a signal handler may have no g, or another's.
	gp := getg()
	return LullActive() && gp != nil && gp == gp.m.curg && !gp.m.lullForking
}

// lullKernel makes a call as it is. It returns the result, or an error's number negated.
var lullKernel uintptr // a func(LullSyscall) int that is no closure, so the collector need not see it

func (c LullSyscall) run() int { return (*(*func(LullSyscall) int)(unsafe.Pointer(&lullKernel)))(c) }

func lullCallKernel(trap, a1, a2, a3, a4 uintptr) int {
	return LullSyscall{trap, [6]uintptr{a1, a2, a3, a4}}.run()
}

// LullTimed makes a call by the fleet's clock.
//
//go:nosplit
func LullTimed(c *LullSyscall, kernel func(LullSyscall) int) (result int) {
	LullBeforeSyscall(c.Trap)
	if lullKernel == 0 {
		lullKernel = *(*uintptr)(unsafe.Pointer(&kernel))
	}
	systemstack(func() { result = c.timed() })
	return result
}

func (c *LullSyscall) timed() int {
	const absolute = 1 // TIMER_ABSTIME
	w := lullWait{clock: lullMonotonic, unit: lullNanos}
	switch a := &c.Args; c.Trap {
	case lullGettimeofday, lullSysinfo, lullTimes, lullAdjtimex, lullTime, lullClockGettime, lullClockAdjtime:
		return c.correctTime(c.run())
	case lullPoll:
		w.arg, w.unit = 2, lullMillis
	case lullEpollWait, lullEpollPwait:
		w.arg, w.unit = 3, lullMillis
	case lullSelect:
		w.arg, w.unit, w.rest = 4, lullMicros, a[4]
	case lullPselect:
		w.arg, w.rest = 4, a[4]
	case lullPpoll:
		w.arg, w.rest = 2, a[2]
	case lullEpollPwait2:
		w.arg = 3
	case lullIoGetevents, lullIoPgetevents:
		w.arg = 4
	case lullNanosleep:
		w.rest, w.restIfCut = a[1], true
	case lullClockNanosleep:
		if w.arg, w.clock, w.absolute = 2, int32(a[0]), a[1]&absolute != 0; !w.absolute {
			w.rest, w.restIfCut = a[3], true
		}
	case lullSigtimedwait:
		w.arg, w.timedOut = 2, -lullEAGAIN
	case lullSemtimedop:
		w.arg, w.timedOut = 3, -lullEAGAIN
	case lullMqTimedsend, lullMqTimedreceive:
		w.arg, w.clock, w.absolute, w.timedOut = 4, lullRealtime, true, -lullETIMEDOUT
	case lullFutexWaitv:
		w.arg, w.clock, w.absolute, w.timedOut = 3, int32(a[4]), true, -lullETIMEDOUT
	case lullFutexWait:
		w.arg, w.clock, w.absolute, w.timedOut = 4, int32(a[5]), true, -lullETIMEDOUT
	case lullFutex:
		const wait, lockPI, waitBitset, waitRequeuePI, lockPI2, private, realtime = 0, 6, 9, 11, 13, 128, 256
		op := int32(a[1]) &^ (private | realtime)
		if op != wait && op != lockPI && op != waitBitset && op != waitRequeuePI && op != lockPI2 {
			return c.run()
		}
		if w.arg, w.absolute, w.timedOut = 3, op != wait, -lullETIMEDOUT; op == lockPI || a[1]&realtime != 0 {
			w.clock = lullRealtime
		}
	default:
		return c.onTimer()
	}
	return w.make(*c)
}

// lullIsFleetClock leaves out the clocks that count CPU time.
func lullIsFleetClock(id int32) bool { return id >= 0 && id <= 11 && id != 2 && id != 3 && id != 10 }

// lullNow reads one of the fleet's clocks, on the system stack.
func lullNow(clock int32) int64 {
	if clock == lullMonotonic || vdsoClockgettimeSym == 0 {
		return nanotime()
	}
	// Go passes its fourth and fifth arguments in DI and SI, where C takes its first two.
	var now lullTimespec
	code := &vdsoClockgettimeSym
	(*(*func(_, _, _, clock, now uintptr))(noescape(unsafe.Pointer(&code))))(0, 0, 0, uintptr(clock), uintptr(unsafe.Pointer(&now)))
	return now.nanoseconds(lullNanos)
}

// lullRealNow reads the kernel's monotonic clock. It returns zero if that is forbidden.
func lullRealNow() int64 {
	var now lullTimespec
	lullCallKernel(lullClockGettime, lullMonotonic, uintptr(unsafe.Pointer(&now)), 0, 0)
	return now.nanoseconds(lullNanos)
}

// A lullTimespec is a timespec or a timeval.
type lullTimespec struct{ seconds, fraction int64 }

func lullTimeAt(addr uintptr) *lullTimespec { return (*lullTimespec)(unsafe.Pointer(addr)) }

func (t lullTimespec) nanoseconds(unit int64) int64 { return t.seconds*1e9 + t.fraction*unit }

// isUsable leaves to the kernel a time that it refuses, or that is too far off to matter.
func (t lullTimespec) isUsable(unit int64) bool {
	return t.seconds >= 0 && t.seconds < 1<<32 && t.fraction >= 0 && t.fraction < 1e9/unit
}

// lullTimeOf rounds down.
func lullTimeOf(nanoseconds, unit int64) lullTimespec {
	return lullTimespec{nanoseconds / 1e9, nanoseconds % 1e9 / unit}
}

// correctTime follows the call itself, so the kernel has checked its arguments.
func (c *LullSyscall) correctTime(result int) int {
	const timexStatus, timexTime, inNanoseconds, clockTick = 40, 72, 0x2000, 1e7
	a := &c.Args
	if result < 0 {
		return result
	}
	switch c.Trap {
	case lullClockGettime:
		if clock := int32(a[0]); lullIsFleetClock(clock) {
			*lullTimeAt(a[1]) = lullTimeOf(lullNow(clock), lullNanos)
		}
	case lullGettimeofday:
		if a[0] != 0 {
			*lullTimeAt(a[0]) = lullTimeOf(lullNow(lullRealtime), lullMicros)
		}
	case lullTime:
		if result = int(lullNow(lullRealtime) / 1e9); a[0] != 0 {
			*(*int)(unsafe.Pointer(a[0])) = result
		}
	case lullSysinfo:
		*(*int64)(unsafe.Pointer(a[0])) = (lullNow(lullBoottime) + 1e9 - 1) / 1e9
	case lullTimes:
		result = int(nanotime() / clockTick)
	case lullAdjtimex, lullClockAdjtime:
		timex, unit := a[0], int64(lullMicros)
		if c.Trap == lullClockAdjtime {
			if timex = a[1]; int32(a[0]) != lullRealtime {
				break
			}
		}
		if *(*int32)(unsafe.Pointer(timex + timexStatus))&inNanoseconds != 0 {
			unit = lullNanos
		}
		*lullTimeAt(timex + timexTime) = lullTimeOf(lullNow(lullRealtime), unit)
	}
	return result
}

// A lullWait says how a call takes its timeout.
type lullWait struct {
	arg       int
	unit      int64
	clock     int32
	absolute  bool
	timedOut  int     // the result when the time is up
	rest      uintptr // where the time that is left goes, if anywhere
	restIfCut bool    // only if a signal ends the wait
}

// timeout returns the call's, in nanoseconds. It is not positive if the kernel is to have the call as it is.
func (w *lullWait) timeout(c *LullSyscall) int64 {
	given := c.Args[w.arg]
	switch {
	case w.unit == lullMillis:
		return int64(int32(given)) * lullMillis
	case given < minLegalPointer || !lullIsFleetClock(w.clock) || !lullTimeAt(given).isUsable(w.unit):
		return 0
	}
	return lullTimeAt(given).nanoseconds(w.unit)
}

// lullRealWait returns how long the kernel may wait for some fleet time. Even a slow clock may
// speed up at any moment, and a catch-up runs it 4% fast. To gain under a millisecond is not worth a second wait.
func lullRealWait(left int64) int64 {
	if gain := left / 26; gain >= lullMillis {
		return left - gain
	}
	return left
}

func (w *lullWait) make(c LullSyscall) (result int) {
	const shortest = 100e3 // of the repeats, which a slow clock would otherwise make without end
	deadline := w.timeout(&c)
	var sets lullSets
	if deadline <= 0 || !sets.save(&c) {
		return c.run()
	}
	left := deadline
	if now := lullNow(w.clock); w.absolute {
		left = max(0, deadline-now)
	} else {
		deadline += now
	}
	for {
		var passed lullTimespec
		var began int64
		left = lullRealWait(left)
		if w.absolute {
			lullCallKernel(lullClockGettime, uintptr(w.clock), uintptr(unsafe.Pointer(&passed)), 0, 0)
		}
		passed = lullTimeOf(passed.nanoseconds(lullNanos)+left+w.unit-1, w.unit)
		if c.Args[w.arg] = uintptr(unsafe.Pointer(&passed)); w.unit == lullMillis {
			c.Args[w.arg] = uintptr((left + lullMillis - 1) / lullMillis)
		}
		if c.Trap == lullSemtimedop {
			began = lullRealNow()
		}
		if result = c.run(); result != w.timedOut && w.rest == 0 {
			return result
		}
		if began != 0 && lullRealNow()-began < left/2 { // IPC_NOWAIT gives the error of a timeout, but sooner
			return result
		}
		if left = deadline - lullNow(w.clock); left <= 0 || result != w.timedOut {
			break
		}
		left = max(left, shortest)
		sets.restore(&c)
	}
	if w.rest >= minLegalPointer && (!w.restIfCut || result == -_EINTR) {
		*lullTimeAt(w.rest) = lullTimeOf(max(0, left), w.unit)
	}
	return result
}

// lullSets is a copy of a select's descriptors, which a timeout clears.
type lullSets struct {
	saved [3][1024 / 64]uint64 // as in an FdSet
	words int
}

// save reports false if there are too many.
func (s *lullSets) save(c *LullSyscall) bool {
	if c.Trap != lullSelect && c.Trap != lullPselect {
		return true
	}
	if s.words = (int(int32(c.Args[0])) + 63) / 64; s.words < 0 || s.words > len(s.saved[0]) {
		return false
	}
	for i := range s.saved {
		copy(s.saved[i][:], s.given(c, i))
	}
	return true
}

func (s *lullSets) restore(c *LullSyscall) {
	for i := range s.saved {
		copy(s.given(c, i), s.saved[i][:])
	}
}

func (s *lullSets) given(c *LullSyscall, i int) []uint64 {
	if s.words == 0 || c.Args[1+i] < minLegalPointer {
		return nil
	}
	return unsafe.Slice((*uint64)(unsafe.Pointer(c.Args[1+i])), s.words)
}
