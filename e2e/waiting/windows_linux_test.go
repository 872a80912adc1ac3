package waiting

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/token"
)

// awaitNoWindow waits until a stop merely waits, and the horizon has lifted.
func (r relays) awaitNoWindow() {
	r.T.Helper()
	rig.Until(r.T, "the window has closed", func() bool {
		s := rig.Ask[api.Status](r.ada, "status")
		return s.Readiness.OnlyInWindows && len(s.Readiness.Windows) == 0 && !s.Clock.Engaged && s.Clock.Rate >= 1
	})
}

func (r relays) awaitMissed(breakpoint string) (hit api.Hit) {
	r.T.Helper()
	rig.Until(r.T, "a hit has missed the fleet", func() bool {
		hits := rig.Ask[api.HitList](r.ada, "hits", "--breakpoint", breakpoint).Hits
		if len(hits) > 0 {
			hit = hits[len(hits)-1]
		}
		return hit.Missed
	})
	return hit
}

func TestAHitOutsideAWindowIsASnapshotAndOpensOne(t *testing.T) {
	r := startRelays(t)
	if text := r.ada.Do("break", "back", "main.work", "--mine", "--times", "1"); !strings.Contains(text, "ready to stop for 10s") {
		t.Errorf("break says %q", text)
	}
	r.awaitNoWindow()
	rig.Until(t, "the far host's clock is aligned", func() bool { return rig.Ask[api.Status](r.ada, "status").Clock.StopsOff == "" })
	r.wantFree()
	if text := r.ada.Do("status") + r.ada.Do("breakpoints"); !strings.Contains(text, "none is open") || !strings.Contains(text, "stops only in a window") {
		t.Errorf("the fleet says %s", text)
	}

	r.wantDone(send(r.back+"/work", fromAda))
	hit := r.awaitMissed("1")
	if hit.Kind != api.HitSnapshot || !hit.Kept || !hit.LetGo || !strings.Contains(hit.Note, "no window was open") {
		t.Fatalf("the hit is %+v", hit)
	}
	r.ada.Refused("Hit "+hit.ID+" of breakpoint 1 in back is a snapshot", "wait", "--timeout", "1s")
	rig.Until(t, "the hit's window is ready", func() bool { return rig.Ask[api.Status](r.ada, "status").Clock.Engaged })
	r.wantStop(send(r.front+"/call", fromAda))
	if step := rig.Ask[api.FleetState](r.ada, "next", "--hit", hit.ID).Hit; step.ID == hit.ID || step.Basis == "" {
		t.Errorf("a step from the snapshot gives %+v", step)
	}
	rig.Until(t, "the stop has used up the breakpoint", func() bool { return len(rig.Ask[api.BreakpointList](r.ada, "breakpoints").Breakpoints) == 0 })
}

// The front service's deadline is shorter than the horizon takes to engage, so the request must wait outside the fleet.
func TestSendAndTheProxyOpenWindows(t *testing.T) {
	r := startRelays(t)
	r.ada.Do("break", "back", "main.work", "--mine")
	r.awaitNoWindow()

	sent := make(chan string, 1)
	go func() {
		out, _ := r.ada.Command(t.Context(), "send", "--", "curl", "-s", "--noproxy", "*", "-H", token.TagHeader+": ada", "http://"+r.front+"/call").Output()
		sent <- string(out)
	}()
	r.wantStop(sent)
	r.awaitNoWindow()

	proxy := r.ada.Command(t.Context(), "proxy", "--to", "http://"+r.front)
	lines := bufio.NewReader(rig.Must(proxy.StdoutPipe()))
	rig.Check(t, proxy.Start())
	defer func() {
		_ = proxy.Process.Kill()
		_ = proxy.Wait()
	}()
	address := strings.TrimPrefix(strings.Fields(rig.Must(lines.ReadString('\n')))[2], "http://")
	r.wantStop(send(address+"/call", http.Header{token.TagHeader: {"bob"}}))
	r.awaitNoWindow()
	for _, hit := range rig.Ask[api.HitList](r.ada, "hits").Hits {
		if hit.Kind != api.HitStop {
			t.Errorf("a hit is %+v", hit)
		}
	}

	failing := r.ada.Command(t.Context(), "send", "--", "sh", "-c", "exit 7")
	if _ = failing.Run(); failing.ProcessState.ExitCode() != 7 {
		t.Errorf("send ends with %v", failing.ProcessState)
	}
}

func TestAStopThatIsAlwaysReadyNeedsNoWindow(t *testing.T) {
	r := startRelays(t)
	r.Invite("sam", api.RoleSnapshot).Refused(`needs "debug"`, "break", "back", "main.work", "--snapshot", "--pause", "--always-ready")
	r.ada.Do("break", "back", "main.work", "--mine", "--always-ready")
	var status api.Status
	rig.Until(t, "the window of the command has closed", func() bool {
		status = rig.Ask[api.Status](r.ada, "status")
		return status.Readiness.OnlyInWindows && len(status.Readiness.Windows) == 0
	})
	time.Sleep(2 * time.Second) // longer than the horizon lingers
	if cost := status.Costs[0]; !status.Readiness.Always || cost.Kind != api.CauseWaiting || cost.User != "ada" || !cost.Now {
		t.Errorf("the readiness is %+v, and the costs are %+v", status.Readiness, status.Costs)
	}
	r.wantStop(send(r.front+"/call", fromAda))
}

// The coordinator keeps only so many of one user's windows apart.
func TestNoRequestIsRefusedForItsUsersOtherWindows(t *testing.T) {
	r := startRelays(t)
	r.ada.Do("break", "back", "main.work", "--mine")
	r.ada.Do("pause") // in which no window runs out
	c := r.ada.API()
	for i := range 600 {
		request := api.ReadyRequest{Lease: fmt.Sprint(i), Renew: true}
		if reply, err := api.Ready.Call(t.Context(), c, request); err != nil || reply.Refusal != "" {
			t.Fatalf("request %d gets %+v, %v", i, reply, err)
		}
		if request.End = i < 300; request.End {
			rig.Must(api.Ready.Call(t.Context(), c, request))
		}
	}
	r.ada.Do("continue")
	r.awaitNoWindow()
}

// The host is far, so all three pass while the first one's snapshot is being taken, and long before its window is ready.
func TestAMissedHitLeavesItsPlaceToTheNextPassAtOnce(t *testing.T) {
	r := startRelays(t)
	r.ada.Do("break", "back", "main.work", "--mine", "--times", "1")
	r.awaitNoWindow()
	r.Network.Set(r.Hosts[1].Name, fleettest.Conditions{Delay: 100 * time.Millisecond})
	for _, reply := range []<-chan string{send(r.back+"/work", fromAda), send(r.back+"/work", fromAda), send(r.back+"/work", fromAda)} {
		r.wantDone(reply)
	}
	rig.Until(t, "each pass is a hit that spends nothing", func() bool {
		hits := rig.Ask[api.HitList](r.ada, "hits").Hits
		return len(hits) == 3 && !slices.ContainsFunc(hits, func(hit api.Hit) bool { return !hit.Missed || !hit.LetGo })
	})
	rig.Until(t, "their window is ready", func() bool { return rig.Ask[api.Status](r.ada, "status").Clock.Engaged })
	r.ada.Do("send", "--", "true")
	r.wantStop(send(r.back+"/work", fromAda))
	rig.Until(t, "the stop has used up the breakpoint", func() bool { return len(rig.Ask[api.BreakpointList](r.ada, "breakpoints").Breakpoints) == 0 })
}
