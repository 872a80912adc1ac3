package doctor

import (
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"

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
	if len(got) != len(want) || slices.ContainsFunc(want, func(s hostapi.Socket) bool { return !slices.Contains(got, s) }) {
		t.Errorf("got %v, want %v", got, want)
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
	if stale > 0 {
		t.Errorf("there were %d events for closed sockets", stale)
	}
}
