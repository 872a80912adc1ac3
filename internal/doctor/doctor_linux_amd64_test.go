package doctor

import (
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

func TestThisHostPasses(t *testing.T) {
	findings := Host()
	if len(findings) != 2 || slices.ContainsFunc(findings, func(f api.Finding) bool { return f.Level != api.Fine }) {
		t.Fatal(findings)
	}
}

func TestAHostWithNoTemporaryFolderPasses(t *testing.T) {
	t.Setenv("TMPDIR", "/no/such")
	if f := permissions(nil); f.Level != api.Fine {
		t.Fatal(f)
	}
}

func TestBinary(t *testing.T) {
	for path, want := range map[string]string{"/bin/sh": "not in Go", "doctor.go": "not a Linux executable", "/no/such": "no such file"} {
		if f := Binary(path, "x"); !strings.Contains(f.Text, want) {
			t.Errorf("%s: %+v", path, f)
		}
	}
	if f := Binary(os.Args[0], "x"); f.Level != api.Warning || !strings.Contains(f.Text, "lull build") {
		t.Errorf("a plain Go build: %+v", f)
	}
}

func TestOutsidePeersAreNamed(t *testing.T) {
	var sockets []hostapi.Socket
	for line := range strings.Lines(`api a 0.0.0.0:80 -
		api a 10.0.0.1:80 10.0.0.2:5001
		load b 10.0.0.2:5001 10.0.0.1:80
		load b 10.0.0.2:5002 10.0.0.1:80
		api a 10.0.0.1:80 10.9.9.9:6000
		db b 127.0.0.1:5432 -
		load b 127.0.0.1:5003 127.0.0.1:5432
		api a 127.0.0.1:5004 127.0.0.1:5432`) {
		f := strings.Fields(line)
		remote, _ := netip.ParseAddrPort(f[3])
		sockets = append(sockets, hostapi.Socket{Group: f[0], Network: f[1], Local: netip.MustParseAddrPort(f[2]), Remote: remote})
	}
	got := Peers(Outside(sockets))
	if len(got) != 2 || !strings.HasPrefix(got[0].Text, "a client at 10.9.9.9 ") ||
		!strings.HasPrefix(got[1].Text, "the server at 127.0.0.1:5432 ") || !strings.Contains(got[1].Text, "(connected to api)") {
		t.Fatal(got)
	}
}

func TestSocketsOfARealProcess(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	sockets, err := Sockets(map[int]string{os.Getpid(): "test"})
	if err != nil {
		t.Fatal(err)
	}
	if len(sockets) != 2 || len(Outside(sockets)) != 0 {
		t.Fatalf("sockets %+v, outside %+v", sockets, Outside(sockets))
	}
	withoutListener := slices.DeleteFunc(sockets, func(s hostapi.Socket) bool { return !s.Remote.IsValid() })
	if out := Outside(withoutListener); len(out) != 1 || out[0].Remote.String() != l.Addr().String() {
		t.Fatalf("outside %+v", out)
	}
}

func TestSocketsThatCannotBeListedAreAnError(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can be sure of being refused, by becoming another user")
	}
	const nobody = 65534
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, nobody, nobody, nobody); errno != 0 {
		t.Fatal(errno)
	}
	if sockets, err := Sockets(map[int]string{os.Getppid(): "test"}); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("got %v, %v", sockets, err)
	}
}
