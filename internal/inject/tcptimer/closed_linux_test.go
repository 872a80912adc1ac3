package tcptimer

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
)

const closedBytes = 400 << 10

// sendAndClose leaves the kernel with more data than the listener's connection takes.
func sendAndClose(t *testing.T, listener *net.TCPListener, timeout time.Duration, connected func()) {
	sender := must.Get(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	connected()
	must.Succeed(t, sender.SetWriteBuffer(closedBytes))
	control(t, sender, func(fd int) {
		must.Succeed(t, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())))
	})
	must.Succeed(t, sender.SetWriteDeadline(time.Now().Add(must.Patience)))
	must.Get(sender.Write(make([]byte, closedBytes)))
	must.Succeed(t, sender.Close())
}

func control(t *testing.T, c *net.TCPConn, do func(fd int)) {
	must.Succeed(t, must.Get(c.SyscallConn()).Control(func(fd uintptr) { do(int(fd)) }))
}

// awaitOutcome waits until the listener's connection has had its peer's FIN, or a reset.
func awaitOutcome(t *testing.T, listener *net.TCPListener) {
	port := strings.ToUpper(strconv.FormatInt(int64(0x10000+listener.Addr().(*net.TCPAddr).Port), 16))[1:]
	must.Happen(t, "the sender has finished or given up", func() bool {
		for line := range strings.Lines(string(must.Get(os.ReadFile("/proc/net/tcp")))) {
			const finWait1 = "04"
			if fields := strings.Fields(line); fields[2] == "0100007F:"+port && fields[3] == finWait1 {
				return false
			}
		}
		return true
	})
}

func TestClosedSendersLoseNothingInAPause(t *testing.T) {
	for _, c := range []struct {
		name        string
		timeout     time.Duration
		buffer      int
		acceptsLate bool
	}{
		{name: "a short timeout", timeout: 4500 * time.Millisecond},
		{name: "the receiver has set its buffer", timeout: 10 * time.Second, buffer: 48 << 10},
		{name: "the receiver has yet to accept", timeout: 20 * time.Second, acceptsLate: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.acceptsLate {
				most, _ := strconv.Atoi(strings.TrimSpace(string(must.Get(os.ReadFile("/proc/sys/net/core/rmem_max")))))
				if err := (queue{process: self()}).grow([]uint64{0}); os.Geteuid() != 0 || most < closedBytes || cannotUseBPF(err) {
					t.Skip("it takes root, BPF and a higher rmem_max: ", err)
				}
			}
			h := newHost(t)
			h.startGuard()
			listener := must.Get(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			defer listener.Close()
			var receiver *net.TCPConn
			sendAndClose(t, listener, c.timeout, func() {
				if !c.acceptsLate {
					receiver = must.Get(listener.AcceptTCP())
				}
				if c.buffer > 0 {
					must.Succeed(t, receiver.SetReadBuffer(c.buffer))
				}
			})
			h.setRate(0)
			awaitOutcome(t, listener)
			h.setRate(1)
			if c.acceptsLate {
				receiver = must.Get(listener.AcceptTCP())
			}
			defer receiver.Close()
			if got, err := io.Copy(io.Discard, receiver); got != closedBytes {
				t.Fatalf("%d of %d bytes arrived: %v", got, closedBytes, err)
			}
			must.Happen(t, "nothing is owed", func() bool { return string(must.Get(os.ReadFile(h.path))) == "{}" })
			control(t, receiver, func(fd int) {
				want := 2 * c.buffer
				if want > 0 {
					want = max(want, 2*int(info(fd).Advmss))
				}
				if size, _ := lockedSize(socket{FD: fd}); size != want {
					t.Errorf("the buffer's size is set to %d, not %d", size, want)
				}
			})
		})
	}
}

// The sender shuts down and goes to a process that is no member. Like one on another host, it can then be neither changed nor seen to have closed.
func TestAClosedSenderOnAnotherHostLosesNothing(t *testing.T) {
	h := newHost(t)
	listener := must.Get(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	sender := must.Get(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	receiver := must.Get(listener.AcceptTCP())
	defer receiver.Close()
	must.Succeed(t, sender.SetWriteBuffer(closedBytes))
	must.Succeed(t, sender.SetWriteDeadline(time.Now().Add(must.Patience)))
	must.Get(sender.Write(make([]byte, closedBytes)))
	must.Succeed(t, sender.CloseWrite())
	control(t, sender, func(fd int) {
		must.Succeed(t, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeout))
	})
	outsider, file := exec.CommandContext(t.Context(), "sleep", "600"), must.Get(sender.File())
	outsider.ExtraFiles = []*os.File{file}
	must.Succeed(t, outsider.Start())
	t.Cleanup(func() { _ = outsider.Wait() })
	must.Succeed(t, file.Close())
	must.Succeed(t, sender.Close())

	h.startGuard()
	h.setRate(0)
	awaitOutcome(t, listener)
	h.setRate(1)
	must.Succeed(t, receiver.SetReadDeadline(time.Now().Add(must.Patience)))
	must.Succeed(t, lostBytes(receiver))
}

func self() proc.ID { return must.Get(proc.Identify(os.Getpid())) }

func cannotUseBPF(err error) bool {
	return errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS) || errors.Is(err, ebpf.ErrNotSupported)
}
