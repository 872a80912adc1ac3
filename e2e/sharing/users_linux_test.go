package sharing

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

// unpinned is a client that is not lull.
var unpinned = http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

func TestRolesAndRevocation(t *testing.T) {
	c := startCounters(t)
	looker, ada := c.Invite("looker", api.RoleLook), c.Invite("ada", api.RoleDebug)
	looker.Do("status")
	looker.Refused(`needs "debug"`, "break", "counter", "main.serve")
	looker.Refused(`needs "debug"`, "pause")
	ada.Refused(`needs "admin"`, "invite", "--user", "friend")
	if _, err := hostapi.Join.Call(t.Context(), ada.API(), hostapi.JoinRequest{}); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("a user joined as a host: %v", err)
	}
	ada.Refused("larger than the limit", "print", strings.Repeat("x", 100_000))

	ada.Do("break", "counter", "main.serve")
	reply := c.send(0, "one", "")
	ada.Wait()
	c.Admin.Do("revoke", "ada")
	ada.Refused("revoked", "status")
	if got := <-reply; got != "one" || len(rig.Ask[api.BreakpointList](looker, "breakpoints").Breakpoints) != 0 {
		t.Errorf("a revoked user's hold or breakpoint stayed; the request got %q", got)
	}
	c.Invite("ada", api.RoleDebug).Do("status")
}

func TestARevocationEndsWaits(t *testing.T) {
	c := startCounters(t)
	ada := c.Invite("ada", api.RoleLook).API()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ended := make(chan error, 2)
	go func() {
		_, err := api.Wait.Call(ctx, ada, api.None{})
		ended <- err
	}()
	go func() {
		_, err := api.GetStack.Call(ctx, ada, api.StackRequest{Wait: true})
		ended <- err
	}()
	c.Admin.Do("status") // lets the waits in; one that comes late is refused with the same error
	c.Admin.Do("revoke", "ada")
	for range cap(ended) {
		if err := <-ended; rpc.CodeOf(err) != rpc.Unauthenticated {
			t.Errorf("a wait ended with %v", err)
		}
	}
}

func TestStrangersGetNothing(t *testing.T) {
	c := startCounters(t)
	status := rig.Ask[api.Status](c.Admin, "status")
	for url, method := range map[string]string{
		status.Address + "/api/status":                     http.MethodPost,
		status.Address + "/api/host/join":                  http.MethodPost,
		status.Address + "/metrics":                        http.MethodGet,
		status.Hosts[0].Address + "/api/agent/copy-caller": http.MethodPost,
	} {
		response, err := unpinned.Do(rig.Must(http.NewRequest(method, "https://"+url, strings.NewReader("{}"))))
		rig.Check(t, err)
		if _ = response.Body.Close(); response.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s answered %s", url, response.Status)
		}
	}
}

func TestOnlyHoldersResume(t *testing.T) {
	c := startCounters(t)
	ada, bo := c.Invite("ada", api.RoleDebug), c.Invite("bo", api.RoleDebug)
	ada.Do("break", "counter", "main.serve")
	reply := c.send(1, "one", "")
	ada.Wait()
	if got := bo.Print("word"); got != `"one"` {
		t.Errorf("another user reads %s", got)
	}
	bo.Refused("held by ada", "continue")
	bo.Refused("held by ada", "set", `word = ""`)
	bo.Refused("belongs to ada", "clear", "1")
	bo.Do("pause", "--reason", "still looking")
	ada.Do("set", "word = word[:1]")
	ada.Finish()
	if state := stateOf(ada); state.State != api.Paused || len(state.Holds) != 1 || state.Holds[0].Reason != "still looking" {
		t.Fatalf("with one hold left, the state is %+v", state)
	}
	c.Admin.Do("continue")
	if got := <-reply; got != "o" {
		t.Errorf("the request got %q", got)
	}
	var actions []string
	for _, entry := range rig.Ask[api.AuditLog](c.Admin, "audit").Entries {
		actions = append(actions, entry.User+" "+entry.Action)
	}
	for _, want := range []string{"ada pause", "bo pause", "ada set", "ada continue", "admin continue"} {
		if !slices.Contains(actions, want) {
			t.Errorf("the audit log lacks %q: %q", want, actions)
		}
	}
}

func TestTwoContinuesEndOneStop(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve")
	first := c.send(0, "one", "")
	c.Admin.Wait()
	stop := fmt.Sprint(stateOf(c.Admin).Stop)
	c.Admin.Do("continue", "--stop", stop)
	<-first
	second := c.send(0, "two", "")
	c.Admin.Wait()
	c.Admin.Do("continue", "--stop", stop)
	if got := c.Admin.Print("word"); got != `"two"` {
		t.Errorf("after a late continue, the stop has %s", got)
	}
	c.Admin.Do("continue", "--stop", fmt.Sprint(stateOf(c.Admin).Stop))
	<-second
}

func TestHoldsAndBreakpointsExpire(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--for", "1s")
	c.Admin.Do("pause", "--for", "2s")
	rig.Until(t, "both expire", func() bool {
		return stateOf(c.Admin).State == api.Running && len(rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints) == 0
	})
}

func TestForgottenBreakpointStopsTheFleetOnlyOnce(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve")
	reply := c.send(0, "one", "")
	c.Admin.Wait()
	c.Admin.Do("pause", "--for", "1s")
	<-reply
	if left := rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints; len(left) != 0 {
		t.Errorf("the next request would stop at %+v", left)
	}
	if notice := stateOf(c.Admin).Notice; !strings.Contains(notice, "breakpoint 1 was cleared") {
		t.Errorf("the notice is %q", notice)
	}
}

func TestVanishedPromptLosesItsHold(t *testing.T) {
	c := startCounters(t)
	prompt := c.Invite("ada", api.RoleDebug).Command(t.Context(), "debug")
	keyboard := rig.Must(prompt.StdinPipe())
	rig.Check(t, prompt.Start())
	rig.Must(keyboard.Write([]byte("break counter main.serve\n")))
	rig.Until(t, "it is armed", func() bool {
		list := rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints
		return len(list) == 1 && list[0].Armed == 2
	})
	reply := c.send(0, "one", "")
	c.Admin.Wait()
	time.Sleep(11 * time.Second)
	if state := stateOf(c.Admin); state.State != api.Paused {
		t.Fatalf("a living prompt lost its hold: %+v", state)
	}
	rig.Check(t, prompt.Process.Kill())
	killed := time.Now()
	_ = prompt.Wait()
	if got := <-reply; got != "one" || time.Since(killed) > 10*time.Second {
		t.Errorf("the request got %q, %v after the prompt was killed", got, time.Since(killed))
	}
	if got := <-c.send(0, "two", ""); got != "two" {
		t.Errorf("the next request got %q", got)
	}
}

func TestEachUserGetsTheirOwnRequests(t *testing.T) {
	c := startCounters(t)
	ada, bo := c.Invite("ada", api.RoleDebug), c.Invite("bo", api.RoleDebug)
	ada.Do("break", "counter", "main.serve", "--mine", "--capture")
	bo.Do("break", "counter", "main.serve", "--mine", "--log", "got {word}")
	for i, tag := range []string{"", "ada", "stranger", "bo"} {
		<-c.send(i%2, "from-"+tag, tag)
	}
	c.awaitFreeClock() // with both still set
	ada.Do("clear", "--all")
	bo.Do("clear", "--all")
	if hits := awaitHits(ada, 1, "--mine"); len(hits) != 1 || ada.Print("word", "--hit", hits[0].ID) != `"from-ada"` {
		t.Errorf("ada has %+v", hits)
	}
	if hits := awaitHits(bo, 1, "--mine"); len(hits) != 1 || !strings.Contains(hits[0].Message, "from-bo") {
		t.Errorf("bo has %+v", hits)
	}
	if status := rig.Ask[api.Status](ada, "status"); status.Clock.Engaged {
		t.Errorf("breakpoints that stop nobody engaged the horizon: %+v", status.Clock)
	}
}

func TestMetrics(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve")
	reply := c.send(0, "one", "")
	c.Admin.Wait()
	c.Admin.Finish()
	<-reply
	request := rig.Must(http.NewRequest(http.MethodGet, "https://"+rig.Ask[api.Status](c.Admin, "status").Address+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+rig.Ask[api.Invitation](c.Admin, "invite", "--user", "prometheus", "--role", "look").Ticket)
	response, err := unpinned.Do(request)
	rig.Check(t, err)
	defer response.Body.Close()
	page := string(rig.Must(io.ReadAll(response.Body)))
	for _, want := range []string{"lull_hits_total 1\n", "lull_skew_seconds_count 1\n", "lull_stop_seconds_count 1\n", "lull_hosts 2\n", "lull_clock_rate "} {
		if !strings.Contains(page, want) {
			t.Errorf("no %q in:\n%s", want, page)
		}
	}
}

func TestAStopCanBeReadAfterItsPause(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve")
	reply := c.send(0, "one", "")
	hit := c.Admin.Wait()
	c.Admin.Finish()
	<-reply
	if got := c.Admin.Print("r.Method", "--hit", hit.ID, "--frame", "1"); got != `"GET"` {
		t.Errorf("r.Method was recorded as %s", got)
	}
}

func TestRevokingEndsTheUserWhoWasMeant(t *testing.T) {
	c := startCounters(t)
	eve, bob := c.Invite("Eve", api.RoleDebug), c.Invite("robert", api.RoleDebug)
	c.Admin.Refused(`already a user "Eve"`, "invite", "--user", "eve")
	eve.Do("break", "counter", "main.serve")
	reply := c.send(0, "hers", "")
	eve.Wait()
	bob.Do("pause")
	bob.Refused("held by Eve", "set", `word = "his"`)
	c.Admin.Refused(`did you mean "robert"?`, "revoke", "robret")
	bob.Do("continue")

	c.Admin.Do("revoke", "eve")
	eve.Refused("revoked", "status")
	if got, left := <-reply, rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints; got != "hers" || len(left) > 0 {
		t.Errorf("her request got %q, and she has %v", got, left)
	}
	c.Invite("Eve", api.RoleLook).Do("status")
}
