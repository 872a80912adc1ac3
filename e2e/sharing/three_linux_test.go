package sharing

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func (c counters) leader() *fleettest.Daemon { return rig.Must(c.Leader(c.T.Context())) }

func (c counters) followers() []*fleettest.Daemon {
	leader := c.leader()
	return slices.DeleteFunc(slices.Clone(c.Coordinators), func(d *fleettest.Daemon) bool { return d == leader })
}

// The user's and the hosts' tickets name only the founder, whose machine is then replaced by one at another address.
func TestTheFleetOutlivesItsFounder(t *testing.T) {
	c := startCounters(t)
	ada := c.Invite("ada", api.RoleDebug)
	ada.Do("break", "counter", "main.serve", "--log", "{word}")
	<-c.send(0, "alone", "")
	awaitHits(ada, 1)
	rig.Check(t, c.AddCoordinators(t.Context(), 2))
	c.Admin.Client = c.Client
	ada.Do("status")
	c.awaitProcesses(2)

	founder := c.Coordinator
	c.Admin.Refused("still answers", "forget", founder.Address)
	rig.Check(t, founder.LoseDisk())
	<-c.send(1, "meanwhile", "")
	awaitHits(ada, 2)
	c.Admin.Do("forget", founder.Address)
	c.Coordinators = c.Coordinators[1:]
	rig.Check(t, c.AddCoordinators(t.Context(), 1))

	c.Coordinators[0].Crash()
	crashAgent(t, c.Hosts[0])
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitStops()
	ada.Do("break", "counter", "main.serve")
	reply := c.send(0, "stop", "")
	ada.Wait()
	if got := ada.Print("word"); got != `"stop"` {
		t.Errorf("the stop has %s", got)
	}
	ada.Finish()
	<-reply
	if !c.auditHas("debug ada") || !c.auditHas("coordinator "+founder.Address) {
		t.Errorf("the audit log is %s", c.Admin.Do("audit"))
	}
}

func TestWithNoQuorumCommandsFailAndHitsWait(t *testing.T) {
	c := startThree(t)
	c.Admin.Do("break", "counter", "main.serve")
	reply := c.send(0, "paused", "")
	c.Admin.Wait()
	followers := c.followers()
	followers[0].Crash()
	rig.Halt(t, followers[1].Pid)
	if got := <-reply; got != "paused" {
		t.Errorf("the stopped request got %q", got)
	}
	c.Admin.Refused("no quorum", "break", "counter", "main.serve", "--log", "refused")
	_, address := c.launch(c.Hosts[1], "late", counterProgram())
	<-sendTo(address+"/", "captured", "")

	rig.Check(t, followers[1].Signal(syscall.SIGCONT))
	c.awaitProcesses(3)
	hits := wholeList[api.HitList](c, "hits").Hits
	if len(hits) < 2 {
		hits = awaitHits(c.Admin, 2)
	}
	if len(hits) != 2 || hits[1].Process != "late" || c.Admin.Print("word", "--hit", hits[1].ID) != `"captured"` || len(c.breakpoints()) != 1 {
		t.Errorf("the hits are %+v, and the breakpoints %+v", hits, c.breakpoints())
	}
}

func TestAFollowerServesThePage(t *testing.T) {
	t.Parallel()
	c := countersIn(t, fleettest.Config{Coordinators: 3})
	login := rig.Must(home.Home(c.Home).Ticket())
	browser := http.Client{Transport: rpc.NewTransport(login.Coordinator)}
	defer browser.CloseIdleConnections()
	follower := c.followers()[0]
	rig.Until(t, "the follower passes a call on", func() bool {
		request := rig.Must(http.NewRequest(http.MethodPost, "https://"+follower.Address+"/api/status", strings.NewReader("{}")))
		request.Header.Set("Authorization", "Bearer "+login.Secret)
		response, err := browser.Do(request)
		rig.Check(t, err)
		defer response.Body.Close()
		var status api.Status
		return json.NewDecoder(response.Body).Decode(&status) == nil && len(status.Coordinators) == 3 && status.Address != follower.Address
	})
}

func TestOnlyACoordinatorsTicketJoinsOne(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 0)
	stranger := rig.User{Client: fleettest.Client{Binary: c.Binary, Home: rig.Dir(t)}, T: t}
	listen := rig.Must(fleettest.FreeAddress()).String()
	invite := func(flags ...string) string { return rig.Ask[api.Invitation](c.Admin, "invite", flags...).Ticket }
	stranger.Refused("lull invite --coordinator", "coordinator", "--listen", listen, "--join", invite("--user", "root", "--role", "admin"))
	stranger.Refused("fixed port", "coordinator", "--listen", "127.0.0.1:0", "--join", invite("--coordinator"))
	stranger.Refused("only for `lull coordinator --join`", "login", invite("--coordinator"))
	c.Invite("ada", api.RoleDebug).Refused("needs \"admin\"", "invite", "--coordinator")
	if _, err := os.Stat(home.Home(stranger.Home).Identity()); err == nil {
		t.Error("it has a key")
	}
	stranger.Refused("cannot reach this one", "coordinator", "--listen", listen, "--advertise", rig.Must(fleettest.FreeAddress()).String(), "--join", invite("--coordinator"))
	if got := rig.Ask[api.Status](c.Admin, "status").Coordinators; len(got) != 1 || !got[0].Leader || !got[0].Ready {
		t.Errorf("the coordinators are %+v", got)
	}
}

func TestASurvivorRestartsWhileTheThirdIsGone(t *testing.T) {
	c := startThree(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	founder, other, gone := c.Coordinators[0], c.Coordinators[1], c.Coordinators[2]
	rig.Check(t, gone.LoseDisk())
	rig.Until(t, "the others no longer count it", func() bool { return !fileHas(home.Home(other.Home).KnownCoordinators(), gone.Address) })
	<-c.send(0, "meanwhile", "")
	awaitHits(c.Admin, 1)
	rig.Check(t, founder.LoseDisk()) // its ticket names only itself, and nobody leads without it
	rig.Check(t, founder.Restart())
	c.awaitProcesses(2)
	<-c.send(1, "restarted", "")
	awaitHits(c.Admin, 2)
	rig.Check(t, gone.Restart())
	rig.Check(t, c.AwaitCoordinators(t.Context()))
}
