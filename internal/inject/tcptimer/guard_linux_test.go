package tcptimer

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
)

const userTimeout = 2000 // ms

// A host guards this process's own sockets, so the tests cannot run in parallel.
type host struct {
	t     testing.TB
	page  *clock.Page
	path  string
	ended atomic.Bool // the guard has ended a pause
	// sendersAreOutside hides this process's senders from the guard.
	sendersAreOutside bool
}

func newHost(t testing.TB) *host {
	dir := t.TempDir()
	h := &host{t: t, page: must.Get(clock.OpenPage(filepath.Join(dir, "clock"))), path: filepath.Join(dir, "tcp")}
	t.Cleanup(func() { h.page.Close() })
	return h
}

func (h *host) guard() *Guard {
	self := must.Get(proc.Identify(os.Getpid()))
	return &Guard{Clock: h.page, Members: func() []proc.ID { return []proc.ID{self} }, Peers: h, Path: h.path, Log: slog.Default()}
}

func (h *host) Open(full []proc.Ends) []proc.Ends {
	if h.sendersAreOutside {
		return nil
	}
	return OpenPeers([]proc.ID{self()}, full)
}

// Cramped ends the pause, as the coordinator does.
func (h *host) Cramped(member proc.ID, full []Full) {
	if closed, _ := Judge(full, must.Get(FindSenders([]proc.ID{member}, full))); closed {
		h.ended.Store(true)
		h.setRate(1)
	}
}

func (h *host) startGuard() (stop func()) { return h.start(h.guard()) }

func (h *host) start(guard *Guard) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { guard.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	h.t.Cleanup(stop)
	return stop
}

func (h *host) setRate(rate float64) {
	must.Get(0, h.page.Update(func(real, fleet int64) clock.Curve {
		return clock.Curve{Segments: []clock.Segment{{Real: real, Fleet: fleet, Rate: rate}}}
	}))
}

func newSocket(t testing.TB, flags int) int {
	fd := must.Get(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|flags, 0))
	t.Cleanup(func() { _ = unix.Close(fd) })
	return fd
}

func tcpOption(fd, name int) int { return must.Get(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, name)) }
func info(fd int) *unix.TCPInfo {
	return must.Get(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO))
}
func isOpen(fd int) bool { return info(fd).State != unix.BPF_TCP_CLOSE }

// fullStream returns a sender that has written until its buffers were full.
func fullStream(t *testing.T) (sender int, receiver net.Conn, sent int64) {
	listener := must.Get(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	sender = newSocket(t, 0)
	must.Get(0, unix.Connect(sender, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: listener.Addr().(*net.TCPAddr).Port}))
	must.Get(0, unix.SetsockoptInt(sender, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeout))
	receiver = must.Get(listener.Accept())
	t.Cleanup(func() { receiver.Close() })
	for {
		n, err := unix.SendmsgN(sender, make([]byte, 1<<16), nil, nil, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return sender, receiver, sent
		}
		sent += int64(must.Get(n, err))
	}
}

func TestControlFullStreamDiesWhileTheClockRuns(t *testing.T) {
	newHost(t).startGuard()
	sender, _, _ := fullStream(t)
	must.Happen(t, "the kernel gives up", func() bool { return !isOpen(sender) })
}

func TestFullStreamOutlastsAPauseAndARestart(t *testing.T) {
	h := newHost(t)
	stop := h.startGuard()
	sender, receiver, sent := fullStream(t)
	stuck, _, _ := fullStream(t)
	changed, _, _ := fullStream(t)
	h.setRate(0)
	time.Sleep(2 * userTimeout * time.Millisecond)
	stop()
	h.startGuard()
	time.Sleep(5 * tick)
	if !isOpen(sender) || !isOpen(stuck) {
		t.Fatal("a connection broke in the pause")
	}

	h.setRate(1)
	must.Get(io.CopyN(io.Discard, receiver, sent))
	must.Happen(t, "the timeout is back", func() bool { return tcpOption(sender, unix.TCP_USER_TIMEOUT) == userTimeout })
	must.Get(0, unix.SetsockoptInt(changed, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 99_000))
	must.Happen(t, "a peer that never reads is given up", func() bool { return !isOpen(stuck) })
	if got := tcpOption(changed, unix.TCP_USER_TIMEOUT); got != 99_000 || !isOpen(sender) {
		t.Errorf("a timeout that the service changed is now %d; the drained stream is open: %v", got, isOpen(sender))
	}
	must.Happen(t, "nothing is owed", func() bool { return string(must.Get(os.ReadFile(h.path))) == "{}" })
}

// The sender closes in the pause, as in a step. Until then its data waits.
func TestLastDataOfAStreamArrivesInALongPause(t *testing.T) {
	h := newHost(t)
	h.startGuard()
	sender, receiver, sent := fullStream(t)
	must.Succeed(t, unix.SetsockoptInt(sender, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0))
	h.setRate(0)
	time.Sleep(5 * askingGap / 2)
	if info(sender).Notsent_bytes == 0 {
		t.Fatal("the data arrived while its sender was open, or needed no room")
	}
	must.Succeed(t, unix.Dup2(newSocket(t, 0), sender)) // closes it, and leaves a descriptor for the cleanup
	control(t, receiver.(*net.TCPConn), func(fd int) {
		must.Happen(t, "the peer has all the data", func() bool { return info(fd).State == unix.BPF_TCP_CLOSE_WAIT })
	})
	raw := must.Get(receiver.(*net.TCPConn).SyscallConn())
	must.Happen(t, "the mark is back", func() (back bool) {
		must.Succeed(t, raw.Control(func(fd uintptr) { back = must.Get(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT)) == 1 }))
		return back
	})

	h.setRate(1)
	if got := must.Get(io.Copy(io.Discard, receiver)); got != sent {
		t.Errorf("%d of %d bytes arrived", got, sent)
	}
	must.Happen(t, "nothing is owed", func() bool { return string(must.Get(os.ReadFile(h.path))) == "{}" })
}

func TestConnectsToAFullListenerCompleteInThePause(t *testing.T) {
	h := newHost(t)
	h.startGuard()
	listener := newSocket(t, 0)
	must.Get(0, unix.Bind(listener, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	must.Get(0, unix.Listen(listener, 1))
	clients := make([]int, 6)
	for i := range clients {
		clients[i] = newSocket(t, unix.SOCK_NONBLOCK)
		must.Get(0, unix.SetsockoptInt(clients[i], unix.IPPROTO_TCP, unix.TCP_SYNCNT, 3))
		if err := unix.Connect(clients[i], must.Get(unix.Getsockname(listener))); !errors.Is(err, unix.EINPROGRESS) {
			t.Fatal(err)
		}
	}
	last := clients[len(clients)-1]
	if info(last).State != unix.BPF_TCP_SYN_SENT {
		t.Fatal("the listener's queue is not full")
	}
	h.setRate(0)
	must.Happen(t, "the connect may go on", func() bool { return tcpOption(last, unix.TCP_SYNCNT) == mostSYNs })
	must.Happen(t, "all are queued", func() bool { return int(info(listener).Unacked) == len(clients) })

	h.setRate(1)
	for range clients {
		fd, _, err := unix.Accept(listener)
		must.Get(0, errors.Join(err, unix.Close(fd)))
	}
	must.Happen(t, "the limits are back", func() bool {
		return info(listener).Sacked == 1 && tcpOption(last, unix.TCP_SYNCNT) == 3
	})
}

// watchedClock counts how often the guard reads the time.
type watchedClock struct {
	*clock.Page
	reads atomic.Int32
}

func (c *watchedClock) Now() (int64, bool) {
	c.reads.Add(1)
	return c.Page.Now()
}

func TestTheGuardSleepsUntilTheClockCanBeHeld(t *testing.T) {
	h := newHost(t)
	watched, guard := &watchedClock{Page: h.page}, h.guard()
	guard.Clock = watched
	h.start(guard)
	sender, _, _ := fullStream(t)
	h.setRate(1)
	time.Sleep(4 * tick)
	if reads := watched.reads.Load(); reads > 1 {
		t.Errorf("the guard read a free clock %d times", reads)
	}
	must.Get(0, h.page.Update(func(real, fleet int64) clock.Curve {
		return clock.Curve{Segments: []clock.Segment{{Real: real, Fleet: fleet, Rate: 1}}, HoldUntil: real + int64(time.Hour)}
	}))
	h.page.Hold()
	must.Happen(t, "the timeout is lifted", func() bool { return tcpOption(sender, unix.TCP_USER_TIMEOUT) != userTimeout })
}

func BenchmarkScan1000Sockets(b *testing.B) {
	for range 1000 {
		newSocket(b, 0)
	}
	g := newHost(b).guard()
	for b.Loop() {
		must.Get(0, g.relax(anyLimit))
	}
}
