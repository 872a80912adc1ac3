package freeze

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
)

// block waits for its standard input, which is a socket, in one system call. It
// prints its thread, and then how the call ended.
func block(call string) {
	runtime.LockOSThread()
	epoll, buffer := must.Get(unix.EpollCreate1(0)), new([64]byte)
	must.Get(0, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, 0, &unix.EpollEvent{Events: unix.EPOLLIN}))
	must.Get(0, unix.SetsockoptTimeval(0, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Sec: 300}))
	args := map[string][4]uintptr{
		"recv":        {unix.SYS_RECVFROM, 0, 1, 0},
		"epoll":       {unix.SYS_EPOLL_WAIT, uintptr(epoll), 1, ^uintptr(0)},
		"timed epoll": {unix.SYS_EPOLL_WAIT, uintptr(epoll), 1, 300_000},
	}[call]
	fmt.Println(unix.Gettid(), args[0])
	_, _, errno := unix.Syscall6(args[0], args[1], uintptr(unsafe.Pointer(buffer)), args[2], args[3], 0, 0)
	fmt.Println(int(errno))
	os.Exit(0)
}

func TestPauseDoesNotEndABlockedCall(t *testing.T) {
	for _, c := range []struct {
		call   string
		signal unix.Signal // sent during the pause
		want   unix.Errno
	}{{"recv", 0, 0}, {"epoll", 0, 0}, {"epoll", unix.SIGUSR1, unix.EINTR}, {"timed epoll", 0, unix.EINTR}} {
		t.Run(fmt.Sprint(c.call, " ", int(c.signal)), func(t *testing.T) {
			pair := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
			ours, theirs := os.NewFile(uintptr(pair[0]), "ours"), os.NewFile(uintptr(pair[1]), "theirs")
			defer ours.Close()
			defer theirs.Close()
			cmd := exec.Command(os.Args[0])
			cmd.Stdin, cmd.Env = theirs, append(os.Environ(), "FREEZE_BLOCK="+c.call, "GODEBUG=asyncpreemptoff=1")
			out := bufio.NewReader(must.Get(cmd.StdoutPipe()))
			pid, f := run(t, cmd, (*exec.Cmd).Start), freezer(t)
			var tid, number int
			must.Get(fmt.Fscanln(out, &tid, &number))
			waitsOrHasEnded := func() bool {
				text, err := proc.Read(tid, "syscall")
				stat, _ := proc.ReadStat(tid)
				return err != nil || stat.Zombie() || stat.State == 'S' && strings.HasPrefix(string(text), fmt.Sprint(number, " "))
			}
			must.Happen(t, "the call blocks", waitsOrHasEnded)
			freeze(t, f, pid)
			must.Succeed(t, unix.Tgkill(pid, tid, c.signal))
			f.ThawAll()
			must.Happen(t, "the call blocks again, or ends", waitsOrHasEnded)
			must.Get(ours.WriteString("x"))
			var got unix.Errno
			if must.Get(fmt.Fscanln(out, &got)); got != c.want {
				t.Errorf("the call ended with errno %d, want %d", got, c.want)
			}
		})
	}
}
