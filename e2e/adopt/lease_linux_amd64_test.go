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
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
)

// A lease on the program's file makes its exec sleep where a signal can end it, as FUSE does.
func TestExecThatOutlivesItsAgentTurnsStopsOff(t *testing.T) {
	r := newSite(t)
	program := filepath.Join(t.TempDir(), "sleep")
	rig.Check(t, os.WriteFile(program, rig.Must(os.ReadFile("/bin/sleep")), 0o700))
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
	r.start(nil, "--", "/bin/sh", "-c", `echo pid $$; exec "$0" 1000`, program)
	pid := r.printedPid("pid")
	rig.Until(t, "the exec sleeps", func() bool {
		call, _ := proc.Read(pid, "syscall")
		return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_EXECVE, " ")) && stateOf(pid) == 'S'
	})
	rig.Halt(t, r.host.Pid) // or the next agent might come in time
	rig.Check(t, unix.Kill(agent, unix.SIGKILL))
	rig.Until(t, "the agent has gone", func() bool { return proc.Tracer(pid) == 0 })
	rig.Must(unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK))
	rig.Until(t, "the program runs", func() bool {
		call, _ := proc.Read(pid, "syscall")
		return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_CLOCK_NANOSLEEP, " "))
	})
	rig.Check(t, unix.Kill(r.host.Pid, unix.SIGCONT))

	r.process(func(p api.Process) bool { return p.PID == pid && p.Severed })
	r.Admin.Refused("its agent died while its exec waited", "pause")
	rig.Check(t, unix.Kill(pid, unix.SIGKILL))
	rig.Until(t, "stops are back", func() bool {
		_, err := r.Run(t.Context(), "pause")
		return err == nil
	})
}
