package doctor

import (
	"errors"
	"maps"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

func TestTheKernelsTableGivesWhatBorrowingDoes(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0", ":0"} {
		if l, err := net.Listen("tcp", address); err == nil {
			defer l.Close()
			defer must.Get(net.Dial("tcp", l.Addr().String())).Close()
		}
	}
	own := map[int]string{os.Getpid(): "test"}
	want, got := must.Get(Sockets(own)), must.Get(Sockets(own, os.Getpid()))
	for i := range want {
		want[i].Traffic = nil // which the table does not have
	}
	if len(got) != len(want) || slices.ContainsFunc(want, func(s hostapi.Socket) bool { return !slices.Contains(got, s) }) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// Each listing is made by a child that dies if any of its threads borrows a descriptor, so no error can be passed over.
func TestListingBorrowsNoSocketFromAProgramThatIsNotInGo(t *testing.T) {
	const variable = "LULL_TEST_LISTS"
	if program := os.Getenv(variable); program != "" {
		listWithoutBorrowing(t, program == "go")
		return
	}
	list := func(program string) ([]byte, error) {
		child := exec.Command(must.Get(os.Executable()), "-test.run=^"+t.Name()+"$")
		child.Env, child.Dir = append(child.Environ(), variable+"="+program), t.TempDir()
		return child.CombinedOutput()
	}
	output, err := list("go")
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.Sys().(syscall.WaitStatus).Signal() != syscall.SIGSYS {
		t.Fatalf("the filter lets a Go program's sockets be borrowed: %v\n%s", err, output)
	}
	if output, err := list("c"); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func listWithoutBorrowing(t *testing.T, isGo bool) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := must.Get(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	defer must.Get(listener.Accept()).Close()
	for _, kind := range []int{unix.SOCK_STREAM, unix.SOCK_DGRAM} { // no table has these, and they go with the child
		must.Get(unix.Socket(unix.AF_INET, kind, 0))
		must.Get(unix.Socketpair(unix.AF_UNIX, kind, 0))
	}
	front, back := netip.MustParseAddrPort(client.LocalAddr().String()), netip.MustParseAddrPort(listener.Addr().String())
	want := map[[2]netip.AddrPort]int{{back}: 1, {back, front}: 1, {front, back}: 1}

	dieOnBorrowing(t)
	notGo := []int{os.Getpid()}
	if isGo {
		notGo = nil
	}
	got := map[[2]netip.AddrPort]int{}
	for _, s := range must.Get(Sockets(map[int]string{os.Getpid(): "test"}, notGo...)) {
		got[[2]netip.AddrPort{s.Local, s.Remote}]++
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func dieOnBorrowing(t *testing.T) {
	const load, equals, give = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	const number, secondArgument, noDescriptor = 0, 24, math.MaxUint32
	filter := []unix.SockFilter{
		{Code: load, K: number},
		{Code: equals, K: unix.SYS_PIDFD_GETFD, Jf: 3},
		{Code: load, K: secondArgument},
		{Code: equals, K: noDescriptor, Jt: 1},
		{Code: give, K: unix.SECCOMP_RET_KILL_PROCESS},
		{Code: give, K: unix.SECCOMP_RET_ALLOW},
	}
	must.Succeed(t, unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}))
	runtime.LockOSThread() // the next two calls must be of one thread
	defer runtime.UnlockOSThread()
	must.Succeed(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if thread, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(program))); thread != 0 {
		t.Fatalf("thread %d has no filter: %v", thread, errno)
	}
}

// A socket that is not connected always has an event, until it leaves its epoll set by being closed.
// The kernel holds each file for an instant as it is listed, so an event may come during a listing, but none may outlast it.
func TestListingLeavesNoClosedSocketInAnEpollSet(t *testing.T) {
	epoll := must.Get(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	defer func() { _ = unix.Close(epoll) }()
	var listed atomic.Bool
	go func() {
		defer listed.Store(true)
		for range 50 {
			must.Get(Sockets(map[int]string{os.Getpid(): "test"}, os.Getpid()))
		}
	}()
	sockets := make([]int, 20)
	for !listed.Load() {
		for i := range sockets {
			sockets[i] = must.Get(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
			must.Succeed(t, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, sockets[i], &unix.EpollEvent{}))
		}
		for _, fd := range sockets {
			must.Succeed(t, unix.Close(fd))
		}
	}
	must.Happen(t, "the closed sockets leave the epoll set", func() bool {
		count, err := unix.EpollWait(epoll, make([]unix.EpollEvent, 1), 0)
		return count == 0 && err == nil
	})
}
