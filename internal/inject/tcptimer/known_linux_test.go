package tcptimer

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

// lostBytes says how much of a closed sender's data is missing, if any.
func lostBytes(receiver *net.TCPConn) error {
	if got, err := io.Copy(io.Discard, receiver); got != closedBytes {
		return fmt.Errorf("%d of %d bytes arrived: %v", got, closedBytes, err) //nolint:errorlint // it may be nil
	}
	return nil
}

func TestAGuardThatIsNotRootSavesAQueuedConnection(t *testing.T) {
	h := newHost(t)
	if os.Geteuid() == 0 {
		const nobody = 65534
		dir := must.Get(os.MkdirTemp("", "guard"))
		t.Cleanup(func() { _ = os.RemoveAll(dir) })
		must.Succeed(t, os.Chmod(dir, 0o777))
		h.path = filepath.Join(dir, "tcp")
		if err := syscall.Seteuid(nobody); err != nil {
			t.Skip("root cannot become another user here: ", err)
		}
		t.Cleanup(func() { must.Succeed(t, syscall.Seteuid(0)) })
	}
	h.startGuard()
	listener := must.Get(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	sendAndClose(t, listener, 8*time.Second, func() {})
	h.setRate(0)
	awaitOutcome(t, listener)
	h.setRate(1)
	receiver := must.Get(listener.AcceptTCP())
	defer receiver.Close()
	knownbug.Expect(t, "queued-connection-loses-data", lostBytes(receiver))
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
	knownbug.Expect(t, "remote-closed-sender-loses-data", lostBytes(receiver))
}
