package freeze

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
)

func TestTracersDeathDoesNotEndABlockedCall(t *testing.T) {
	for _, call := range []string{"recv", "epoll"} {
		t.Run(call, func(t *testing.T) {
			pair := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
			ours, theirs := os.NewFile(uintptr(pair[0]), "ours"), os.NewFile(uintptr(pair[1]), "theirs")
			defer ours.Close()
			defer theirs.Close()
			cmd := exec.Command(os.Args[0])
			cmd.Stdin, cmd.Env = theirs, append(os.Environ(), "FREEZE_BLOCK="+call, "GODEBUG=asyncpreemptoff=1")
			out := bufio.NewReader(must.Get(cmd.StdoutPipe()))
			pid := run(t, cmd, (*exec.Cmd).Start)
			var tid, number int
			must.Get(fmt.Fscanln(out, &tid, &number))
			waitsOrHasEnded := func() bool {
				text, err := proc.Read(tid, "syscall")
				stat, _ := proc.ReadStat(tid)
				return err != nil || stat.Zombie() || stat.State == 'S' && strings.HasPrefix(string(text), fmt.Sprint(number, " "))
			}
			must.Happen(t, "the call blocks", waitsOrHasEnded)
			onDoomedThread(func() {
				p := &process{pid: pid}
				for p.begin(); !p.frozen; time.Sleep(time.Millisecond) {
					p.settle()
				}
			})
			must.Happen(t, "the call blocks again, or ends", waitsOrHasEnded)
			must.Get(ours.WriteString("x"))
			var got unix.Errno
			if must.Get(fmt.Fscanln(out, &got)); got != 0 {
				t.Errorf("the call failed: %v", got)
			}
		})
	}
}

func TestFreezeLeavesACoreDumpWhole(t *testing.T) {
	const size = 200 << 20
	pattern, _ := os.ReadFile("/proc/sys/kernel/core_pattern")
	_, err := exec.LookPath("perl")
	if !regexp.MustCompile(`^core[^/]*$`).Match(pattern) || err != nil || exec.Command("sh", "-c", "ulimit -c unlimited").Run() != nil {
		t.Skip("it needs perl, and core files in the working folder")
	}
	dir := t.TempDir()
	pid, line := shell(t, `cd "$1"; ulimit -c unlimited; exec perl -e '$| = 1; $data = "x"; $data x= shift; print "ready\n"; sleep' "$2"`, dir, fmt.Sprint(size))
	line()
	f := freezer(t)
	cores := func() []string { return must.Get(filepath.Glob(filepath.Join(dir, "core*"))) }
	must.Succeed(t, unix.Kill(pid, unix.SIGABRT))
	for len(cores()) == 0 && !proc.HasExited(pid) {
		time.Sleep(time.Millisecond)
	}
	freeze(t, f, pid)
	f.ThawAll()
	must.Happen(t, "the dump ends", func() bool { return proc.HasExited(pid) })
	if got := must.Get(os.Stat(cores()[0])).Size(); got < size {
		t.Errorf("the core has %d bytes, and the process had over %d", got, size)
	}
}
