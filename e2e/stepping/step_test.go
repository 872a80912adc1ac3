//go:build linux

package stepping

import (
	"context"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/token"
)

func TestSteps(t *testing.T) {
	w := startWalk(t, "--debug-main")
	for _, test := range []struct {
		name string
		run  func(walk)
	}{
		{"Shapes", shapes},
		{"Recursion", recursion},
		{"StaysWithOneRequest", staysWithOneRequest},
		{"AcrossServices", acrossServices},
		{"ThroughProxy", throughProxy},
		{"OffTheEndOfAHandler", offTheEndOfAHandler},
		{"Middleware", middleware},
		{"OnlyMine", onlyMine},
		{"Refusals", refusals},
		{"NeverArrives", neverArrives},
		{"AgentRestarts", agentRestarts},
		{"ProcessDies", processDies},
	} {
		if !t.Run(test.name, func(t *testing.T) { test.run(w.in(t)) }) {
			break // the fleet is in no known state
		}
	}
}

func TestStepsInAnOptimisedBuild(t *testing.T) {
	w := startWalk(t, "-trimpath", "-buildmode=pie")
	w.breakAt("front", "call")
	answer := w.get("/front?via=back&", 1)
	from := w.Wait()
	w.expect(api.StepInto, "back", "handler", "handler-1")
	if back := w.expect(api.StepOut, "front", "call", "called"); back.Goroutine != from.Goroutine {
		t.Errorf("left goroutine %d, and came back to %d", from.Goroutine, back.Goroutine)
	}
	w.finish(answer, "back1")

	w.breakAt("front", "call")
	answer = w.get("/front?via=back&to=/tiny&", 2)
	w.Wait()
	w.expect(api.StepInto, "back", "tiny-entry")
	w.expect(api.StepOver, "back", "tiny")
	w.expect(api.StepOut, "front", "call", "called")
	w.finish(answer, "")
}

// A step goes through protoc's code on both sides, and past an interceptor.
func TestStepsThroughGeneratedCode(t *testing.T) {
	for name, flags := range map[string][]string{"unoptimised": {"--debug-main"}, "optimised": nil} {
		t.Run(name, func(t *testing.T) {
			w := startProgram(t, "testdata/shapes/generated", []string{"client", "server"}, flags...)
			w.breakAt("client", "check")
			w.Wait()
			w.expect(api.StepInto, "server", "unary", "unary-1")
			w.expectValue("req.Service", `"x"`)
			w.expect(api.StepOut, "client", "check", "checked")
			w.Finish()

			w.breakAt("client", "watch")
			w.Wait()
			w.expect(api.StepInto, "server", "stream", "stream-1")
			w.Finish()
		})
	}
}

func TestStepEntersADependencysService(t *testing.T) {
	w := startProgram(t, "testdata/shapes/generated", []string{"client", "stock"})
	w.breakAt("client", "check")
	w.Wait()
	if hit := w.step(api.StepInto); hit.Group != "stock" || hit.Function != "google.golang.org/grpc/health.(*Server).Check" {
		t.Fatalf("the step ended at %+v", hit)
	}
	w.expectValue("in.Service", `"x"`)
	w.Finish()
}

func shapes(w walk) {
	w.breakAt("front", "indirect")
	answer := w.get("/shapes?", 21)
	w.Wait()
	w.expect(api.StepInto, "front", "double")
	w.expect(api.StepOver, "front", "double-1")
	w.expectValue("n", "21")
	w.expect(api.StepOut, "front", "indirect")
	w.expect(api.StepOver, "front", "deep")
	w.expect(api.StepOver, "front", "range")

	// next stays in a range-over-func loop, where the outer variables show.
	var seen []string
	for hit := w.step(api.StepOver); hit.Line != w.lines["sleep"]; hit = w.step(api.StepOver) {
		if hit.Line < w.lines["range"] || hit.Line > w.lines["range-end"] {
			w.T.Fatalf("next left the loop for %s:%d", hit.File, hit.Line)
		}
		if hit.Line == w.lines["body-2"] {
			seen = append(seen, w.Print("i")+" "+w.Print("sum"))
		}
	}
	if want := []string{"0 20042", "1 20043", "2 20045"}; !slices.Equal(seen, want) {
		w.T.Errorf("the loop showed %q, want %q", seen, want)
	}
	w.expect(api.StepOver, "front", "slept")
	w.finish(answer, "20045 21")
}

// recursion steps over 20,000 calls of the same function, which also move the stack.
func recursion(w walk) {
	w.breakAt("front", "recurse", "--if", "n == 19999")
	answer := w.get("/shapes?", 0)
	w.Wait()
	w.expect(api.StepOver, "front", "recursed")
	w.expectValue("below", "19998")
	w.expect(api.StepOut, "front", "recurse")
	w.expectValue("n", "20000")
	w.finish(answer, "20003 0")
}

// staysWithOneRequest leaves its breakpoint armed, so that other requests keep hitting it.
func staysWithOneRequest(w walk) {
	w.load("/loop?")
	w.breakAt("front", "loop", "--if", "i == 0")
	from := w.Wait()
	id := w.Print("id")
	for range 50 {
		if hit := w.step(api.StepOver); hit.Goroutine != from.Goroutine || hit.Function != from.Function {
			w.T.Fatalf("a step from %+v ended at %+v", from, hit)
		}
		w.expectValue("id", id)
	}
	if slices.ContainsFunc(rig.Ask[api.HitList](w.User, "hits").Hits, func(hit api.Hit) bool { return hit.Kind == api.HitStep }) {
		w.T.Error("steps are listed as hits")
	}
	w.Finish()
}

func acrossServices(w walk) {
	w.load("/front?via=back&")
	members := map[string]bool{}
	for id, answer := range []string{"back0", "back1"} {
		w.breakAt("front", "call", "--if", "id == "+answer[4:])
		answered := w.get("/front?via=back&", id)
		w.Wait()
		members[w.expect(api.StepInto, "back", "handler").Process] = true
		w.expect(api.StepOver, "back", "handler-1")
		w.expect(api.StepOver, "back", "handler-2")
		w.expectValue("id", answer[4:])
		if !slices.ContainsFunc(rig.Ask[api.Stack](w.User, "stack").Frames, func(f api.Frame) bool { return f.Function == "main.front" }) {
			w.T.Error("the stack lacks the remote caller")
		}
		w.expect(api.StepOut, "front", "call")
		w.expectValue("id", answer[4:])
		w.expect(api.StepOver, "front", "called")
		w.finish(answered, answer)
	}
	if len(members) != 2 {
		w.T.Errorf("the steps went to %v, not to both members", members)
	}
}

// throughProxy steps out past a caller that has no frame of its own code.
func throughProxy(w walk) {
	w.breakAt("back", "handler-1")
	answer := w.get("/front?via=proxy&", 5)
	w.Wait()
	w.expect(api.StepOut, "front", "call")
	w.finish(answer, "back5")
}

func offTheEndOfAHandler(w walk) {
	w.breakAt("back", "handler-2")
	answer := w.get("/front?via=back&", 6)
	w.Wait()
	w.expect(api.StepOver, "back", "handler-end")
	w.expect(api.StepOver, "front", "call")
	w.finish(answer, "back6")
}

func middleware(w walk) {
	w.breakAt("front", "handler-2")
	answer := w.get("/wrapped?", 3)
	w.Wait()
	w.expect(api.StepOut, "front", "middleware", "middleware-end")
	w.finish(answer, "front3")
}

func onlyMine(w walk) {
	w.load("/front?via=back&")
	w.breakAt("back", "handler-2", "--mine")
	<-w.get("/front?via=back&", 7, token.TagHeader, "someone else")
	answer := w.get("/front?via=back&", 8, token.TagHeader, rig.Must(api.WhoAmI.Call(w.T.Context(), w.client, api.None{})).Name)
	w.Wait()
	w.expectValue("id", "8")
	w.finish(answer, "back8")
}

func (w walk) expectRefusal(kind api.StepKind, want string) {
	w.T.Helper()
	if state, err := w.try(kind); err == nil || !strings.Contains(err.Error(), want) {
		w.T.Fatalf("%s gave %+v and %v, want an error about %q", kind, state, err, want)
	}
}

func refusals(w walk) {
	w.expectRefusal(api.StepOver, "the fleet is running")
	rig.Ask[api.FleetState](w.User, "pause")
	w.expectRefusal(api.StepOver, "paused by hand")
	w.Finish()

	w.breakAt("front", "last")
	w.get("/stuck?", 1)
	w.Wait()
	w.expectRefusal("leap", "next, step or stepout")
	w.step(api.StepOut)
	w.expectRefusal(api.StepOver, "the goroutine is ending")
	w.Wait() // it is still paused
	w.Finish()
}

// stepForEver begins a step that cannot arrive, and returns once the fleet runs for it.
func (w walk) stepForEver(ctx context.Context) <-chan error {
	w.breakAt("front", "stuck")
	w.get("/stuck?", 1)
	w.Wait()
	ended := make(chan error, 1)
	go func() {
		_, err := api.Step.Call(ctx, w.client, api.StepRequest{Kind: api.StepOver})
		ended <- err
	}()
	rig.Must(w.fleet.Until(w.T.Context(), func(s api.Status) bool { return s.State == api.Running }))
	return ended
}

func neverArrives(w walk) {
	ended := w.stepForEver(w.T.Context())
	rig.Ask[api.FleetState](w.User, "pause")
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "paused the fleet") {
		w.T.Errorf("a pause ended the step with %v", err)
	}
	w.Finish()

	ctx, interrupt := context.WithCancel(w.T.Context())
	ended = w.stepForEver(ctx)
	interrupt()
	if err := <-ended; err == nil {
		w.T.Error("an interrupted step arrived")
	}
	rig.Must(w.fleet.Until(w.T.Context(), func(s api.Status) bool { return strings.Contains(s.Notice, "interrupted") }))
	rig.Must(w.fleet.Until(w.T.Context(), func(s api.Status) bool { return s.State == api.Paused }))
	w.Do("continue")
	for w.get("/stuck?", 2); rig.Must(w.fleet.Status(w.T.Context())).State != api.Paused; w.get("/stuck?", 2) {
		time.Sleep(100 * time.Millisecond) // until the host has heard that the step is over
	}
	w.Finish()
}

// agentRestarts kills the agent while the end of a step is on show.
func agentRestarts(w walk) {
	w.breakAt("front", "deep")
	answer := w.get("/shapes?", 1)
	w.Wait()
	w.expect(api.StepOver, "front", "range")
	host := w.fleet.Hosts[0]
	old := rig.Must(host.AgentPID(w.T.Context()))
	rig.Check(w.T, syscall.Kill(old, syscall.SIGKILL))
	for pid, err := old, error(nil); pid == old || err != nil; pid, err = host.AgentPID(w.T.Context()) {
		time.Sleep(10 * time.Millisecond)
	}
	w.expectValue("sum", "20002")
	w.finish(answer, "20005 1")
}

func processDies(w walk) {
	ended := w.stepForEver(w.T.Context())
	for _, p := range rig.Must(w.fleet.Status(w.T.Context())).Processes {
		if p.Group == "front" {
			rig.Check(w.T, syscall.Kill(p.PID, syscall.SIGKILL))
		}
	}
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "exited") {
		w.T.Errorf("the step ended with %v", err)
	}
}
