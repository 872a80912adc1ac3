package tcptimer

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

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
	must.Happen(t, "the pause ends", h.ended.Load)
	receiver := must.Get(listener.AcceptTCP())
	defer receiver.Close()
	must.Succeed(t, lostBytes(receiver))
}
