package release

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// startIn is start for a command that a line of shell has prepared.
func (d desk) startIn(home, shell string, args ...string) {
	user := d.user(home)
	user.Binary = "/bin/sh"
	cmd := user.Command(context.Background(), slices.Concat([]string{"-c", shell + ` && exec "$0" "$@"`, d.lull}, args)...)
	cmd.Dir, cmd.SysProcAttr = d.dir, asUser()
	d.background(home, cmd)
}

func TestDaemonsWorkInLittleAddressSpace(t *testing.T) {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	const limit = "ulimit -v 4000000"
	shop := d.buildShop()
	d.startIn("admin", limit, "coordinator", "--listen", "127.0.0.1:0")
	admin := d.user("admin")
	d.startIn("host", limit, "agent", "--join", strings.TrimSpace(admin.Do("invite", "--host")))
	admin.Do("break", "pricing", "main.main", "--capture")
	d.start("host", "run", "--group", "pricing", "--", shop, "pricing", filepath.Clean(d.dir))
	rig.Until(t, "its hit is listed", func() bool { return len(rig.Ask[api.HitList](admin, "hits").Hits) == 1 })
}

// The test stands in for systemd, which kills a unit whose messages stop.
func TestPackagedReaderFeedsItsWatchdog(t *testing.T) {
	t.Parallel()
	unit := string(rig.Must(os.ReadFile("../../deploy/systemd/lull-reader.service")))
	for _, line := range []string{`WatchdogSec=\d+`, "WatchdogSignal=SIGKILL", "Restart=always"} {
		if !regexp.MustCompile("(?m)^" + line + "$").MatchString(unit) {
			t.Errorf("the unit lacks %s", line)
		}
	}
	d := newDesk(t, rig.Lull())
	address := fmt.Sprint("@lull-test-watchdog-", os.Getpid())
	systemd := rig.Must(net.ListenPacket("unixgram", address))
	defer systemd.Close()
	d.start("admin", "coordinator", "--listen", "127.0.0.1:0", "--no-reader")
	d.await("it answers", func(api.Status) bool { return true })
	command := regexp.MustCompile(`(?m)^ExecStart=/usr/bin/lull (.*)$`).FindStringSubmatch(unit)[1]
	d.startIn("admin", "export WATCHDOG_USEC=400000 WATCHDOG_PID=$$ NOTIFY_SOCKET="+address, strings.Fields(command)...)
	rig.Check(t, systemd.SetReadDeadline(time.Now().Add(rig.Patience)))
	for range 3 {
		message := make([]byte, 64)
		if n, _, err := systemd.ReadFrom(message); err != nil || string(message[:n]) != "WATCHDOG=1" {
			t.Fatalf("got %q, %v", message[:n], err)
		}
	}
}
