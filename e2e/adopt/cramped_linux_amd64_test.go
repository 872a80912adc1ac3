package adopt

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

// lateReceiver accepts a connection once a file exists, and prints how much it read.
const lateReceiver = `
import os, socket, sys, time
listener = socket.create_server((sys.argv[1], int(sys.argv[2])))
print("listening", flush=True)
while not os.path.exists(sys.argv[3]):
    time.sleep(0.01)
print("read", len(listener.accept()[0].makefile("rb").read()), "bytes", flush=True)
time.sleep(600)
`

// sendTooMuch leaves a closed socket with more data than any agent can make room for, and returns how much it took.
func sendTooMuch(t *testing.T, to netip.AddrPort) (sent int) {
	sender := rig.Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	defer func() { rig.Check(t, unix.Close(sender)) }()
	option := unix.SO_SNDBUF // enough for an agent that is not root, which can make no room
	if os.Geteuid() == 0 {
		option = unix.SO_SNDBUFFORCE
	}
	rig.Check(t, unix.SetsockoptInt(sender, unix.SOL_SOCKET, option, 16<<20))
	rig.Check(t, unix.Connect(sender, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}))
	for {
		n, err := unix.SendmsgN(sender, make([]byte, 1<<20), nil, nil, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return sent
		}
		sent += rig.Must(n, err)
	}
}

func TestAPauseEndsBeforeAClosedSenderLosesData(t *testing.T) {
	r := newSite(t)
	address, accept := netip.MustParseAddrPort(freeAddress()), filepath.Join(r.Dir, "accept")
	r.start(nil, "--", "python3", "-c", lateReceiver, address.Addr().String(), strconv.Itoa(int(address.Port())), accept)
	awaitLine := func(line string) {
		rig.Until(t, "the receiver prints "+line, func() bool {
			log, _ := os.ReadFile(filepath.Join(r.Dir, "api1.log"))
			return strings.Contains(string(log), line)
		})
	}
	awaitLine("listening")
	r.Admin.Do("pause")
	rig.Check(t, os.WriteFile(accept, nil, 0o600))
	sent := sendTooMuch(t, address)
	awaitLine("read " + strconv.Itoa(sent) + " bytes")
	if notice := rig.Ask[api.Status](r.Admin, "status").Notice; !strings.Contains(notice, "a sender has closed its connection to api1") {
		t.Errorf("the notice is %q", notice)
	}
}

// idleReceiver accepts a connection, and reads nothing. eagerSender writes to it for ever.
const (
	idleReceiver = `
import socket, sys, time
connection = socket.create_server((sys.argv[1], int(sys.argv[2]))).accept()[0]
time.sleep(600)
`
	eagerSender = `
import socket, sys, time
while (connection := socket.socket()).connect_ex((sys.argv[1], int(sys.argv[2]))):
    time.sleep(0.01)
connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
while True:
    connection.sendall(bytes(1 << 20))
`
)

func TestAPauseGrowsABufferOnlyOnceItsSenderHasClosed(t *testing.T) {
	t.Parallel()
	fleet := rig.Start(t, fleettest.Config{Hosts: 2})
	address := netip.MustParseAddrPort(freeAddress())
	var members []proc.ID
	for i, program := range []string{idleReceiver, eagerSender} {
		r := site{fleet, fleet.Hosts[i]}
		r.start(nil, "--", "python3", "-c", program, address.Addr().String(), strconv.Itoa(int(address.Port())))
		members = append(members, rig.Must(proc.Identify(r.process(func(p api.Process) bool { return p.Host == r.host.Name }).PID)))
	}
	connection := func(member proc.ID) (found unix.TCPInfo) {
		rig.Check(t, proc.EachSocket(member, func(s proc.Socket) {
			if s.Remote().IsValid() {
				found = *s.TCPInfo
			}
		}))
		return found
	}
	receiver, sender := members[0], members[1]
	rig.Until(t, "the sender waits for room", func() bool { return connection(sender).Backoff > 0 })
	fleet.Admin.Do("pause")
	time.Sleep(3 * pauseLength) // the guard asks several times
	if connection(sender).Notsent_bytes == 0 {
		t.Fatal("the pause has made room for a sender that is open")
	}
	rig.Check(t, unix.Kill(sender.Pid, unix.SIGKILL))
	rig.Until(t, "the receiver has all the data", func() bool { return connection(receiver).State == unix.BPF_TCP_CLOSE_WAIT })
	if state := rig.Ask[api.Status](fleet.Admin, "status"); state.State != api.Paused {
		t.Errorf("the pause has ended: %s", state.Notice)
	}
}
