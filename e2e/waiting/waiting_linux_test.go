// Package waiting tests stopping breakpoints that wait for their requests.
package waiting

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/token"
)

func TestMain(m *testing.M) { rig.Main(m) }

// relays is a fleet in which a front service calls a back one, with a deadline.
type relays struct {
	rig.Fleet
	ada         rig.User
	front, back string // addresses
}

var fromAda = http.Header{token.TagHeader: {"ada"}}

func traceID(number int) string { return fmt.Sprintf("%032x", number) }

func traced(number int) http.Header {
	return http.Header{"Traceparent": {"00-" + traceID(number) + "-00f067aa0ba902b7-01"}}
}

func startRelays(t *testing.T) relays {
	t.Parallel()
	r := relays{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	r.ada = r.Invite("ada", api.RoleDebug)
	r.back = r.launch(r.Hosts[1], "back")
	r.front = r.launch(r.Hosts[0], "front", r.back)
	r.Network.Set(r.Hosts[1].Name, fleettest.Conditions{Delay: 8 * time.Millisecond}) // so engaging takes over a second, and then slows the clock
	return r
}

func (r relays) launch(host *fleettest.Host, name string, next ...string) string {
	return r.launchIn(host, name, name, next...)
}

func (r relays) launchIn(host *fleettest.Host, group, name string, next ...string) string {
	file := filepath.Join(r.Dir, name+".address")
	program := rig.Program(rig.Lull(), "e2e/waiting/testdata/relay", "--debug-main")
	rig.Must(host.Launch(group, name, append([]string{program, file}, next...)...))
	var address []byte
	rig.Until(r.T, "the relay listens", func() bool {
		address, _ = os.ReadFile(file)
		return len(address) > 0
	})
	return string(address)
}

// send makes a request. The channel gets its reply, or its error.
func send(url string, header http.Header) <-chan string {
	reply := make(chan string, 1)
	go func() {
		request := rig.Must(http.NewRequest(http.MethodGet, "http://"+url, nil))
		request.Header = header
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			reply <- err.Error()
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		reply <- string(body)
	}()
	return reply
}

func (r relays) wantDone(reply <-chan string) {
	r.T.Helper()
	if got := <-reply; got != "done" {
		r.T.Errorf("the reply is %q", got)
	}
}

// wantStop sees a request stop the fleet, and then end well.
func (r relays) wantStop(reply <-chan string) {
	r.T.Helper()
	if hit := r.ada.Wait(); hit.Kind != api.HitStop {
		r.T.Fatalf("the hit is %+v", hit)
	}
	r.ada.Do("continue")
	r.wantDone(reply)
}

// wantFree wants the horizon lifted, unless a host with busy cores has engaged it for the brake.
func (r relays) wantFree() {
	r.T.Helper()
	status := rig.Ask[api.Status](r.ada, "status")
	brakes := slices.ContainsFunc(status.Costs, func(c api.Cost) bool { return c.Kind == api.CauseBrake && c.Now })
	waits := slices.ContainsFunc(status.Costs, func(c api.Cost) bool { return c.Kind == api.CauseWaiting && c.Now })
	if waits || status.Clock.Engaged && !brakes || status.Clock.StopsOff != "" {
		r.T.Errorf("the clock is %+v, and the costs are %+v", status.Clock, status.Costs)
	}
}

// awaitFree allows for the brake, which a first breakpoint may need on busy cores.
func (r relays) awaitFree() {
	rig.Until(r.T, "the horizon is lifted", func() bool { return !rig.Ask[api.Status](r.ada, "status").Clock.Engaged })
}

func TestOnlyAStopForOnesOwnRequestsKeepsTheHorizonEngaged(t *testing.T) {
	r := startRelays(t)
	r.ada.Do("break", "front", "main.work", "--mine", "--snapshot")
	r.awaitFree()
	if set := rig.Ask[api.Breakpoint](r.ada, "break", "back", "main.work", "--mine"); set.Warning != "" {
		t.Error("the breakpoint warns:", set.Warning)
	}
	for range 2 {
		if clock := rig.Ask[api.Status](r.ada, "status").Clock; !clock.Engaged {
			t.Errorf("while the stop waits, the clock is %+v", clock)
		}
		r.wantDone(send(r.front+"/call", http.Header{token.TagHeader: {"bob"}}))
		r.wantDone(send(r.front+"/call", traced(1)))
		r.wantStop(send(r.front+"/call", fromAda))
	}
	r.ada.Do("clear", "2")
	r.awaitFree()
	r.wantFree()
}

func TestATraceStopsTheFleetThoughItEntersAtAServiceThatStartedLater(t *testing.T) {
	r := startRelays(t)
	for number := 1; number <= 3; number++ {
		r.ada.Do("break", "back", "main.work", "--trace", traceID(number))
	}
	late := r.launch(r.Hosts[0], "late", r.back)
	r.ada.Do("clear", "1")
	r.wantDone(send(late+"/call", traced(1)))
	r.wantStop(send(late+"/call", traced(3)))
	var waiting []int
	rig.Until(t, "the status names a breakpoint that keeps the horizon engaged", func() bool {
		for _, cost := range rig.Ask[api.Status](r.ada, "status").Costs {
			if cost.Kind == api.CauseWaiting && cost.Now {
				waiting = append(waiting, cost.Breakpoint)
			}
		}
		return len(waiting) > 0
	})
	if slices.Sort(waiting); !slices.Equal(waiting, []int{2, 3}) {
		t.Errorf("breakpoints %v are charged for the horizon", waiting)
	}
}

func TestARequestThatEnteredBeforeItsBreakpointStopsTheFleet(t *testing.T) {
	r := startRelays(t)
	reply := send(r.back+"/park", fromAda)
	<-send(r.back+"/parked", nil)
	r.ada.Do("break", "back", "main.work", "--mine")
	time.Sleep(2 * time.Second) // longer than the horizon lingers after a command
	send(r.back+"/release", nil)
	r.wantStop(reply)
}

// The front service's deadline is shorter than the horizon takes to engage.
func TestAServiceThatAddsATagForTheFirstTimeKeepsItsDeadline(t *testing.T) {
	r := startRelays(t)
	r.ada.Do("break", "back", "main.work", "--mine")
	time.Sleep(2 * time.Second) // longer than the horizon lingers after a command
	r.wantStop(send(r.front+"/call?as=ada", nil))
	r.ada.Do("clear", "1")
	r.awaitFree()
}

func TestARequestIsServedAndKeptIfStopsCannotBeHad(t *testing.T) {
	r := startRelays(t)
	r.ada.Do("break", "back", "main.work", "--mine")
	r.Network.Isolate(r.Hosts[0].Name)
	r.wantDone(send(r.back+"/work", fromAda)) // it may stop the fleet until that pause lapses
	rig.Must(r.Until(t.Context(), func(s api.Status) bool { return !s.Clock.Engaged && s.Clock.StopsOff != "" }))
	r.wantDone(send(r.back+"/work", fromAda))
	var hits []api.Hit
	rig.Until(t, "the hit is listed", func() bool {
		hits = rig.Ask[api.HitList](r.ada, "hits").Hits
		return len(hits) > 1
	})
	isExplained := func(hit api.Hit) bool {
		return hit.Kind == api.HitSnapshot && hit.Missed && hit.LetGo && hit.Note != ""
	}
	if len(hits) != 2 || !isExplained(hits[0]) && hits[0].Kind != api.HitStop || !isExplained(hits[1]) {
		t.Errorf("the hits are %+v", hits)
	}
}
