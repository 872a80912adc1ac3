package adopt

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/knownbug"
)

// newSender returns a socket with a TCP_USER_TIMEOUT, whose peer reads nothing.
func newSender(t *testing.T, timeout int, hasUnsent bool) *os.File {
	listener := rig.Must(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = listener.Close() })
	fd, peer := rig.Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)), listener.Addr().(*net.TCPAddr).AddrPort()
	sender := os.NewFile(uintptr(fd), "sender")
	t.Cleanup(func() { _ = sender.Close() })
	rig.Check(t, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, timeout))
	rig.Check(t, unix.Connect(fd, &unix.SockaddrInet4{Addr: peer.Addr().As4(), Port: int(peer.Port())}))
	for hasUnsent {
		n, err := unix.SendmsgN(fd, make([]byte, 1<<20), nil, nil, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			break
		}
		rig.Must(n, err)
	}
	return sender
}

// A closed socket's options cannot be read, so the test keeps a copy of each member's descriptor 3.
func TestClosingASocketWithDataUnsentClearsItsTimeout(t *testing.T) {
	const timeout, source = 3_600_000, "e2e/adopt/testdata/closer"
	const script = `import os, signal, sys
if sys.argv[1] == 'close': os.close(3)
if sys.argv[1] == 'exit': os._exit(0)
if sys.argv[1] == 'fork': os.wait() if os.fork() else os._exit(0)
os.kill(os.getpid(), signal.SIGKILL)`
	r := newSite(t)
	plain, woven, inC := []string{"--", rig.Program("go", source)}, []string{"--", rig.Program(rig.Lull(), source)}, python(t, script)
	for i, c := range []struct {
		program   []string
		action    string
		hasUnsent bool
		want      int
	}{
		{plain, "close", true, 0}, {plain, "exit", true, 0}, {plain, "close", false, timeout}, {plain, "nothing", true, timeout},
		{woven, "close", true, 0}, {woven, "exit", true, 0}, {plain, "move", true, 0},
		{inC, "close", true, 0}, {inC, "exit", true, 0}, {inC, "exit", false, timeout}, {inC, "fork", true, timeout},
	} {
		sender := newSender(t, timeout, c.hasUnsent)
		cmd := r.host.Command(t.Context(), slices.Concat([]string{"run", "--group", "api"}, c.program, []string{c.action})...)
		cmd.ExtraFiles = []*os.File{sender}
		out, _ := cmd.CombinedOutput() // most end by killing themselves, which closes nothing that a hook could see
		if got := rig.Must(unix.GetsockoptInt(int(sender.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)); got != c.want || len(out) > 0 {
			t.Errorf("case %d, %s: the timeout is %d, want %d; the output is %q", i, c.action, got, c.want, out)
		}
	}
}

// Such a socket gives up in real time, and so can in a pause.
func TestASenderThatEndsWithNoCloseClearsItsTimeout(t *testing.T) {
	r, program := newSite(t), rig.Program("go", "e2e/adopt/testdata/closer")
	for _, action := range []string{"replace", "nothing"} {
		sender := newSender(t, 3_600_000, true)
		cmd := r.host.Command(t.Context(), "run", "--group", "api", "--", program, action)
		cmd.ExtraFiles = []*os.File{sender}
		_ = cmd.Run() // it kills itself
		var kept error
		if got := rig.Must(unix.GetsockoptInt(int(sender.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)); got != 0 {
			kept = fmt.Errorf("after %q and a kill, a socket with data unsent has a timeout of %d ms", action, got)
		}
		knownbug.Expect(t, "killed-sender-loses-last-data", kept)
	}
}

// timeoutAfter runs a script in a member whose descriptor 3 has data unsent. It returns the timeout of the descriptor that the script keeps.
func timeoutAfter(t *testing.T, timeout int, script string) int {
	r, sender := newSite(t), newSender(t, timeout, true)
	cmd := r.host.Command(t.Context(), slices.Concat([]string{"run", "--group", "api"}, python(t, "import os, socket\n"+script+`
own = socket.socket(fileno=kept)
print(own.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT), end='')`))...)
	cmd.ExtraFiles = []*os.File{sender}
	return rig.Must(strconv.Atoi(string(rig.Must(cmd.Output()))))
}

func TestAForkThatClosesASocketLeavesItsParentsTimeout(t *testing.T) {
	const timeout, script = 3_600_000, `if not os.fork():
    os.close(3)
    os._exit(0)
os.wait()
kept = 3`
	if got := timeoutAfter(t, timeout, script); got != timeout {
		t.Errorf("the parent's timeout is %d ms", got)
	}
}

func TestClosingADuplicateLeavesASocketsTimeout(t *testing.T) {
	const timeout = 3_600_000
	got := timeoutAfter(t, timeout, "kept = os.dup(3)\nos.close(3)")
	knownbug.Expect(t, "closed-copy-clears-timeout", showsIf(got != timeout, "the other descriptor's timeout is %d ms", got))
}

// The sender has more left than a buffer can grow to, and gives up sooner than lull can end a pause.
func TestAnImpatientSenderThatHasClosedLosesNothingInAPause(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const size = 48 << 20
	r := newSite(t)
	hurry := filepath.Join(r.Dir, "hurry")
	r.start(nil, python(t, `import os, signal, socket, sys, time
listener, sender, force_buffer = socket.create_server(('127.0.0.1', 0)), socket.socket(), 32
sender.setsockopt(socket.SOL_SOCKET, force_buffer, int(sys.argv[2]))
sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 200)
sender.connect(listener.getsockname())
receiver, got = listener.accept()[0], 0
receiver.settimeout(5)
try:
    sender.sendall(bytes(int(sys.argv[2])))
except OSError: pass
sender.close()
print('closed')
try:
    while part := receiver.recv(1 << 16):
        got += len(part)
        time.sleep(0 if os.path.exists(sys.argv[1]) else 0.01)
except OSError: pass
print('got:', got)
signal.pause()`, hurry, strconv.Itoa(size))...)
	r.output("closed")
	_, _ = r.Run(t.Context(), "pause") // lull may end it by itself
	time.Sleep(2 * pauseLength)
	_, _ = r.Run(t.Context(), "continue")
	rig.Check(t, os.WriteFile(hurry, nil, 0o600))
	if got := rig.Must(strconv.Atoi(r.output("got:"))); got != size {
		t.Errorf("%d of %d bytes arrived", got, size)
	}
}
