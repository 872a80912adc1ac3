//go:build ignore

package runtime

// Alarms, POSIX timers and timerfds. The kernel's timer stays disarmed, and a thread
// makes it fire when the fleet's clock gets there. So its signal or readiness is still the kernel's.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// A lullTimer is never freed. One whose setter is zero is used again.
type lullTimer struct {
	next               uintptr
	setter             uintptr // the call that sets it
	id                 int32
	clock              int32
	deadline, interval int64  // a deadline of zero is disarmed
	unread             uint64 // the expirations that a timerfd has been given since it was last read
	lent               bool   // the kernel counts it, for an exec that is under way
}

var lullTimers struct {
	lock    mutex // guards the list
	first   uintptr
	changes uint32 // the keeper's futex
	kept    uint32 // the keeper has been started
}

// lullInherited is written by the agent, if an alarm has come through the exec. The pointer puts it in the data section.
var lullInherited = struct {
	magic              [16]byte
	deadline, interval uint64
	_                  *byte
}{magic: [16]byte{'l', 'u', 'l', 'l', ' ', 'a', 'l', 'a', 'r', 'm', ' ', 'w', 'o', 'r', 'd', 's'}}

// LullInheritedAlarm returns the nanoseconds until that alarm, or zero if there is none.
func LullInheritedAlarm() (left, interval int64) {
	deadline := int64(atomic.Load64(&lullInherited.deadline))
	if deadline == 0 {
		return 0, 0
	}
	return max(lullMicros, deadline-nanotime()), int64(atomic.Load64(&lullInherited.interval))
}

// A lullSetting is an itimerspec or an itimerval.
type lullSetting struct{ interval, value lullTimespec }

func lullTimerAt(addr uintptr) *lullTimer { return (*lullTimer)(unsafe.Pointer(addr)) }

// LullBeforeSyscall starts the keeper. That takes a P, so it comes before a goroutine gives its own up.
//
//go:nosplit
func LullBeforeSyscall(trap uintptr) {
	if trap != lullTimerfdSettime && trap != lullTimerSettime && trap != lullSetitimer && trap != lullAlarm {
		return
	}
	if lullTimers.kept == 0 && LullIsTimed(trap) && readgstatus(getg())&^_Gscan == _Grunning {
		systemstack(lullStartKeeper)
	}
}

func lullStartKeeper() {
	if atomic.Cas(&lullTimers.kept, 0, 1) {
		newm(lullKeepTimers, nil, -1)
	}
}

func lullKeepTimers() {
	const shortest = 100e3
	// As sysmon does. A thread that was discounted before it existed would hide one that runs from checkdead.
	lock(&sched.lock)
	sched.nmsys++
	checkdead()
	unlock(&sched.lock)
	for {
		changes, sleep := atomic.Load(&lullTimers.changes), int64(-1)
		lock(&lullTimers.lock)
		for t := lullTimerAt(lullTimers.first); t != nil; t = lullTimerAt(t.next) {
			if t.deadline != 0 {
				if left := t.fireIfDue(); left > 0 && (sleep < 0 || left < sleep) {
					sleep = max(left, shortest)
				}
			}
		}
		unlock(&lullTimers.lock)
		futexsleep(&lullTimers.changes, changes, lullRealWait(sleep))
	}
}

// fireIfDue returns the time until it next is, or zero.
func (t *lullTimer) fireIfDue() int64 {
	now, count := lullNow(t.clock), int64(1)
	if now < t.deadline {
		return t.deadline - now
	}
	if t.interval > 0 {
		count += (now - t.deadline) / t.interval
		t.deadline += count * t.interval
	} else {
		t.deadline = 0
	}
	if t.setter != lullTimerfdSettime || !t.addTicks(uint64(count)) {
		t.setInKernel(0, lullSetting{value: lullTimespec{0, 1}})
	}
	return max(0, t.deadline-now)
}

// addTicks makes a timerfd readable. It fails on a kernel without checkpoint and restore.
func (t *lullTimer) addTicks(count uint64) bool {
	const readable, setTicks = 1, 0x40085400
	asked := struct {
		fd          int32
		events, got int16
	}{fd: t.id, events: readable}
	if lullCallKernel(lullPoll, uintptr(unsafe.Pointer(&asked)), 1, 0, 0) != 1 {
		t.unread = 0
	} else {
		t.takeUnread()
	}
	t.unread += count
	return lullCallKernel(lullIoctl, uintptr(t.id), setTicks, uintptr(unsafe.Pointer(&t.unread)), 0) == 0
}

// takeUnread keeps the program from getting expirations both now and as part of the next count.
// For a blocking descriptor, that takes Linux 6.10 and a call that no seccomp filter forbids.
func (t *lullTimer) takeUnread() {
	const read, fcntl, getFlags = 0, 72, 3
	var setting lullSetting
	if lullCallKernel(lullTimerfdGettime, uintptr(t.id), uintptr(unsafe.Pointer(&setting)), 0, 0) != 0 { // it was closed unseen
		return
	}
	if flags := lullCallKernel(fcntl, uintptr(t.id), getFlags, 0, 0); flags > 0 && flags&_O_NONBLOCK != 0 {
		t.unread = 0
		lullCallKernel(read, uintptr(t.id), uintptr(unsafe.Pointer(&t.unread)), 8, 0)
		return
	}
	const preadv2, noWait = 327, 8
	if lullCore.Forbidden == 0 || *(*byte)(unsafe.Pointer(lullCore.Forbidden + preadv2/8))>>(preadv2%8)&1 != 0 {
		return
	}
	vector := [2]uintptr{uintptr(unsafe.Pointer(&t.unread)), 8}
	if (LullSyscall{preadv2, [6]uintptr{uintptr(t.id), uintptr(unsafe.Pointer(&vector)), 1, ^uintptr(0), 0, noWait}}).run() == -_EAGAIN {
		t.unread = 0
	}
}

func (t *lullTimer) unit() int64 {
	if t.setter == lullSetitimer {
		return lullMicros
	}
	return lullNanos
}

func (t *lullTimer) setInKernel(flags uintptr, s lullSetting) int {
	if t.setter == lullSetitimer {
		return lullCallKernel(t.setter, uintptr(t.id), uintptr(unsafe.Pointer(&s)), 0, 0)
	}
	return lullCallKernel(t.setter, uintptr(t.id), flags, uintptr(unsafe.Pointer(&s)), 0)
}

func (t *lullTimer) setting() (s lullSetting) {
	if s.interval = lullTimeOf(t.interval, t.unit()); t.deadline != 0 {
		s.value = lullTimeOf(max(t.unit(), t.deadline-lullNow(t.clock)), t.unit())
	}
	return s
}

// lullFindTimer returns nil for one that was not made here, or that counts CPU time.
func lullFindTimer(setter uintptr, id int32) *lullTimer {
	t := lullTimerAt(lullTimers.first)
	for t != nil && (t.setter != setter || t.id != id) {
		t = lullTimerAt(t.next)
	}
	return t
}

func lullAddTimer(setter uintptr, id, clock int32) *lullTimer {
	t := lullFindTimer(setter, id) // a descriptor may have been closed unseen
	if t == nil {
		t = lullFindTimer(0, 0)
	}
	if t == nil {
		t = (*lullTimer)(persistentalloc(unsafe.Sizeof(*t), 8, &memstats.other_sys))
		t.next, lullTimers.first = lullTimers.first, uintptr(unsafe.Pointer(t))
	}
	*t = lullTimer{next: t.next, setter: setter, id: id, clock: clock}
	return t
}

// handOver leaves a timer to the kernel, for whatever outlives this descriptor.
func (t *lullTimer) handOver() {
	if t == nil {
		return
	}
	if t.deadline != 0 {
		t.setKeepingTicks(t.setting())
	}
	*t = lullTimer{next: t.next}
}

// setKeepingTicks sets the kernel's timer, without losing the expirations that a timerfd has.
func (t *lullTimer) setKeepingTicks(s lullSetting) {
	if t.setter == lullTimerfdSettime {
		t.addTicks(0) // which leaves in unread what setting the timer is about to clear
	}
	if unread := t.unread; t.setInKernel(0, s) == 0 && unread != 0 {
		t.unread = 0
		t.addTicks(unread)
	}
}

// lullLendTimers leaves to the kernel the timers that outlive an exec.
func lullLendTimers() {
	for t := lullTimerAt(lullTimers.first); t != nil; t = lullTimerAt(t.next) {
		if t.deadline != 0 && (t.setter == lullSetitimer || t.setter == lullTimerfdSettime) {
			t.setKeepingTicks(t.setting())
			t.deadline, t.lent = 0, true
		}
	}
}

// lullReclaimTimers takes them back after a failed exec, with the time that the kernel has left of each.
func lullReclaimTimers() {
	for t := lullTimerAt(lullTimers.first); t != nil; t = lullTimerAt(t.next) {
		if !t.lent {
			continue
		}
		var rest lullSetting
		getter := uintptr(lullTimerfdGettime)
		if t.setter == lullSetitimer {
			getter = lullGetitimer
		}
		t.lent = false
		lullCallKernel(getter, uintptr(t.id), uintptr(unsafe.Pointer(&rest)), 0, 0)
		if left := rest.value.nanoseconds(t.unit()); left != 0 {
			t.setKeepingTicks(lullSetting{})
			t.deadline = lullNow(t.clock) + left
		}
	}
	lullWakeKeeper()
}

func lullWakeKeeper() {
	atomic.Xadd(&lullTimers.changes, 1)
	futexwakeup(&lullTimers.changes, 1)
}

func (c *LullSyscall) onTimer() int {
	lock(&lullTimers.lock)
	result, done := c.onTimerLocked()
	unlock(&lullTimers.lock)
	if done {
		return result
	}
	result = c.run()
	if c.Trap == lullExecve {
		lock(&lullTimers.lock)
		lullReclaimTimers()
		unlock(&lullTimers.lock)
	}
	return result
}

// onTimerLocked reports false if the kernel has yet to be given the call.
func (c *LullSyscall) onTimerLocked() (result int, done bool) {
	const realAlarm = 0 // ITIMER_REAL
	a, id := &c.Args, int32(c.Args[0])
	switch c.Trap {
	case lullClose:
		lullFindTimer(lullTimerfdSettime, id).handOver()
	case lullTimerDelete:
		if t := lullFindTimer(lullTimerSettime, id); t != nil {
			*t = lullTimer{next: t.next}
		}
	case lullExecve:
		lullLendTimers()
	case lullTimerfdCreate, lullTimerCreate:
		if result = c.run(); result >= 0 && lullIsFleetClock(id) && c.Trap == lullTimerCreate {
			lullAddTimer(lullTimerSettime, *(*int32)(unsafe.Pointer(a[2])), id)
		} else if result >= 0 && lullIsFleetClock(id) {
			lullAddTimer(lullTimerfdSettime, int32(result), id)
		}
		return result, true
	case lullTimerfdSettime, lullTimerSettime:
		return lullFindTimer(c.Trap, id).set(a[1], a[2], a[3])
	case lullTimerfdGettime:
		return lullFindTimer(lullTimerfdSettime, id).get(c)
	case lullTimerGettime:
		return lullFindTimer(lullTimerSettime, id).get(c)
	case lullGetitimer:
		return lullFindTimer(lullSetitimer, id).get(c)
	case lullSetitimer:
		if id == realAlarm {
			return lullAlarmTimer().set(0, a[1], a[2])
		}
	case lullAlarm:
		var old lullSetting
		wanted := lullSetting{value: lullTimespec{seconds: int64(uint32(a[0]))}}
		_, done = lullAlarmTimer().set(0, uintptr(unsafe.Pointer(&wanted)), uintptr(unsafe.Pointer(&old)))
		if left := old.value; left.seconds == 0 && left.fraction > 0 || left.fraction >= 500e3 { // as the kernel rounds
			old.value.seconds++
		}
		return int(old.value.seconds), done
	}
	return 0, false
}

func lullAlarmTimer() *lullTimer {
	if t := lullFindTimer(lullSetitimer, 0); t != nil {
		return t
	}
	return lullAddTimer(lullSetitimer, 0, lullMonotonic)
}

func (t *lullTimer) get(c *LullSyscall) (result int, done bool) {
	if t == nil {
		return 0, false
	}
	if result = c.run(); result == 0 && t.deadline != 0 {
		*(*lullSetting)(unsafe.Pointer(c.Args[1])) = t.setting()
	}
	return result, true
}

// set takes the addresses of the new setting, and of the place for the old one.
func (t *lullTimer) set(flags, given, old uintptr) (result int, done bool) {
	const absolute = 1
	if t == nil {
		return 0, false
	}
	t.lent = false
	var wanted lullSetting
	if given >= minLegalPointer {
		wanted = *(*lullSetting)(unsafe.Pointer(given))
	}
	if given < minLegalPointer || !wanted.value.isUsable(t.unit()) || !wanted.interval.isUsable(t.unit()) || lullTimers.kept == 0 {
		t.deadline = 0 // the kernel refuses it, or keeps it
		return 0, false
	}
	if result = t.setInKernel(flags, lullSetting{}); result < 0 {
		return result, true
	}
	if old >= minLegalPointer {
		*(*lullSetting)(unsafe.Pointer(old)) = t.setting()
	}
	t.deadline, t.interval, t.unread = wanted.value.nanoseconds(t.unit()), wanted.interval.nanoseconds(t.unit()), 0
	if t.deadline != 0 && flags&absolute == 0 {
		t.deadline += lullNow(t.clock)
	}
	lullWakeKeeper()
	return 0, true
}
