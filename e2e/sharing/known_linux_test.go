package sharing

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func TestHitsOfAHostThatLeftOutliveTheDatabase(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	<-c.send(1, "leaves", "")
	awaitHits(c.Admin, 1)
	rig.Check(t, c.Hosts[1].LoseMemory())
	c.awaitStatus("the host is gone or silent", func(s api.Status) bool {
		return !slices.ContainsFunc(s.Hosts, func(h api.Host) bool { return h.Name == c.Hosts[1].Name && !h.Silent })
	})
	<-c.send(0, "stays", "")
	awaitHits(c.Admin, 2)

	c.Coordinator.Crash()
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.Restart())
	var listed string
	rig.Until(t, "the other host's hit is back", func() bool {
		listed, _ = c.Run(t.Context(), "hits")
		return strings.Contains(listed, "stays")
	})
	var err error
	if !strings.Contains(listed, "leaves") {
		err = errors.New("a hit that was listed is gone")
	}
	knownbug.Expect(t, "departed-hosts-hits-have-one-copy", err)
}

func TestTheCountOfAHostThatLeftOutlivesTheDatabaseAndTheAgents(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "300")
	passes := 0
	send := func(member, count int) {
		for range count {
			passes++
			<-c.send(member, strconv.Itoa(passes), "")
		}
	}
	send(1, 20)
	c.awaitPasses(passes)
	for _, process := range rig.Ask[api.Status](c.Admin, "status").Processes {
		if process.Host == c.Hosts[1].Name {
			rig.Check(t, syscall.Kill(process.PID, syscall.SIGKILL))
		}
	}
	c.awaitStatus("its member is gone", func(s api.Status) bool { return len(s.Processes) == 1 })
	fleettest.Stop(c.Hosts[1].Process)
	for range 2 { // the second report shows that the answer to the first has arrived
		send(0, 1)
		c.awaitPasses(passes)
	}

	crashAgent(t, c.Hosts[0])
	c.Coordinator.Crash()
	send(0, 10)
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitStatus("the host is back", func(s api.Status) bool { return len(s.Processes) == 1 })
	send(0, 300)
	var err error
	if hit := awaitHits(c.Admin, 1)[0]; strings.Trim(hit.Message, `"`) != "300" {
		err = fmt.Errorf("--hit-count 300 fired on pass %s", hit.Message)
	}
	knownbug.Expect(t, "departed-count-lost-with-agents", err)
}

func TestACoordinatorWithNoDatabaseAdmitsNoRevokedUser(t *testing.T) {
	c := startCounters(t)
	ada := c.Invite("ada", api.RoleDebug)
	restore := c.backUp(false)
	c.Admin.Do("revoke", "ada")
	restore()
	var showed error
	if _, err := ada.Status(t.Context()); err == nil {
		showed = errors.New("a revoked ticket works while no agent has called")
	}
	knownbug.Expect(t, "lost-database-admits-revoked", showed)
}

func TestClearNamesAHostThatHasNotCalledSinceARestart(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	away := c.Hosts[1]
	crashAgent(t, away)
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the other host is back", func(s api.Status) bool { return len(s.Processes) > 0 })
	output, err := c.Command(t.Context(), "clear", "1").CombinedOutput()
	var showed error
	if !strings.Contains(string(output), away.Name) {
		showed = errors.Join(fmt.Errorf("%s is still armed, and clear says only %q", away.Name, output), err)
	}
	knownbug.Expect(t, "clear-omits-unheard-host", showed)
}
