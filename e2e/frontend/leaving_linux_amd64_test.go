package frontend

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-dap"
	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func (d *depot) awaitKeptStop() {
	d.T.Helper()
	rig.Until(d.T, "the fleet runs", func() bool { return d.status().State == api.Running })
	inOrder(d.T, d.status().Notice, "went away")
	rig.Until(d.T, "the stop is kept", func() bool { return d.snapshots() == 1 })
}

func TestClosedPromptLeavesItsUsersOtherHold(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	first, second := d.openPrompt(), d.openPrompt()
	first.press("hold\r", "Held by")
	second.press("hold 30m reading\r", "hold 30m reading", "Held by", "reading")
	first.press("exit\r")
	rig.Check(t, first.cmd.Wait())
	equal(t, "the state", d.status().State, api.Paused)
	second.press("exit\r")
	rig.Check(t, second.cmd.Wait())
	equal(t, "the state", d.status().State, api.Running)
}

func TestStopIsKeptOnlyIfItsClientVanishes(t *testing.T) {
	stopPrompt := func(d *depot) *screen {
		p := d.openPrompt()
		p.press("break parcels "+parcelsAt("RESERVE")+"\r", "armed")
		d.ship()
		p.shows("// RESERVE")
		return p
	}
	t.Run("editor crashes", func(t *testing.T) {
		d := startDepot(t, fleettest.Config{Hosts: 1})
		e := d.openEditor()
		d.stopAt(e, "RESERVE", object{})
		rig.Check(t, e.out.(io.Closer).Close())
		d.awaitKeptStop()
	})
	t.Run("terminal hangs up", func(t *testing.T) {
		d := startDepot(t, fleettest.Config{Hosts: 1})
		rig.Check(t, stopPrompt(d).cmd.Process.Signal(syscall.SIGHUP))
		d.awaitKeptStop()
	})
	t.Run("user types Ctrl-D", func(t *testing.T) {
		d := startDepot(t, fleettest.Config{Hosts: 1})
		p := stopPrompt(d)
		p.press("\x04")
		rig.Check(t, p.cmd.Wait())
		equal(t, "the notice", d.status().Notice, "the hold ended: its prompt or editor was closed")
	})
}

func TestEditorWhoseMachineFallsSilentLosesItsHold(t *testing.T) {
	for name, isSentAnEvent := range map[string]bool{"at its stop": false, "before its stop": true} {
		t.Run(name, func(t *testing.T) {
			d := startDepot(t, fleettest.Config{Hosts: 1})
			conn := rig.Must(net.Dial("tcp", "127.0.0.1:"+d.listenForEditors())).(*net.TCPConn)
			defer conn.Close()
			rig.Check(t, conn.SetKeepAlive(false))
			e := &editor{t: t, in: bufio.NewReader(conn), out: conn}
			d.stopAt(e, "RESERVE", object{})
			if isSentAnEvent {
				request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
			}
			rig.Check(t, rig.Must(conn.SyscallConn()).Control(func(fd uintptr) {
				dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
				rig.Check(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
			}))
			if isSentAnEvent {
				d.ship()
				d.Wait()
			}
			d.awaitKeptStop()
			d.awaitBreakpoints(0)
		})
	}
}

func TestPipedContinueSelectsEachSnapshotInTurn(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	script, output := d.pipeToPrompt()
	fmt.Fprintf(script, "snapshot parcels %s --times 3\n", parcelsAt("RESERVE"))
	d.awaitBreakpoints(1)
	for n := 1; n <= 3; n++ {
		d.ship()
		rig.Until(t, "a snapshot", func() bool { return d.snapshots() == n })
	}
	d.awaitBreakpoints(0)
	fmt.Fprint(script, "continue\nprint id\ncontinue\nprint id\ncontinue\nprint id\ncontinue\n")
	inOrder(t, output(), "\n101\n", "\n102\n", "\n103\n")
}

// Both breakpoints are at one address, so one's last hit is listed while that hit waits its turn. Only the other is cleared by then.
func TestPipedContinueWaitsForTheHitOfAFinishedBreakpoint(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	users := []user{shop{d.user}.invite("ada", "debug"), shop{d.user}.invite("bob", "debug")}
	scripts, outputs := make([]io.Writer, 2), make([]func() string, 2)
	for i, u := range users {
		scripts[i], outputs[i] = u.pipeToPrompt()
		fmt.Fprintf(scripts[i], "break parcels %s --times 1\n", parcelsAt("RESERVE"))
		rig.Until(t, "it is armed", func() bool { return strings.Contains(u.read("prompt.log"), "armed") })
	}
	d.ship()
	first := slices.Index([]string{"ada", "bob"}, d.Wait().Owner)
	second := 1 - first
	rig.Until(t, "both hits are listed", func() bool { return len(rig.Ask[api.HitList](d.User, "hits").Hits) == 2 })
	d.awaitBreakpoints(1)
	fmt.Fprint(scripts[second], "continue\nprint id\n")
	rig.Until(t, "it has found the other's stop", func() bool { return strings.Contains(users[second].read("prompt.log"), "Held by") })
	users[first].Do("continue")
	inOrder(t, outputs[second](), "// RESERVE", "\n101\n")
	d.awaitBreakpoints(0)
}

// pipeToPrompt starts a prompt. Output ends its script, and returns what it printed.
func (u user) pipeToPrompt() (script io.Writer, output func() string) {
	cmd := u.command("debug")
	in := rig.Must(cmd.StdinPipe())
	process := rig.Must(fleettest.Background(cmd, filepath.Join(u.dir, "prompt.log")))
	u.T.Cleanup(func() { fleettest.Stop(process) })
	return in, func() string {
		rig.Check(u.T, in.Close())
		if !process.Wait().Success() {
			u.T.Fatalf("the prompt failed:\n%s", u.read("prompt.log"))
		}
		return u.read("prompt.log")
	}
}

func TestStacksLinkHasTheCoordinatorsAddressAndNotATunnels(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1, Proxies: true})
	ada := newUser(t)
	ada.Do("login", strings.TrimSpace(d.Do("invite", "--user", "ada", "--address", rig.Must(d.fleet.Network.Open("ada", fleettest.CoordinatorName)))))
	d.Do("break", "parcels", parcelsAt("RESERVE"))
	d.ship()
	link := "https://" + d.status().Address + "/#/hit/" + d.Wait().ID
	inOrder(t, ada.Do("stack"), link)
	_, stdout, _ := ada.try("stack\n", "debug")
	inOrder(t, stdout, link)
}
