package sharing

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
)

// backUp copies the coordinator's key, and perhaps its database. The result restarts it
// with only those, while all agents are away.
func (c counters) backUp(withDatabase bool) (restore func()) {
	t, h := c.Admin.T.(*testing.T), home.Home(c.Coordinator.Home)
	key, db := rig.Must(os.ReadFile(h.Identity())), rig.Must(os.ReadFile(h.CoordinatorDB()))
	return func() {
		for _, host := range c.Hosts {
			crashAgent(t, host)
		}
		c.Coordinator.Crash()
		rig.Check(t, os.WriteFile(h.Identity(), key, 0o600))
		rig.Check(t, os.Remove(h.CoordinatorDB()))
		if withDatabase {
			rig.Check(t, os.WriteFile(h.CoordinatorDB(), db, 0o600))
		}
		rig.Check(t, c.Coordinator.Restart())
		rig.Must(c.Until(t.Context(), func(api.Status) bool { return true }))
	}
}

func (c counters) bringAgentsBack() {
	for _, host := range c.Hosts {
		rig.Check(c.Admin.T, host.Restart())
	}
	c.awaitStatus("the agents are back", func(s api.Status) bool { return len(s.Processes) == len(c.Hosts) })
}

func (c counters) logMessages() (messages []string) {
	for _, breakpoint := range rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints {
		messages = append(messages, breakpoint.Log)
	}
	slices.Sort(messages)
	return messages
}

func TestBreakpointsOfBeforeAndAfterALossBothStand(t *testing.T) {
	for disk, withDatabase := range map[string]bool{"old": true, "empty": false} {
		t.Run(disk, func(t *testing.T) {
			c := startThree(t)
			restore := c.backUp(withDatabase)
			c.Admin.Do("break", "counter", "main.serve", "--log", "before")
			c.Admin.Do("break", "counter", "main.serve", "--log", "cleared")
			c.Admin.Do("clear", "2")
			restore()
			for _, message := range []string{"during 1", "during 2"} {
				c.Admin.Do("break", "counter", "main.serve", "--log", message, "--new-group")
			}
			c.bringAgentsBack()
			if id := rig.Ask[api.Breakpoint](c.Admin, "break", "counter", "main.serve", "--log", "later").ID; id != 5 {
				t.Errorf("once all hosts are back, the next id is %d", id)
			}
			want := []string{"before", "during 1", "during 2", "later"}
			if got := c.logMessages(); !slices.Equal(got, want) {
				t.Fatalf("the breakpoints are %q", got)
			}
			<-c.send(0, "word", "")
			var got []string
			for _, hit := range awaitHits(c.Admin, len(want)) {
				got = append(got, hit.Message)
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("the hits are %q", got)
			}
		})
	}
}

func TestRevokingAfterARestoreEndsEveryTicket(t *testing.T) {
	c := startThree(t)
	c.Invite("ada", api.RoleDebug)
	restore := c.backUp(true)
	c.Admin.Do("revoke", "ada")
	ada := c.Invite("ada", api.RoleDebug)
	restore()
	c.Admin.Do("revoke", "ada")
	c.bringAgentsBack()
	ada.Refused("was revoked", "status")
	c.Invite("ada", api.RoleDebug).Do("status")
}

func TestARestoredCoordinatorAdmitsNoRevokedUser(t *testing.T) {
	c := startThree(t)
	ada, bob := c.Invite("ada", api.RoleDebug), c.Invite("bob", api.RoleDebug)
	restore := c.backUp(true)
	c.Admin.Do("revoke", "ada")
	restore()
	ada.Refused("was revoked", "status")
	bob.Do("status")
	c.bringAgentsBack()
	ada.Refused("was revoked", "status")
	bob.Do("status")
}

func TestACoordinatorWithNoDatabaseAdmitsNoRevokedUser(t *testing.T) {
	c := startThree(t)
	ada, bob := c.Invite("ada", api.RoleDebug), c.Invite("bob", api.RoleDebug)
	keyFile := rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity()))
	stale, aware := c.Hosts[0], c.Hosts[1]
	crashAgent(t, stale)
	c.Admin.Do("revoke", "ada")
	crashAgent(t, aware)
	c.loseDatabase(keyFile)
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
	ada.Refused("was revoked", "status")
	c.Invite("cy", api.RoleDebug).Do("status")

	rig.Check(t, stale.Restart())
	c.awaitStatus("the host that missed the revocation is back", func(s api.Status) bool { return len(s.Processes) == 1 })
	ada.Refused("was revoked", "status")
	rig.Check(t, aware.Restart())
	c.awaitStatus("both are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	ada.Refused("was revoked", "status")
	bob.Do("status")
}

func TestANewHostDoesNotVouchForALostDatabase(t *testing.T) {
	c := startThree(t)
	ada := c.Invite("ada", api.RoleDebug)
	restore := c.backUp(false)
	c.Admin.Do("revoke", "ada")
	restore()
	newcomer := rig.Must(c.AddHost(t.Context()))
	for _, loseAgain := range []bool{false, true} {
		rig.Check(t, c.AwaitCoordinators(t.Context()))
		c.Coordinator.Crash()
		if loseAgain {
			rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
		}
		rig.Check(t, c.Coordinator.Restart())
		c.awaitHost(newcomer.Name)
		ada.Refused("was revoked", "status")
	}
}

func TestClearNamesAHostThatHasNotCalledSinceARestart(t *testing.T) {
	t.Parallel()
	t.Run("one", func(t *testing.T) { startCounters(t).checkClearNamesAnAbsentHost(t) })
	t.Run("three", func(t *testing.T) { startThree(t).checkClearNamesAnAbsentHost(t) })
}

func (c counters) checkClearNamesAnAbsentHost(t *testing.T) {
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	away := c.Hosts[1]
	crashAgent(t, away)
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the other host is back", func(s api.Status) bool { return len(s.Processes) > 0 })
	if output, err := c.Command(t.Context(), "clear", "1").CombinedOutput(); !strings.Contains(string(output), away.Name) {
		t.Errorf("%s is still armed, and clear says only %q (%v)", away.Name, output, err)
	}
}

func TestARevokedReaderKeepsNothing(t *testing.T) {
	c := startCounters(t)
	operator := c.Invite("readers", api.RoleAdmin)
	reader := rig.Must(fleettest.Background(operator.Command(t.Context(), "reader", "--listen", "127.0.0.1:0"), filepath.Join(c.Dir, "reader.log")))
	defer fleettest.Stop(reader)
	c.awaitStatus("both readers have joined", func(s api.Status) bool { return len(s.Readers) == 2 })
	var agenda readerapi.Agenda
	for len(agenda.Agents) < len(c.Hosts) {
		agenda = rig.Must(readerapi.GetAgenda.Call(t.Context(), operator.API(), readerapi.AgendaRequest{Serial: agenda.Serial}))
	}
	ping := func(agent readerapi.Contact) error {
		client := agent.Dial()
		defer client.Close()
		_, err := hostapi.Ping.Call(t.Context(), client, api.None{})
		return err
	}
	rig.Check(t, ping(agenda.Agents[0]))
	c.Admin.Do("break", "counter", "main.serve")
	reply := c.send(0, "secret", "")
	c.Admin.Wait()

	c.Admin.Do("revoke", "readers")
	for _, agent := range agenda.Agents {
		if err := ping(agent); rpc.CodeOf(err) != rpc.Unauthenticated {
			t.Fatalf("the reader's secret for an agent gave %v", err)
		}
	}
	if reader.Wait().Success() {
		t.Error("the reader did not fail")
	}
	if got := c.Admin.Print("word + `!`"); got != `"secret!"` {
		t.Errorf("the other reader read %s", got)
	}
	c.Admin.Finish()
	<-reply
}
