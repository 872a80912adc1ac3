//go:build linux

package stepping

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestStepsFollowARequest(t *testing.T) {
	t.Parallel()
	roles := []string{"front", "middle", "middle", "back", "back", "late", "client"}
	w := startProgram(t, "testdata/shapes/relay", roles)
	rig.Until(t, "all members listen", func() bool { return len(rig.Must(filepath.Glob(filepath.Join(w.dir, "*@*")))) == len(roles)-1 })
	for _, test := range []struct {
		name string
		run  func(walk)
	}{
		{"OnAnyGoroutine", onAnyGoroutine},
		{"UntilInAPool", untilInAPool},
		{"CallInFlight", callInFlight},
		{"FanOut", fanOut},
		{"RequestEnds", requestEnds},
		{"OneTurnOfAClient", oneTurnOfAClient},
		{"SharedStream", sharedStream},
		{"BadPlaces", badPlaces},
		{"Libraries", throughLibraries},
		{"Goroutines", inAndOutOfGoroutines},
		{"Waits", waits},
	} {
		if !t.Run(test.name, func(t *testing.T) { test.run(w.in(t)) }) {
			break // the fleet is in no known state
		}
	}
}

// stopRequest stops one request at a line of front, and leaves no breakpoint.
func (w walk) stopRequest(line, path string, id int) <-chan string {
	w.T.Helper()
	w.breakAt("front", line, "--if", fmt.Sprint("id == ", id))
	answer := w.get(path, id)
	w.Wait()
	rig.Ask[api.BreakpointList](w.User, "clear", "--all")
	return answer
}

func (w walk) place(name string) string { return fmt.Sprint(w.file, ":", w.lines[name]) }

// run gives a step on the command line, which must end on a line.
func (w walk) run(group, line, command string, args ...string) {
	w.T.Helper()
	if hit := rig.Ask[api.FleetState](w.User, command, args...).Hit; hit == nil || hit.Group != group || hit.Line != w.lines[line] {
		w.T.Fatalf("%s %v ended at %+v, not in %s at %s", command, args, hit, group, line)
	}
}

func (w walk) until(group, line string) {
	w.T.Helper()
	w.run(group, line, "until", group, w.place(line))
}

// expectFailure takes a step that must fail, and leave the fleet stopped.
func (w walk) expectFailure(request api.StepRequest, want string) {
	w.T.Helper()
	if state, err := api.Step.Call(w.T.Context(), w.client, request); err == nil || !strings.Contains(err.Error(), want) {
		w.T.Fatalf("%+v gave %+v and %v, want an error about %q", request, state.Hit, err, want)
	}
	if state := rig.Must(w.fleet.Status(w.T.Context())).State; state != api.Paused {
		w.T.Fatalf("the failure left the fleet %s", state)
	}
}

func onAnyGoroutine(w walk) {
	w.load("/front?how=pool&")
	w.load("/front?how=nested&")
	for id, how := range []string{"direct", "nested", "pool"} {
		query, want := fmt.Sprintf(`"id=%d"`, id), fmt.Sprint("back", id)
		answer := w.stopRequest("front", "/front?how="+how+"&", id)
		w.run("middle", "middle", "step", "--remote")
		w.expectValue("r.URL.RawQuery", query)
		w.run("back", "back", "step", "--remote")
		w.expectValue("r.URL.RawQuery", query)
		w.until("front", "answer")
		w.expectValue("text", `"`+want+`"`)
		w.finish(answer, want)

		answer = w.stopRequest("front", "/front?how="+how+"&", id)
		w.run("back", "back", "step", "--remote", "back")
		w.expectValue("r.URL.RawQuery", query)
		w.finish(answer, want)
	}
	answer := w.stopRequest("front", "/front?how=afterwards&", 5)
	w.until("back", "back-reply")
	w.expectValue("id", "5")
	w.finish(answer, "soon")

	// The stop's own goroutine needs no context.
	answer = w.stopRequest("work", "/front?how=no-context&", 6)
	w.run("middle", "middle", "step", "--remote")
	w.expectValue("r.URL.RawQuery", `"id=6"`)
	w.finish(answer, "back6")
}

func untilInAPool(w walk) {
	w.load("/front?how=pool&")
	w.load("/front?how=direct&")
	for id := range 3 {
		answer := w.stopRequest("front", "/front?how=pool&", id)
		for _, at := range [][2]string{{"front", "work"}, {"middle", "middle-call"}, {"back", "back-reply"}} {
			w.until(at[0], at[1])
			w.expectValue("id", fmt.Sprint(id))
		}
		w.finish(answer, fmt.Sprint("back", id))
	}
}

func callInFlight(w walk) {
	w.load("/front?how=direct&")
	answer := w.stopRequest("in-flight", "/front?how=in-flight&", 7)
	w.until("back", "back-reply")
	w.expectValue("id", "7")
	w.finish(answer, "back7")

	answer = w.stopRequest("in-transit", "/front?how=in-transit&", 13)
	w.run("late", "back", "step", "--remote")
	w.expectValue("r.URL.RawQuery", `"id=13"`)
	w.finish(answer, "back13")
}

// fanOut has four calls race for the end of each step.
func fanOut(w walk) {
	w.load("/front?how=fan-out&")
	for id := range 3 {
		answer := w.stopRequest("front", "/front?how=fan-out&", id)
		w.run("middle", "middle", "step", "--remote")
		w.expectValue("r.URL.RawQuery", fmt.Sprintf(`"id=%d"`, id))
		w.run("back", "back", "step", "--remote", "back")
		w.expectValue("r.URL.RawQuery", fmt.Sprintf(`"id=%d"`, id))
		w.until("front", "answer")
		w.expectValue("id", fmt.Sprint(id))
		w.finish(answer, "<nil>")
	}
}

// requestEnds has other requests pass the place, and one that only the stop's request started.
func requestEnds(w walk) {
	w.load("/front?how=direct&")
	answer := w.stopRequest("front", "/front?how=no-context&", 8)
	w.expectFailure(api.StepRequest{Kind: api.StepUntil, Group: "back", Location: w.place("back-reply")}, "it lost its request")
	w.finish(answer, "back8")

	answer = w.stopRequest("front", "/front?", 9)
	w.expectFailure(api.StepRequest{Kind: api.StepRemote}, "it lost its request")
	w.finish(answer, "nothing")
}

// oneTurnOfAClient stops in a program that serves nobody, of which only every other call goes on to back.
func oneTurnOfAClient(w walk) {
	for _, parity := range []string{"0", "1"} {
		w.breakAt("client", "turn", "--if", "id%2 == "+parity, "--times", "1")
		w.Wait()
		if id := w.Print("id"); parity == "0" {
			w.until("back", "back-reply")
			w.expectValue("id", id)
		} else {
			w.expectFailure(api.StepRequest{Kind: api.StepRemote, Group: "back"}, "it lost its request")
		}
		w.Finish()
	}
}

// sharedStream has all of front's requests send on one stream to middle, which calls back for even ids.
func sharedStream(w walk) {
	w.load("/front?how=stream&")
	for _, id := range []int{30, 31} {
		<-w.get("/front?how=stream&", 32)
		w.breakAt("middle", "message", "--if", fmt.Sprint("id == ", id), "--times", "1")
		answer := w.get("/front?how=stream&", id)
		w.Wait()
		if id%2 == 0 {
			w.run("back", "back", "step", "--remote")
			w.expectValue("r.URL.RawQuery", `"id=30"`)
		} else {
			w.expectFailure(api.StepRequest{Kind: api.StepRemote}, "it lost its request")
		}
		w.finish(answer, "sent")
	}
}

// badPlaces are refused before anything moves.
func badPlaces(w walk) {
	answer := w.stopRequest("front", "/front?how=direct&", 10)
	w.expectFailure(api.StepRequest{Kind: api.StepRemote, Group: "rear"}, "rear")
	w.expectFailure(api.StepRequest{Kind: api.StepUntil, Group: "back", Location: "nowhere.go:3"}, "nowhere.go")
	w.expectFailure(api.StepRequest{Kind: api.StepUntil, Group: "back"}, "a group and a location")
	w.expectFailure(api.StepRequest{Kind: api.StepOver, Wait: time.Hour}, "at most")
	w.run("middle", "middle", "step", "--remote")
	w.finish(answer, "back10")
}

func throughLibraries(w walk) {
	w.breakAt("front", "library")
	answer := w.get("/library?", 11)
	w.Wait()
	w.expect(api.StepInto, "back", "back")
	w.finish(answer, "back11")

	for how, want := range map[string][2]string{"file": {"net/http.(*fileHandler).ServeHTTP", "true"}, "missing": {"net/http.NotFound", "404 page not found"}} {
		answer = w.stopRequest("front", "/front?how="+how+"&", 12)
		if hit := w.step(api.StepRemote); hit.Group != "back" || hit.Function != want[0] {
			w.T.Fatalf("the step ended at %+v, not in %s", hit, want[0])
		}
		w.finish(answer, want[1])
	}
}

// leaveGoroutine steps to the end of the stop's goroutine, and returns where that leads.
func (w walk) leaveGoroutine(from *api.Hit) *api.Hit {
	w.T.Helper()
	for range 5 {
		if hit := w.step(api.StepOver); hit.Goroutine != from.Goroutine {
			return hit
		}
	}
	w.T.Fatalf("the steps stayed with goroutine %d", from.Goroutine)
	return nil
}

func inAndOutOfGoroutines(w walk) {
	w.load("/joins?")
	expectHandler := func(hit *api.Hit, handler int64, first, last string) {
		w.T.Helper()
		if hit.Goroutine != handler || hit.Line < w.lines[first] || hit.Line > w.lines[last] {
			w.T.Fatalf("the goroutine's end led to %+v, not to goroutine %d from %s to %s", hit, handler, first, last)
		}
	}
	w.breakAt("front", "go", "--if", "id == 20 && n == 2")
	answer := w.get("/joins?", 20)
	handler := w.Wait().Goroutine
	child := w.expect(api.StepInto, "front", "add", "add-1")
	w.expectValue("n", "22")
	expectHandler(w.leaveGoroutine(child), handler, "wait", "closure")
	w.finish(answer, "20 <nil>")

	answer = w.stopRequest("closure", "/joins?", 21)
	w.expect(api.StepInto, "front", "closure", "closure-1")
	w.expectValue("id", "21")
	w.expect(api.StepOut, "front", "receive", "received")
	w.expectValue("id", "21")
	w.finish(answer, "21 <nil>")

	answer = w.stopRequest("closure-1", "/joins?", 24) // the waiter is woken a line before the end
	from := w.Wait()
	if hit := w.leaveGoroutine(from); hit.Function != "main.joins" {
		w.T.Fatalf("the goroutine's end led to %+v", hit)
	}
	w.expectValue("id", "24")
	w.finish(answer, "24 <nil>")

	for from, to := range map[string]string{"go-interface": "main.counter.count", "go-value": "main.counter.count", "go-tiny": "main.tiny"} {
		answer = w.stopRequest(from, "/starts?", 23)
		if hit := w.step(api.StepInto); hit.Function != to {
			w.T.Errorf("from %s, the step ended at %+v", from, hit)
		}
		w.finish(answer, "")
	}

	answer = w.stopRequest("member", "/joins?", 22)
	w.expect(api.StepOut, "front", "group", "grouped")
	w.expectValue("id", "22")
	w.finish(answer, "22 <nil>")
}

// waits has a step outlast its patience for a timer that is due, and for nothing else.
func waits(w walk) {
	w.breakAt("front", "sleep")
	w.get("/waits?", 1)
	w.Wait()
	w.run("front", "timer", "next", "--wait", "1ms")
	if hit := rig.Ask[api.FleetState](w.User, "next", "--wait", "1ms").Hit; hit.Line < w.lines["never"] {
		w.T.Fatalf("the step over a timer ended at %+v", hit)
	}
	w.expectFailure(api.StepRequest{Kind: api.StepOut, Wait: time.Millisecond}, "still waiting (select)")
	w.Finish()
}
