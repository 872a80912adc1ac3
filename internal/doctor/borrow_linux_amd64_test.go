package doctor

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/knownbug"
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
	if len(got) != len(want) || slices.ContainsFunc(want, func(s hostapi.Socket) bool { return !slices.Contains(got, s) }) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestListingBorrowsNoSocketFromAProgramThatIsNotInGo(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	runtime.LockOSThread() // so that the filter ends with the test
	const load, equals, give = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	const number, secondArgument, noDescriptor = 0, 24, math.MaxUint32
	filter := []unix.SockFilter{
		{Code: load, K: number},
		{Code: equals, K: unix.SYS_PIDFD_GETFD, Jf: 3},
		{Code: load, K: secondArgument},
		{Code: equals, K: noDescriptor, Jt: 1},
		{Code: give, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EXDEV)},
		{Code: give, K: unix.SECCOMP_RET_ALLOW},
	}
	must.Succeed(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))); errno != 0 {
		t.Fatal(errno)
	}
	own := map[int]string{os.Getpid(): "test"}
	if _, err := Sockets(own); !errors.Is(err, unix.EXDEV) {
		t.Fatalf("the filter lets a Go program's sockets be borrowed: %v", err)
	}
	got, err := Sockets(own, os.Getpid())
	if err != nil || !slices.ContainsFunc(got, func(s hostapi.Socket) bool { return s.Local.String() == listener.Addr().String() }) {
		t.Errorf("got %v, %v", got, err)
	}
}

// A socket that is not connected always has an event, until it leaves its epoll set by being closed.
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
	stale, sockets := 0, make([]int, 20)
	for events := make([]unix.EpollEvent, len(sockets)); !listed.Load(); {
		for i := range sockets {
			sockets[i] = must.Get(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
			must.Succeed(t, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, sockets[i], &unix.EpollEvent{}))
		}
		for _, fd := range sockets {
			must.Succeed(t, unix.Close(fd))
		}
		count, _ := unix.EpollWait(epoll, events, 0)
		stale += max(count, 0)
	}
	var err error
	if stale > 0 {
		err = fmt.Errorf("there were %d events for closed sockets", stale)
	}
	knownbug.Expect(t, "closed-socket-still-polled", err)
}
