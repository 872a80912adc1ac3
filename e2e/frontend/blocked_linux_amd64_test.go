package frontend

import (
	"errors"
	"io"
	"os"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
)

// As under a pager that nobody turns, or after Ctrl-S.
func TestUpRestartsAKilledCoordinatorWhileItsOutputIsBlocked(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reader, writer, err := os.Pipe()
	rig.Check(t, err)
	defer reader.Close()
	up := u.command("up", u.write("fleet.yaml", `services: [{group: loud, command: [sh, -c, 'until [ -e go ]; do sleep 0.1; done; exec yes']}]`), "--listen", "127.0.0.1:0")
	up.Stdout, up.Stderr = writer, writer
	rig.Check(t, up.Start())
	rig.Check(t, writer.Close())
	defer func() {
		_ = up.Process.Signal(syscall.SIGTERM) // it may have failed
		_, _ = io.Copy(io.Discard, reader)
		_ = up.Wait()
	}()
	answers := func() bool { _, err := u.Status(t.Context()); return err == nil }
	rig.Until(t, "the fleet answers", answers)
	u.write("go", "")
	probe := rig.Must(unix.Open("/proc/self/fd/"+strconv.Itoa(int(reader.Fd())), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0))
	defer unix.Close(probe)
	rig.Until(t, "the pipe is full", func() bool { _, err := unix.Write(probe, make([]byte, 10)); return errors.Is(err, unix.EAGAIN) })

	old := u.pidOf("coordinator", 0)
	u.kill("coordinator", 0)
	rig.Until(t, "another coordinator answers", func() bool { return u.running()[old] == "" && answers() })
	u.Do("restart", "loud")
}
