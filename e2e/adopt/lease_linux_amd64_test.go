package adopt

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/proc"
)

// A lease on the program's file makes its exec sleep where a signal can end it, as FUSE does.
func TestExecThatSleepsOutlivesItsAgent(t *testing.T) {
	r := newSite(t)
	program := filepath.Join(t.TempDir(), "grep")
	rig.Check(t, os.WriteFile(program, rig.Must(os.ReadFile("/bin/grep")), 0o700))
	file := rig.Must(os.Open(program))
	defer file.Close()
	rig.Until(t, "no fork of this test has the file open", func() bool {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		if err != nil && !errors.Is(err, unix.EAGAIN) {
			t.Skip("no leases here: ", err)
		}
		return err == nil
	})
	agent := rig.Must(r.host.AgentPID(t.Context()))
	r.start(nil, "--", "/bin/sh", "-c", `echo pid $$; exec "$0" -c '^00100000-00101000 rw-s' /proc/self/maps`, program)
	pid := r.printedPid("pid")
	rig.Until(t, "the exec sleeps", func() bool {
		call, _ := proc.Read(pid, "syscall")
		return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_EXECVE, " ")) && stateOf(pid) == 'S'
	})
	rig.Check(t, unix.Kill(agent, unix.SIGKILL))
	rig.Until(t, "the agent has gone", func() bool { return proc.Tracer(pid) == 0 })
	rig.Must(unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK))
	rig.Until(t, "the program ends", func() bool { return proc.HasExited(pid) })
	var err error
	if log := string(rig.Must(os.ReadFile(filepath.Join(r.Dir, "api1.log")))); !strings.HasSuffix(log, "\n1\n") {
		err = fmt.Errorf("the program did not find the gate: %q", log)
	}
	knownbug.Expect(t, "sleeping-exec-escapes", err)
}
