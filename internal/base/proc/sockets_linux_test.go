package proc

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

// The visit stands for the moment in which the agent has borrowed the socket of a process that runs.
// A socket that is not connected always has an event, until it leaves its epoll set.
func TestASocketThatIsClosedWhileBorrowedLeavesItsEpollSet(t *testing.T) {
	epoll := must.Get(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	defer func() { _ = unix.Close(epoll) }()
	socket := must.Get(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	must.Succeed(t, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{}))
	var file unix.Stat_t
	must.Succeed(t, unix.Fstat(socket, &file))
	hasEvent := func() bool { return must.Get(unix.EpollWait(epoll, make([]unix.EpollEvent, 1), 0)) > 0 }

	var showed error
	isOurs := func(inode uint64) bool { return inode == file.Ino }
	must.Succeed(t, EachWantedSocket(must.Get(Identify(os.Getpid())), isOurs, func(Socket) {
		must.Succeed(t, unix.Close(socket))
		if hasEvent() {
			showed = errors.New("the closed socket had an event")
		}
	}))
	must.Happen(t, "the socket leaves its epoll set after the visit", func() bool { return !hasEvent() })
	knownbug.Expect(t, "closed-socket-still-polled", showed)
}
