package sharing

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// startWithTicket starts a host's agent, which has ended, with a new ticket, and returns that.
func (c counters) startWithTicket(host *fleettest.Host, inviteFlags ...string) string {
	ticket := rig.Ask[api.Invitation](c.Admin, "invite", append(inviteFlags, "--host")...).Ticket
	host.Process = rig.Must(fleettest.Background(host.Command(context.Background(), "agent", "--join", ticket, "--name", host.Name), host.Home+".log"))
	return ticket
}

// rejoin is startWithTicket, and returns once the ticket is accepted.
func (c counters) rejoin(host *fleettest.Host, inviteFlags ...string) {
	ticket := c.startWithTicket(host, inviteFlags...)
	rig.Until(c.Admin.T, "the agent has its welcome", func() bool {
		stored, _ := os.ReadFile(home.Home(host.Home).HostTicket())
		return bytes.Contains(stored, []byte(ticket))
	})
}

func TestHostTicketsAreRevoked(t *testing.T) {
	c := startThree(t)
	kept, cut := c.Hosts[0], c.Hosts[1]
	old := rig.Must(ticket.Parse(string(rig.Must(os.ReadFile(home.Home(cut.Home).HostTicket()))))).Client()
	defer old.Close()
	checkRefused := func() {
		t.Helper()
		_, err := hostapi.Join.Call(t.Context(), old, hostapi.JoinRequest{})
		if rpc.CodeOf(err) != rpc.Unauthenticated || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("a join with the revoked ticket got %v", err)
		}
	}
	crashAgent(t, kept)
	c.rejoin(kept, "--label", "new")
	agent := rig.Must(kept.AgentPID(t.Context()))

	c.Admin.Refused("not by a host's name", "revoke", "--host", cut.Name)
	if got := rig.Ask[api.Revocation](c.Admin, "revoke", "--host").Hosts; len(got) != 1 || got[0] != cut.Name {
		t.Errorf("it cut off %q", got)
	}
	checkRefused()
	// Its agent still runs, so this shows that its key for the clock is worthless too.
	c.Admin.Refused(cut.Name, "pause")
	if got := <-c.send(1, "alive", ""); got != "alive" {
		t.Errorf("a service on the revoked host answered %q", got)
	}

	crashAgent(t, cut)
	c.rejoin(cut)
	c.Admin.Do("break", "counter", "main.serve")
	reply := c.send(1, "one", "")
	c.Admin.Wait()
	c.Admin.Finish()
	if got := <-reply; got != "one" {
		t.Errorf("the stopped request got %q", got)
	}
	if now := rig.Must(kept.AgentPID(t.Context())); now != agent {
		t.Error("the other host's agent restarted")
	}

	c.Admin.Do("revoke", "--host")
	c.Admin.Do("forget", cut.Name)
	c.Coordinator.Crash()
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.Restart())
	rig.Until(t, "the other host has joined", func() bool { pid, _ := kept.AgentPID(t.Context()); return pid == agent })
	checkRefused()
}

// loseDatabase restarts the coordinator with nothing but its key's file.
func (c counters) loseDatabase(keyFile []byte) {
	t, h := c.Admin.T, home.Home(c.Coordinator.Home)
	c.Coordinator.Crash()
	rig.Check(t, os.Remove(h.CoordinatorDB()))
	rig.Check(t, os.WriteFile(h.Identity(), keyFile, 0o600))
	rig.Check(t, c.Coordinator.Restart())
}

// joinAs asks to join as a host whose agent has ended, with its ticket and its
// orders, from the moment that the coordinator answers.
func joinAs(t *testing.T, host *fleettest.Host) (err error) {
	h := home.Home(host.Home)
	db := rig.Must(store.Open(h.AgentDB(), store.Migration{}))
	defer db.Close()
	orders := rig.Must(store.Table[hostapi.Orders]("orders").Load(db, "orders"))
	client := rig.Must(ticket.Parse(string(rig.Must(os.ReadFile(h.HostTicket()))))).Client()
	defer client.Close()
	request := hostapi.JoinRequest{Protocol: hostapi.Protocol, Name: host.Name, Address: "127.0.0.1:1", Orders: orders}
	rig.Until(t, "the coordinator answers", func() bool {
		_, err = hostapi.Join.Call(t.Context(), client, request)
		return rpc.CodeOf(err) != rpc.Unavailable
	})
	return err
}

func TestRevokedTicketsDoNotGetIntoAnEmptyCoordinator(t *testing.T) {
	for _, witness := range []string{"the key's file", "an agent"} {
		t.Run(witness, func(t *testing.T) {
			c := startThree(t)
			kept, cut := c.Hosts[0], c.Hosts[1]
			crashAgent(t, kept)
			c.rejoin(kept, "--label", "new")
			crashAgent(t, cut)
			ada := c.Invite("ada", api.RoleDebug)
			keyFile := rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity()))
			c.Admin.Do("revoke", "--host")
			c.Admin.Do("revoke", "ada")
			if witness == "the key's file" {
				keyFile = rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity()))
				crashAgent(t, kept)
			}

			c.loseDatabase(keyFile)
			if err := joinAs(t, cut); rpc.CodeOf(err) != rpc.Unauthenticated || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("a join with the revoked ticket got %v", err)
			}
			ada.Refused("revoked", "status")
		})
	}
}

// An orchestrator asks both to stop, and then kills the service, which could not answer.
func TestAHostThatIsDrainedLeavesThePauseAlone(t *testing.T) {
	c := startCounters(t)
	pause := rig.Ask[api.FleetState](c.Admin, "pause")
	rig.Check(t, c.Hosts[0].Signal(syscall.SIGTERM))
	time.Sleep(500 * time.Millisecond)
	for _, process := range rig.Ask[api.Status](c.Admin, "status").Processes {
		if process.Host == c.Hosts[0].Name {
			rig.Check(t, syscall.Kill(process.PID, syscall.SIGKILL))
		}
	}
	c.Hosts[0].Wait()
	if s := rig.Ask[api.Status](c.Admin, "status"); len(s.Hosts) != 1 || s.State != api.Paused || s.Stop != pause.Stop {
		t.Errorf("got %+v", s)
	}
}

// expectSilent checks that the list of hits names a host that is away.
func (c counters) expectSilent(host *fleettest.Host) {
	c.T.Helper()
	rig.Until(c.T, "the list of hits works, and names the host", func() bool {
		list, err := fleettest.Ask[api.HitList](c.T.Context(), c.Admin.Client, "hits")
		isNamed := slices.ContainsFunc(list.Notes, func(note string) bool { return strings.Contains(note, host.Name+" is silent") })
		if err == nil && !isNamed {
			c.T.Fatalf("the list passes for whole, with the notes %q", list.Notes)
		}
		return isNamed
	})
}
