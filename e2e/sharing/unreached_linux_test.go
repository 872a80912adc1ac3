package sharing

import (
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// checkCallerWaited allows the caller's frames, or a gap that says that it was not reached.
func (c counters) checkCallerWaited(hit api.Hit) {
	c.T.Helper()
	stack := rig.Ask[api.Stack](c.Admin, "stack", "--hit", hit.ID)
	hasCaller := slices.ContainsFunc(stack.Frames, func(frame api.Frame) bool { return frame.Function == "main.relay" })
	if gap := firstGap(stack); !hasCaller && gap != api.GapTooLate && gap != api.GapUnreachable {
		c.T.Errorf("the caller is %q", gap)
	}
}

func TestALateAgentDoesNotSayThatAWaitingCallerHadReturned(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	c.awaitStatus("the clock would run on without the agent", func(s api.Status) bool { return !s.Clock.Engaged && s.Clock.Rate == 1 })
	agent := rig.Must(c.Hosts[0].AgentPID(t.Context()))
	rig.Halt(t, agent)
	<-relayed(c.addresses[1], c.addresses[0])
	_ = syscall.Kill(agent, syscall.SIGCONT) // its watchdog may have replaced it
	c.checkCallerWaited(awaitHits(c.Admin, 1)[0])
}

func TestAStopThatLapsesDoesNotSayThatAWaitingCallerHadReturned(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	_, callee := c.launch(c.Hosts[0], "callee", counterProgram())
	_, caller := c.launch(c.Hosts[1], "caller", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	c.Network.Set("h1", fleettest.Conditions{Delay: 50 * time.Millisecond}) // so the coordinator stalls before it is asked for the callers
	reply := relayed(caller, callee)
	c.Admin.Wait()
	rig.Halt(t, c.Coordinator.Pid)
	<-reply
	rig.Check(t, c.Coordinator.Signal(syscall.SIGCONT))
	c.checkCallerWaited(awaitHits(c.Admin, 1)[0])
}

func TestUntilDoesNotLetItsRequestPassASilentCaller(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	_, callee := c.launch(c.Hosts[0], "callee", counterProgram())
	_, caller := c.launch(c.Hosts[1], "caller", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	reply := relayed(caller, callee)
	c.Admin.Wait()
	c.Network.CutCalls("h2")
	rig.Must(c.Until(t.Context(), func(s api.Status) bool { return s.Hosts[1].Silent }))
	c.Admin.Refused("host h2", "until", "counter", "main.go:"+strconv.Itoa(lineAfterRelay))
	select {
	case <-reply:
		t.Error("the request has gone on")
	default:
	}
}

func TestUntilOutlastsTheRestartOfACallersAgent(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	reply := relayed(c.addresses[1], c.addresses[0])
	c.Admin.Wait()
	c.Admin.Do("stack")
	rig.Check(t, syscall.Kill(rig.Must(c.Hosts[1].AgentPID(t.Context())), syscall.SIGKILL))
	hit := rig.Ask[api.FleetState](c.Admin, "until", "counter", "main.go:"+strconv.Itoa(lineAfterRelay)).Hit
	if hit.Host != c.Hosts[1].Name || hit.Line != lineAfterRelay {
		t.Errorf("the step ended at %+v", hit)
	}
	c.Admin.Finish()
	<-reply
}

// lineAfterRelay is where a counter copies its callee's reply.
const lineAfterRelay = 41
