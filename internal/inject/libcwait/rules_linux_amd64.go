package libcwait

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/sandbox"
	"lull.example/lull/internal/inject/x86"
)

// A rule tells the hook what to do with one system call.
type rule struct {
	handler  uint16 // offset in the hook's code; 0 leaves the call alone
	unit     uint16 // nanoseconds in the second field of a time, or milliseconds
	arg      uint8  // which argument is the timeout, or the timer's new setting
	rest     int8   // which argument receives the time that is left, or none
	timedOut int8   // what the call returns when the time is up
	timer    uint8  // the kind of timer
}

const (
	milliseconds = 0 // the time is an int, not a pointer
	timespecUnit = 1
	timevalUnit  = 1000

	none = -1

	alarmTimer = 1
	posixTimer = 2
	fdTimer    = 3

	// inheritCall is no system call: the hook's start routine uses the number.
	inheritCall = 400
	callCount   = unix.SYS_FUTEX_WAIT + 1
)

// routines holds addresses of routines in hook_linux_amd64.s, in their order there.
type routines struct {
	data, hook, start                                        *byte
	relative, wallDeadline, selectSets                       *byte
	sleep, futex, futexVector                                *byte
	create, remove, set, get, alarm, inherit, changeIdentity *byte
	clockTime, dayTime, seconds, adjust, ticks, uptime       *byte
	closeTimer, leaveTimers, overrun, exec, unmap, advise    *byte
	filter, alone, setAction, end                            *byte
}

// linked is set by the assembly, whose routines can be moved as one.
var linked routines

func offsetOf(routine *byte) uint16 { return uint16(len(x86.Between(linked.data, routine))) }

var rules = func() (table [callCount]rule) {
	wait := func(number int, handler *byte, unit uint16, arg uint8, rest int8, timedOut unix.Errno) {
		table[number] = rule{handler: offsetOf(handler), unit: unit, arg: arg, rest: rest, timedOut: -int8(timedOut)}
	}
	wait(unix.SYS_POLL, linked.relative, milliseconds, 2, none, 0)
	wait(unix.SYS_PPOLL, linked.relative, timespecUnit, 2, 2, 0)
	wait(unix.SYS_SELECT, linked.selectSets, timevalUnit, 4, 4, 0)
	wait(unix.SYS_PSELECT6, linked.selectSets, timespecUnit, 4, 4, 0)
	wait(unix.SYS_EPOLL_WAIT, linked.relative, milliseconds, 3, none, 0)
	wait(unix.SYS_EPOLL_PWAIT, linked.relative, milliseconds, 3, none, 0)
	wait(unix.SYS_EPOLL_PWAIT2, linked.relative, timespecUnit, 3, none, 0)
	wait(unix.SYS_IO_GETEVENTS, linked.relative, timespecUnit, 4, none, 0)
	wait(unix.SYS_IO_PGETEVENTS, linked.relative, timespecUnit, 4, none, 0)
	wait(unix.SYS_FUTEX_WAIT, linked.futexVector, timespecUnit, 4, none, unix.ETIMEDOUT)
	wait(unix.SYS_NANOSLEEP, linked.relative, timespecUnit, 0, 1, 0)
	wait(unix.SYS_CLOCK_NANOSLEEP, linked.sleep, timespecUnit, 2, 3, 0)
	wait(unix.SYS_FUTEX, linked.futex, timespecUnit, 3, none, unix.ETIMEDOUT)
	wait(unix.SYS_FUTEX_WAITV, linked.futexVector, timespecUnit, 3, none, unix.ETIMEDOUT)
	wait(unix.SYS_RT_SIGTIMEDWAIT, linked.relative, timespecUnit, 2, none, unix.EAGAIN)
	wait(unix.SYS_SEMTIMEDOP, linked.relative, timespecUnit, 3, none, unix.EAGAIN)
	wait(unix.SYS_MQ_TIMEDSEND, linked.wallDeadline, timespecUnit, 4, none, unix.ETIMEDOUT)
	wait(unix.SYS_MQ_TIMEDRECEIVE, linked.wallDeadline, timespecUnit, 4, none, unix.ETIMEDOUT)

	timer := func(number int, handler *byte, kind uint8, unit uint16, arg uint8) {
		table[number] = rule{handler: offsetOf(handler), unit: unit, arg: arg, timer: kind}
	}
	timer(unix.SYS_ALARM, linked.alarm, alarmTimer, timevalUnit, 0)
	timer(inheritCall, linked.inherit, alarmTimer, timevalUnit, 0)
	timer(unix.SYS_SETITIMER, linked.set, alarmTimer, timevalUnit, 1)
	timer(unix.SYS_GETITIMER, linked.get, alarmTimer, timevalUnit, 0)
	timer(unix.SYS_TIMER_CREATE, linked.create, posixTimer, timespecUnit, 0)
	timer(unix.SYS_TIMER_DELETE, linked.remove, posixTimer, timespecUnit, 0)
	timer(unix.SYS_TIMER_SETTIME, linked.set, posixTimer, timespecUnit, 2)
	timer(unix.SYS_TIMER_GETTIME, linked.get, posixTimer, timespecUnit, 0)
	timer(unix.SYS_TIMER_GETOVERRUN, linked.overrun, posixTimer, timespecUnit, 0)
	timer(unix.SYS_TIMERFD_CREATE, linked.create, fdTimer, timespecUnit, 0)
	timer(unix.SYS_TIMERFD_SETTIME, linked.set, fdTimer, timespecUnit, 2)
	timer(unix.SYS_TIMERFD_GETTIME, linked.get, fdTimer, timespecUnit, 0)

	timer(unix.SYS_CLOSE, linked.closeTimer, fdTimer, timespecUnit, 0)
	timer(unix.SYS_EXIT_GROUP, linked.leaveTimers, fdTimer, timespecUnit, 0)
	timer(unix.SYS_EXECVE, linked.exec, fdTimer, timespecUnit, 0)
	timer(unix.SYS_EXECVEAT, linked.exec, fdTimer, timespecUnit, 0)

	for _, number := range []int{unix.SYS_SETUID, unix.SYS_SETREUID, unix.SYS_SETRESUID} {
		table[number] = rule{handler: offsetOf(linked.changeIdentity)}
	}
	for number, handler := range map[int]*byte{
		unix.SYS_CLOCK_GETTIME: linked.clockTime, unix.SYS_GETTIMEOFDAY: linked.dayTime, unix.SYS_TIME: linked.seconds,
		unix.SYS_ADJTIMEX: linked.adjust, unix.SYS_TIMES: linked.ticks, unix.SYS_SYSINFO: linked.uptime,
		unix.SYS_SECCOMP: linked.filter, unix.SYS_PRCTL: linked.filter, unix.SYS_UNSHARE: linked.alone, unix.SYS_SETNS: linked.alone,
		unix.SYS_MUNMAP: linked.unmap, unix.SYS_MADVISE: linked.advise, unix.SYS_RT_SIGACTION: linked.setAction,
	} {
		table[number] = rule{handler: offsetOf(handler)}
	}
	table[unix.SYS_CLOCK_ADJTIME] = rule{handler: offsetOf(linked.adjust), arg: 1}
	return table
}()

// onlyByNumber has the calls that are hooked only in routines like syscall(), which make any call.
var onlyByNumber = []int64{unix.SYS_EXECVE, unix.SYS_EXECVEAT, unix.SYS_MUNMAP}

// What follows is shared with the assembly through go_asm.h.

//nolint:unused // the assembly uses these
const (
	second   = int64(time.Second)
	fullRate = clock.FullRate
	// A wait is cut into slices. These are the shortest while the clock is
	// off its full rate, and while it stands; a wait can end that much late.
	shortestSlice = int64(100 * time.Microsecond)
	standingSlice = int64(2 * time.Millisecond)
	// longestStanding is the longest while it stands. A hold that a dead agent has left ends only when the clock is read.
	longestStanding = int64(10 * time.Millisecond)
	// longestWhole is the longest wait that is not cut at full rate. A catch-up makes it up to 2 ms late.
	longestWhole = int64(50 * time.Millisecond)
	mostSeconds  = 1 << 32 // longer times would overflow
	// A deadline past this is a date. No host has been up for 30 years.
	earliestDate = 1e9 * second

	mostTimers  = 1 << 16
	keeperStack = 1 << 14
	keeperFlags = sandbox.ThreadFlags

	sliceMark    = x86.SliceMark
	largestVDSO  = 1 << 16
	patchedSpans = len(hookData{}.Patched)
	execHook     = family.ExecHook
	unskipBytes  = len(x86.UnskipRedZone)

	clockTick = second / 100 // USER_HZ
)

// hookData is the hook's first bytes.
type hookData struct {
	Peek, Rules, Timers, RealClockGettime uint64
	Source, AskKernel                     uint64 // as in clock.Stub
	Forbidden                             uint64 // the address of the process's sandbox.Calls
	Installs, Vet                         uint64 // as in package family, or 0
	// Patched has the start and end of the library's sites, the hook, the clock's stub and the vDSO's function.
	Patched [4][2]uint64
}

// A frame holds the hook's variables for one call.
//
//nolint:unused // the assembly uses its offsets
type frame struct {
	given, passed    [6]uint64 // the arguments
	number, result   int64
	absolute         int64
	value, interval  int64    // a timer's new setting
	setting          [4]int64 // a time or a timer's setting, as the kernel has it
	sets, setWords   uint64   // the saved descriptor sets of a select
	signals, oldMask uint64
	hadKeeper        uint64
	visit            uint64 // see eachTimerFD
	halfway          int64  // through a slice of semtimedop, in real time
}

var _ [x86.SliceCallAt]byte = [unsafe.Offsetof(frame{}.number)]byte{}

// inherited is in the page below the timerTable, which a fork keeps.
//
//nolint:unused // the assembly uses its offsets
type inherited struct {
	cancelHandler uint64 // the C library's, for the signal that cancels a thread
	cancelWrapper uint64 // what the kernel has in its place
}

// timerTable is in memory that a fork wipes, as it does the kernel's timers.
//
//nolint:unused // the assembly uses its offsets
type timerTable struct {
	lock    uint32
	changes uint32 // the keeper's futex
	owner   uint64 // a pid; the child of a vfork sees another's table
	starter uint64 // the pid that began the program, which is not a fork's
	keeper  uint64 // the stack of the thread that fires timers, if there is one
	used    uint64 // bytes of timers
	threads uint32 // keepers that have yet to exit
	nothing sandbox.Calls
	timers  [mostTimers]timer
}

//nolint:unused // the assembly uses its offsets
type timer struct {
	key      uint64 // kind<<32 | id; 0 is free
	clock    int64
	deadline int64 // on that clock; 0 is disarmed
	interval int64
	unread   uint64 // expirations that a timerfd has been given since it was last read, or a POSIX timer since its signal was last taken
	signal   uint64 // a POSIX timer's, as a set; empty if its being pending says nothing of this timer
	overruns uint64 // of the signal that was last taken
}
