package sandbox

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// ThreadFlags are those with which lull starts a thread in a process.
const ThreadFlags = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_THREAD | unix.CLONE_SYSVSEM

const (
	pointer = 0x7f0000001000 // stands for any
	anyFD   = 3
	page    = 4096

	readWrite = unix.PROT_READ | unix.PROT_WRITE
	anonymous = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS

	sharingFlags = unix.CLONE_VM | unix.CLONE_CHILD_CLEARTID | uint64(unix.SIGCHLD)
)

// uses has the arguments of the calls that filters tell apart by them. Any other is tried with zeros.
var uses = map[uintptr][][6]uint64{
	unix.SYS_CLONE: {{ThreadFlags, pointer}},
	unix.SYS_FCNTL: {{anyFD, unix.F_GETFD}},
	// WAKE and WAIT, shared and private, and WAIT_BITSET.
	unix.SYS_FUTEX:      {{pointer, 0}, {pointer, 1}, {pointer, 9}, {pointer, 128}, {pointer, 129}},
	unix.SYS_GETSOCKOPT: {{anyFD, unix.SOL_SOCKET, unix.SO_TYPE, pointer, pointer}, {anyFD, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, pointer, pointer}},
	unix.SYS_IOCTL:      {{anyFD, 0x40085400, pointer}, {anyFD, unix.SIOCOUTQNSD, pointer}}, // the first is TFD_IOC_SET_TICKS
	unix.SYS_MADVISE:    {{pointer, page, unix.MADV_WIPEONFORK}, {pointer, page, unix.MADV_KEEPONFORK}},
	unix.SYS_MPROTECT:   {{pointer, page, readWrite | unix.PROT_EXEC}, {pointer, page, unix.PROT_READ | unix.PROT_EXEC}},
	unix.SYS_MMAP: {
		{0, page, readWrite, anonymous, ^uint64(0)},
		{pointer, page, unix.PROT_READ | unix.PROT_EXEC, anonymous | unix.MAP_FIXED_NOREPLACE, ^uint64(0)},
		{pointer, page, readWrite, unix.MAP_SHARED | unix.MAP_FIXED, anyFD},
	},
	unix.SYS_OPENAT:       {{^uint64(99), pointer, unix.O_RDWR | unix.O_CLOEXEC}}, // AT_FDCWD
	unix.SYS_PRCTL:        {{unix.PR_SET_PTRACER, unix.PR_SET_PTRACER_ANY}, {unix.PR_GET_TSC, pointer}},
	unix.SYS_RT_SIGACTION: {{uint64(unix.SIGTRAP), pointer, pointer, 8}},
	unix.SYS_SETSOCKOPT:   {{anyFD, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, pointer, 4}},
	unix.SYS_SOCKETPAIR:   {{unix.AF_UNIX, unix.SOCK_DGRAM | unix.SOCK_CLOEXEC, 0, pointer}},
	unix.SYS_WRITE:        {{2, pointer, 1}},
}

// forkUses has the calls of a SnapshotFork.
var forkUses = map[uintptr][6]uint64{
	unix.SYS_CLONE:           {unix.CLONE_FILES},
	unix.SYS_CLOSE_RANGE:     {0, 1<<32 - 1, unix.CLOSE_RANGE_UNSHARE},
	unix.SYS_KILL:            {2, uint64(unix.SIGKILL)},
	unix.SYS_MMAP:            {pointer, page, 0, unix.MAP_FIXED | unix.MAP_SHARED | unix.MAP_ANONYMOUS, ^uint64(0)},
	unix.SYS_PRCTL:           {unix.PR_SET_NAME, pointer},
	unix.SYS_RT_SIGTIMEDWAIT: {pointer, 0, pointer, 8},
	unix.SYS_WAIT4:           {2, 0, unix.WALL},
}

// What some parts of lull cannot do without.
var (
	knockCalls  = []uintptr{unix.SYS_RT_SIGPROCMASK, unix.SYS_FUTEX, unix.SYS_GETPID, unix.SYS_GETTID}
	stubCalls   = []uintptr{unix.SYS_RT_SIGACTION, unix.SYS_MMAP, unix.SYS_CLOSE}
	threadCalls = []uintptr{
		unix.SYS_CLONE, unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_FUTEX, unix.SYS_RT_SIGPROCMASK, unix.SYS_EXIT,
		unix.SYS_GETPID, unix.SYS_SETITIMER, unix.SYS_TIMER_SETTIME, unix.SYS_TIMERFD_SETTIME,
	}
)

// Add takes in one more filter. One that is empty or cannot be run forbids everything.
func (s *State) Add(filter []bpf.RawInstruction) {
	program, _ := bpf.Disassemble(filter)
	machine, err := bpf.NewVM(program)
	for number := range uintptr(SnapshotFork) {
		tries := uses[number]
		if tries == nil {
			tries = make([][6]uint64, 1)
		}
		if err != nil || slices.ContainsFunc(tries, func(args [6]uint64) bool { return !allows(machine, number, args) }) {
			s.Forbidden.add(number)
		}
	}
	if slices.ContainsFunc(threadCalls, s.Forbidden.Has) { // start no thread that could not do its work
		s.Forbidden.add(unix.SYS_CLONE)
	}
	for _, flags := range []uint64{sharingFlags, sharingFlags | unix.CLONE_PIDFD} {
		if !s.Forbidden.Has(unix.SYS_CLONE) && !allows(machine, unix.SYS_CLONE, [6]uint64{flags, 0, pointer, pointer}) {
			s.Forbidden.add(SharingFork)
		}
	}
	for number, args := range forkUses {
		if !s.Forbidden.Has(unix.SYS_CLONE) && !allows(machine, number, args) {
			s.Forbidden.add(SnapshotFork)
		}
	}
}

// allows runs a filter on a struct seccomp_data. The machine is for packets, so its words are big-endian.
func allows(machine *bpf.VM, number uintptr, args [6]uint64) bool {
	data := make([]byte, 0, 64)
	for _, field := range append([]uint64{unix.AUDIT_ARCH_X86_64<<32 | uint64(number), pointer}, args[:]...) {
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, uint32(field)), uint32(field>>32))
	}
	result, err := machine.Run(data)
	action := uint32(result) & unix.SECCOMP_RET_ACTION_FULL
	return err == nil && (action == unix.SECCOMP_RET_ALLOW || action == unix.SECCOMP_RET_LOG)
}

// Count returns how many filters a thread has. Before Linux 5.9 it is at most 1.
func Count(tid int) uint64 {
	status, _ := proc.Read(tid, "status")
	if _, rest, found := strings.Cut(string(status), "\nSeccomp_filters:\t"); found {
		count, _ := strconv.ParseUint(rest[:max(0, strings.IndexByte(rest, '\n'))], 10, 64)
		return count
	}
	if strings.Contains(string(status), "\nSeccomp:\t2") {
		return 1
	}
	return 0
}

// CatchUp takes in the filters of a traced and stopped thread that have not been judged.
// Only an agent with CAP_SYS_ADMIN can read them. For any other they forbid everything,
// unless they are trusted.
func (s *State) CatchUp(tid int, trusted bool) {
	for count := Count(tid); s.Filters < count; s.Filters++ {
		filter := make([]bpf.RawInstruction, unix.BPF_MAXINSNS)
		length, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SECCOMP_GET_FILTER, uintptr(tid), uintptr(s.Filters), uintptr(unsafe.Pointer(&filter[0])), 0, 0)
		if errno == 0 {
			s.Add(filter[:length])
		} else if !trusted {
			s.Add(nil)
		}
	}
}

// AllowsStubs reports whether a new program can be made a member.
func (s State) AllowsStubs() bool {
	return !slices.ContainsFunc(stubCalls, s.Forbidden.Has) &&
		(!s.Forbidden.Has(unix.SYS_OPENAT) || !s.Forbidden.Has(unix.SYS_SOCKETPAIR) && !s.Forbidden.Has(unix.SYS_RECVMSG))
}

// Warning says what a member's filters keep on real time, if anything.
func (s State) Warning() string {
	var lost []string
	if s.Forbidden.Has(unix.SYS_CLONE) {
		lost = append(lost, "its alarms and kernel timers")
	}
	if !s.AllowsStubs() || slices.ContainsFunc(knockCalls, s.Forbidden.Has) {
		lost = append(lost, "any program that it runs")
	}
	if lost == nil {
		return ""
	}
	return "its seccomp filter forbids system calls that lull needs, which leaves " + strings.Join(lost, " and ") + " on real time"
}
