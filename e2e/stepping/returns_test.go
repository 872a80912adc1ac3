//go:build linux

package stepping

import (
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestStepsReturnFromAnyHandlerToItsCaller(t *testing.T) {
	for to, status := range map[string]string{"plain/page": "200", "timed/page": "200", "plain/missing": "404", "timed/missing": "404"} {
		t.Run(strings.ReplaceAll(to, "/", "-"), func(t *testing.T) {
			t.Parallel()
			w := startDetached(t)
			for id, kind := range []api.StepKind{api.StepOver, api.StepInto, api.StepOut, api.StepLibraries} {
				w.breakAt("front", "call", "--times", "1")
				answer := w.get("/front?to=/"+to+"&", id)
				from := w.Wait()
				if hit := w.step(api.StepRemote); hit.Group != "back" {
					t.Fatalf("the step into the call ended at %+v", hit)
				}
				w.stepBackTo(from, kind)
				w.finish(answer, status)
			}
		})
	}
}

// stepBackTo repeats a step until it is in the caller again. No stop on the way may have lost the request.
func (w walk) stepBackTo(caller *api.Hit, kind api.StepKind) {
	w.T.Helper()
	for {
		hit := w.step(kind)
		if hit.Process == caller.Process && hit.Goroutine == caller.Goroutine {
			return
		}
		if strings.HasPrefix(hit.Function, "net/http.(*timeoutHandler).ServeHTTP.func") {
			w.T.Fatalf("%s went on to %s:%d, where the reply is let go before the caller is watched", kind, hit.Function, hit.Line)
		}
		if hit.Note == api.LeftOwnCode || !isCalledBy(rig.Ask[api.Stack](w.User, "stack").Frames, caller) {
			w.T.Fatalf("%s lost the request at %s:%d (%s)", kind, hit.Function, hit.Line, hit.Note)
		}
	}
}
