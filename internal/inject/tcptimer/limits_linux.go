package tcptimer

import (
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

type socket = proc.Socket

// A limit is a setting of a socket that makes the kernel give up in real time.
type limit struct {
	// pressing reports whether the socket is in a state in which the limit applies.
	pressing func(s socket, value int) bool
	// get returns the value, or false if the socket has no such limit.
	get func(socket) (int, bool)
	set func(socket, int) error
	// relaxed is the value for a pause.
	relaxed int
	// capped means that the kernel lowers relaxed to a maximum of its own.
	capped bool
	// grows means that it makes a buffer larger, which cannot always be undone. So it is relaxed only for a peer that may have closed.
	grows bool
	// brief means that setting it does the work, so it is put back at once.
	brief bool
	// reversed means that the value is wanted back only while the socket is still pressed, and stays relaxed afterwards.
	reversed bool
	// grace is how much fleet time a socket that is still pressed has after a pause.
	grace func(value int) time.Duration
}

// isRelaxed reports whether a value is still the one that replaced the original.
func (l limit) isRelaxed(value, original int) bool {
	return value == l.relaxed || l.capped && value > original
}

const (
	mostBacklog = math.MaxInt32 // the kernel lowers it to somaxconn
	mostSYNs    = 127           // the kernel's maximum: four hours of retries
	// mostUnsent is twice the usual limit of a send buffer. The kernel grows a buffer to
	// at most half of tcp_rmem's maximum. A pause ends if a closed sender has more left than fits.
	mostUnsent = 8 << 20
	// connectTime is how long the usual number of retries takes.
	connectTime = 127 * time.Second
	// acceptTime lets a server work off the connections that a pause queued.
	acceptTime = 10 * time.Second
	// drainTime lets it accept a connection whose buffer a pause has grown.
	drainTime = time.Minute

	// unlocked stands for the size of a receive buffer that the kernel tunes.
	unlocked = 0
	// receiveLock is SOCK_RCVBUF_LOCK.
	receiveLock = 2

	receiveMark  = "receive mark"
	clampLimit   = "window clamp"
	queuedBuffer = "queued buffer"
)

var limits = map[string]limit{
	"user timeout": {
		pressing: func(s socket, _ int) bool {
			return s.State != unix.BPF_TCP_LISTEN && (s.Notsent_bytes > 0 || s.Unacked > 0)
		},
		get:     option(unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT),
		set:     setOption(unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT),
		relaxed: 0,
		// The kernel counts from the first probe of a closed window, pause and all.
		grace: func(ms int) time.Duration { return time.Duration(ms) * time.Millisecond },
	},
	"connect retries": {
		pressing: func(s socket, _ int) bool { return s.State == unix.BPF_TCP_SYN_SENT },
		get:      option(unix.IPPROTO_TCP, unix.TCP_SYNCNT),
		set:      setOption(unix.IPPROTO_TCP, unix.TCP_SYNCNT),
		relaxed:  mostSYNs,
		grace:    func(int) time.Duration { return connectTime },
	},
	// Retries grow to two minutes apart, which a client would notice after the
	// pause. With room in the queue, the kernel completes its connect meanwhile.
	"backlog": {
		// For a listener, these fields are the queue's length and its limit.
		pressing: func(s socket, backlog int) bool { return int(s.Unacked) > backlog },
		get:      func(s socket) (int, bool) { return int(s.Sacked), s.State == unix.BPF_TCP_LISTEN },
		set:      func(s socket, backlog int) error { return unix.Listen(s.FD, backlog) },
		relaxed:  mostBacklog,
		capped:   true,
		grace:    func(int) time.Duration { return acceptTime },
	},
	// A socket that was closed with data unsent is reset after minutes of a closed window, and
	// has no descriptor to borrow. So its peer makes room for the data. Raising this mark grows
	// the buffer as the kernel's own tuning would; SO_RCVBUF would end that tuning, and has a low maximum.
	receiveMark: {
		pressing: func(s socket, _ int) bool { return isFull(s, math.MaxInt32) },
		get:      option(unix.SOL_SOCKET, unix.SO_RCVLOWAT),
		set:      setOption(unix.SOL_SOCKET, unix.SO_RCVLOWAT),
		relaxed:  mostUnsent,
		capped:   true,
		grows:    true,
		brief:    true,
		grace:    func(int) time.Duration { return 0 },
	},
	// The mark grows no buffer whose size the service has set.
	"buffer lock": {
		pressing: isFull,
		get:      lockedSize,
		set:      setLockedSize,
		relaxed:  unlocked,
		grows:    true,
		// A buffer that shrinks below its data shuts the window until all that has been read.
		grace: func(int) time.Duration { return math.MaxInt64 },
	},
	// A full buffer's window opens again only once a sixteenth of it has been read, or half of this. So a grown
	// one keeps its old clamp while it is full, or a slow reader would leave its sender waiting far longer than before.
	clampLimit: {
		pressing: func(s socket, clamp int) bool { return clamp < mostUnsent && isFull(s, 2*clamp) },
		get:      windowClamp,
		set:      setOption(unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP),
		relaxed:  mostUnsent,
		capped:   true,
		grows:    true,
		reversed: true,
	},
	// This one is only put back. See queue.
	queuedBuffer: {
		pressing: func(socket, int) bool { return false },
		get:      lockedSize,
		set:      setLockedSize,
		relaxed:  mostUnsent,
		capped:   true,
	},
}

// limitOrder has the buffer's lock before its mark, so that one scan both unlocks and grows it.
var limitOrder = slices.Sorted(maps.Keys(limits))

// isFull reports whether a socket has data for half of its receive buffer, or of some smaller size.
func isFull(s socket, smaller int) bool {
	memory, err := unix.GetsockoptUint64(s.FD, unix.SOL_SOCKET, unix.SO_MEMINFO)
	used, size := uint32(memory), uint32(memory>>32)
	return err == nil && used >= min(size, uint32(smaller))/2
}

// windowClamp returns a bound on the window of a socket that has one.
func windowClamp(s socket) (int, bool) {
	clamp, _ := option(unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP)(s)
	size, _ := option(unix.SOL_SOCKET, unix.SO_RCVBUF)(s)
	return min(clamp, size), clamp > 0 && size > 0
}

// lockedSize returns the size that has been set for a receive buffer. Before Linux 5.14 that cannot be told, or undone.
func lockedSize(s socket) (int, bool) {
	if locks, ok := option(unix.SOL_SOCKET, unix.SO_BUF_LOCK)(s); locks&receiveLock == 0 || !ok {
		return unlocked, ok
	}
	return option(unix.SOL_SOCKET, unix.SO_RCVBUF)(s)
}

func setLockedSize(s socket, size int) error {
	if size == unlocked {
		locks, _ := option(unix.SOL_SOCKET, unix.SO_BUF_LOCK)(s)
		return unix.SetsockoptInt(s.FD, unix.SOL_SOCKET, unix.SO_BUF_LOCK, locks&^receiveLock)
	}
	// A sender that has seen a large window keeps its segments large, and sends only probes into one that is smaller than they are.
	size = max(size, 2*int(s.Advmss))
	// The kernel doubles it. A service with the privilege may have gone past the usual maximum.
	if unix.SetsockoptInt(s.FD, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size/2) == nil {
		return nil
	}
	return unix.SetsockoptInt(s.FD, unix.SOL_SOCKET, unix.SO_RCVBUF, size/2)
}

// announceRoom tells the peer of a buffer that has grown, as any read does. Its next probe may be due after it has given up.
func announceRoom(s socket) {
	offset, hasOffset := option(unix.SOL_SOCKET, unix.SO_PEEK_OFF)(s)
	if unread, _ := unix.IoctlGetInt(s.FD, unix.SIOCINQ); unread > 0 && (!hasOffset || offset < 0) {
		_, _, _ = unix.Recvfrom(s.FD, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
	}
}

func option(level, name int) func(socket) (int, bool) {
	return func(s socket) (int, bool) {
		value, err := unix.GetsockoptInt(s.FD, level, name)
		return value, err == nil
	}
}

func setOption(level, name int) func(socket, int) error {
	return func(s socket, value int) error { return unix.SetsockoptInt(s.FD, level, name, value) }
}
