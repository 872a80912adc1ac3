package requests

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// goroutinesOf returns the goroutines that serve a request, by process.
func goroutinesOf(list api.GoroutineList, request string) map[string]api.Goroutine {
	found := map[string]api.Goroutine{}
	for _, stack := range list.Stacks {
		for _, member := range stack.Members {
			for _, g := range member.Goroutines {
				if g.Request == request {
					found[member.Process] = g
				}
			}
		}
	}
	return found
}

func TestGoroutinesHaveTheirRequestsAndWaits(t *testing.T) {
	o := threeDesks(t)
	o.send("/via/via/stuck/7")
	request := o.await("/via/via/stuck/7", "back", "stuck")
	seen := time.Now()
	rig.Until(t, "it is old", func() bool { return len(o.list("--older", "300ms").Requests) == 1 })
	least := time.Since(seen).Milliseconds() - 1
	for _, state := range []string{"continue", "pause"} {
		o.Admin.Do(state)
		list := rig.Ask[api.GoroutineList](o.Admin, "goroutines", "*")
		found := goroutinesOf(list, request.ID)
		if g := found["back"]; len(found) != 3 || g.ID != request.Goroutine || g.Operation != request.Operation || g.WaitedMS < least || list.Running != (state == "continue") {
			t.Errorf("after %s, the goroutines of %+v are %+v, want three that have waited %d ms", state, request, found, least)
		}
		for _, stack := range list.Stacks {
			isMain := slices.ContainsFunc(stack.Frames, func(f api.Frame) bool { return f.Function == "main.main" })
			if isMain && (stack.Count != 3 || stack.State != "IO wait") || strings.HasPrefix(stack.State, "GC s") {
				t.Errorf("after %s, the list has %+v", state, stack)
			}
		}
	}
	if again := o.await("/via/via/stuck/7", "back", "stuck"); again.ID != request.ID {
		t.Errorf("in a pause, %+v is listed as %+v", request, again)
	}
	scope := []string{"--process", "back", "--goroutine", fmt.Sprint(request.Goroutine)}
	if got := o.Admin.Print("ticket", scope...); got != `"7"` {
		t.Errorf("in the frame that opens, ticket is %s", got)
	}
	if got := rig.Ask[api.Frame](o.Admin, "list", append(scope, "--frame", "0")...); got.Function != "runtime.gopark" {
		t.Errorf("frame 0 is %s", got.Function)
	}
}

func TestStatusSaysHowAServiceCrashed(t *testing.T) {
	o := threeDesks(t)
	rig.Check(t, o.desks[0].Signal(syscall.SIGTERM))
	rig.Check(t, o.desks[1].Signal(syscall.SIGKILL))
	_ = o.get(t.Context(), 2, "/exit/") // it gets no answer
	status := rig.Must(o.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 0 }))
	want := map[string]string{"middle": "was killed by SIGKILL", "back": "exited with status 3"}
	for _, crash := range status.Crashed {
		if crash.How != want[crash.Process] && (keepsExitStatus() || !strings.Contains(crash.How, "did not say")) {
			t.Errorf("%s %s", crash.Process, crash.How)
		}
		delete(want, crash.Process)
	}
	if text := o.Admin.Do("status"); len(want) > 0 || !strings.Contains(text, "ago: back (back on h3") {
		t.Errorf("the status lacks %v:\n%s", want, text)
	}
}

func keepsExitStatus() bool {
	var major, minor int
	rig.Must(fmt.Sscanf(string(rig.Must(os.ReadFile("/proc/sys/kernel/osrelease"))), "%d.%d", &major, &minor))
	return major > 6 || major == 6 && minor >= 15
}
