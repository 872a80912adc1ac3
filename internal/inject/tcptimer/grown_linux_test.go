package tcptimer

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

// A pushedStream has a sender with always more to send.
type pushedStream struct {
	t                *testing.T
	sender, receiver *net.TCPConn
	fd               int // the receiver's
	sent             int64
}

func newPushedStream(t *testing.T, buffer int) *pushedStream {
	listener := must.Get(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	s := &pushedStream{t: t, sender: must.Get(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn), receiver: must.Get(listener.AcceptTCP())}
	t.Cleanup(func() { _, _ = s.sender.Close(), s.receiver.Close() })
	control(t, s.receiver, func(fd int) { s.fd = fd })
	if buffer > 0 {
		must.Succeed(t, s.receiver.SetReadBuffer(buffer))
	}
	return s
}

// fill writes until the window is shut with data waiting. It sends one page over and over: the
// kernel frees a queue a packet at a time, and joins at most 17 pieces, however large, into one.
func (s *pushedStream) fill() {
	const pageSize = 4096
	page := must.Get(unix.MemfdCreate("page", unix.MFD_CLOEXEC))
	defer unix.Close(page)
	must.Get(unix.Write(page, make([]byte, pageSize)))
	control(s.t, s.sender, func(fd int) {
		must.Happen(s.t, "the window is shut", func() bool {
			for {
				n, err := unix.Sendfile(fd, page, new(int64), pageSize)
				if errors.Is(err, unix.EAGAIN) {
					state := info(fd)
					return state.Unacked == 0 && state.Notsent_bytes > 0 && state.Snd_wnd < state.Snd_mss
				}
				s.sent += int64(must.Get(n, err))
			}
		})
	})
}

func (s *pushedStream) read(bytes int64) {
	s.sent -= must.Get(io.CopyN(io.Discard, s.receiver, bytes))
}

func (s *pushedStream) received() uint64 { return info(s.fd).Bytes_received }

// pause has a guard grow the full buffer, and returns the size that it had.
func (s *pushedStream) pause() (g *Guard, size int64) {
	h := newHost(s.t)
	h.sendersAreOutside = true
	g = h.guard()
	must.Succeed(s.t, g.load())
	s.fill()
	size = int64(must.Get(unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF)))
	for range 2 { // the first may only unlock it
		must.Succeed(s.t, g.relax(anyLimit))
	}
	must.Happen(s.t, "the pause has let more in", func() bool { s.fill(); return s.received() > 4*uint64(size) })
	return g, size
}

func TestASenderKeepsPaceWithItsReaderAfterAPause(t *testing.T) {
	for name, buffer := range map[string]int{"a set buffer": 64 << 10, "a tuned buffer": 0} {
		t.Run(name, func(t *testing.T) {
			s := newPushedStream(t, buffer)
			g, size := s.pause()
			for _, since := range []time.Duration{0, time.Hour, time.Hour} {
				s.fill()
				before := s.received()
				must.Succeed(t, g.restore(since))
				s.read(2 * size)
				must.Happen(t, "the sender has gone on", func() bool { return s.received() > before })
			}

			s.read(s.sent)
			must.Succeed(t, g.restore(time.Hour))
			if size, _ := lockedSize(socket{FD: s.fd}); size != 2*buffer || len(g.debts) > 0 {
				t.Errorf("once all is read, the size is set to %d, and %v is owed", size, g.debts)
			}
		})
	}
}

func TestASenderKeepsPaceWhenAGrownBufferFillsAgain(t *testing.T) {
	s := newPushedStream(t, 0)
	g, size := s.pause()
	s.read(s.sent)
	must.Succeed(t, g.restore(time.Hour))
	s.fill()
	before, scans := s.received(), make(chan struct{}, 1)
	ctx, stop := context.WithCancel(t.Context())
	g.Scanned = func(time.Duration) { stop(); scans <- struct{}{} }
	var running sync.WaitGroup
	running.Go(func() { g.Run(ctx) })
	defer running.Wait()
	defer stop()
	must.Happen(t, "the guard acts", func() bool { return len(scans) > 0 })
	s.read(2 * size)
	must.Happen(t, "the sender has gone on", func() bool { return s.received() > before })
}

func TestASenderKeepsPaceWhenAGrownBufferFillsAfterItsAgentHasEnded(t *testing.T) {
	s := newPushedStream(t, 0)
	g, size := s.pause()
	s.read(s.sent)
	must.Succeed(t, g.restore(time.Hour))
	s.fill()
	before := s.received()
	s.read(2 * size)
	time.Sleep(2 * tick)
	var err error
	if s.received() == before {
		err = errors.New("the reader has taken twice its old buffer, and the sender still waits")
	}
	knownbug.Expect(t, "pause-stalls-stream-later", err)
}

func TestAMembersSenderKeepsPaceWhenItsReceiverFillsAgain(t *testing.T) {
	s, g := newPushedStream(t, 0), newHost(t).guard()
	must.Succeed(t, g.load())
	s.fill()
	size := must.Get(unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF))
	g.stood = time.Hour
	for range 2 {
		must.Succeed(t, g.relax(anyLimit))
	}
	if now := must.Get(unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF)); now != size {
		t.Fatalf("the pause has grown the buffer from %d to %d bytes", size, now)
	}
	must.Succeed(t, g.restore(time.Hour))
	s.fill()
	before := s.received()
	s.read(2 * int64(size))
	must.Happen(t, "the sender has gone on", func() bool { return s.received() > before })
}

func TestASmallBufferStillTakesASegmentAfterAPause(t *testing.T) {
	s := newPushedStream(t, 32<<10)
	g, _ := s.pause()
	s.read(s.sent)
	must.Succeed(t, g.restore(time.Hour))
	size, _ := lockedSize(socket{FD: s.fd})
	control(t, s.sender, func(fd int) {
		if segment := int(info(fd).Snd_mss); size < 2*segment { // half of a buffer may go to the kernel's records
			t.Errorf("the buffer is set to %d bytes, and the sender's segments have %d", size, segment)
		}
	})
}
