//go:build linux

package stepping

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// Each shape of server says in its reply which function handled the call. A step must have ended there, and in that request.
func TestStepsEndInTheHandlerThatReplies(t *testing.T) {
	for name, flags := range map[string][]string{"unoptimised": {"--debug-main"}, "optimised": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startProgram(t, "testdata/shapes/handlers", []string{"front", "back", "proxy"}, flags...)
			rig.Until(t, "the front listens", func() bool { return len(rig.Must(filepath.Glob(filepath.Join(w.dir, "front@*")))) == 1 })
			for id, shape := range strings.Fields(`grpc-plain grpc-metered grpc-embedded grpc-intercepted grpc-aside grpc-stream grpc-unknown
				grpc-behind grpc-proxied http/plain http/nested/a http/timed http/embedded http/value proxy/plain proxy/timed`) {
				if !t.Run(strings.ReplaceAll(shape, "/", "-"), func(t *testing.T) { stepIntoShape(w.in(t), shape, 2*id) }) {
					break // the fleet is in no known state
				}
			}
		})
	}
}

func stepIntoShape(w walk, shape string, firstID int) {
	path, call, after := "/front?shape="+shape+"&", "get", "got"
	kinds := []api.StepKind{api.StepRemote, api.StepInto}
	switch {
	case shape == "grpc-stream": // its line does not wait for the handler
		call, kinds = "stream", kinds[:1]
	case strings.HasPrefix(shape, "grpc"):
		call, after = "unary", "checked"
	}
	<-w.get(path, 0)
	w.load(path)
	for i, kind := range kinds {
		id := strconv.Itoa(firstID + i + 1)
		w.breakAt("front", call, "--if", fmt.Sprintf("id == %q", id), "--times", "1")
		answer := w.get(path, firstID+i+1)
		from := w.Wait()
		hit := w.step(kind)
		stack := rig.Ask[api.Stack](w.User, "stack").Frames
		if !isCalledBy(stack, from) && shape != "grpc-aside" { // whose goroutine only a context ties to the request
			w.T.Errorf("%s ended in %s, which goroutine %d has not called", kind, hit.Function, from.Goroutine)
		}
		if shape == "grpc-plain" || shape == "grpc-intercepted" || shape == "http/nested/a" || shape == "proxy/plain" {
			if back := w.expect(api.StepOut, "front", call, after); back.Goroutine != from.Goroutine {
				w.T.Errorf("left goroutine %d, and came back to %d", from.Goroutine, back.Goroutine)
			}
		}
		w.finish(answer, hit.Function+" "+id)
	}
}

func isCalledBy(stack []api.Frame, caller *api.Hit) bool {
	for _, f := range stack {
		if f.Process == caller.Process && f.Place.Goroutine == caller.Goroutine {
			return true
		}
	}
	return false
}
