package tracee

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
)

// asMortalWithNoKill runs a tracer that lacks CAP_KILL, on a thread that then ends.
func asMortalWithNoKill(trace func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if runtime.LockOSThread(); unix.Gettid() == os.Getpid() { // Go never ends the main thread
			defer runtime.UnlockOSThread()
			asMortalWithNoKill(trace)
			return
		}
		header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		must.Get(0, unix.Capget(&header, &sets[0]))
		sets[0].Effective &^= 1 << unix.CAP_KILL
		must.Get(0, unix.Capset(&header, &sets[0]))
		trace()
	}()
	<-done
}

// placeholderScript blocks every signal, makes a Placeholder for its argument, and says so if that fails.
const placeholderScript = `my ($all, $path) = ("\xff" x 8, shift); syscall(14, 2, $all, 0, 8); my $argv = pack("pp", $path, undef); syscall(34, $path, $argv, 0); print "failed\n"`

func TestExecWaitsForTheNextTracerThoughNeitherMaySignalIt(t *testing.T) {
	if _, err := exec.LookPath("perl"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs perl and root")
	}
	for program, want := range map[string]string{"/bin/echo": "\n", "/no/such/file": "failed\n"} {
		t.Run(program, func(t *testing.T) {
			const nobody = 65534
			var out bytes.Buffer
			cmd := exec.Command("perl", "-e", placeholderScript, program)
			cmd.Dir, cmd.Stdout, cmd.Stderr = "/", &out, &out
			cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
			must.Succeed(t, cmd.Start())
			defer func() { _ = cmd.Process.Kill() }()
			pid, e := cmd.Process.Pid, Exec{Number: unix.SYS_EXECVE}
			must.Happen(t, "it waits to exec", func() bool {
				call, _ := proc.Read(pid, "syscall")
				return strings.HasPrefix(string(call), fmt.Sprint(Placeholder, " "))
			})
			asMortalWithNoKill(func() {
				first := must.Get(Seize(pid, pid))
				must.Get(0, first.reachPlaceholder())
				_ = first.exec(e) // which fails for one of the programs
			})
			must.Happen(t, "it stops or ends", func() bool { stat, _ := proc.ReadStat(pid); return stat.State == 'T' || stat.Zombie() })
			if proc.HasExited(pid) {
				t.Fatal("it ran with no tracer")
			}
			asMortalWithNoKill(func() {
				if next := must.Get(Seize(pid, pid)); next.Recover(e) == nil {
					must.Get(0, next.Detach())
				}
			})
			must.Happen(t, "it ends", func() bool { return proc.HasExited(pid) })
			if err := cmd.Wait(); err != nil || out.String() != want {
				t.Errorf("it printed %q, and gave %v", &out, err)
			}
		})
	}
}
