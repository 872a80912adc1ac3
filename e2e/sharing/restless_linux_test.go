package sharing

import (
	"fmt"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func startRestless(t *testing.T) (counters, string) {
	t.Helper()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	_, address := c.launch(c.Hosts[0], "restless", rig.Program(rig.Lull(), "e2e/sharing/testdata/restless"))
	return c, address
}

// outline lists a stack's own functions and its gaps.
func outline(stack api.Stack) (names []string) {
	for _, f := range stack.Frames {
		if !f.Library {
			names = append(names, f.Function+string(f.Gap))
		}
	}
	return names
}

// places adds their lines, and the variable that says how the request spins.
func places(stack api.Stack) (text string) {
	for _, f := range stack.Frames {
		if !f.Library {
			text += fmt.Sprintln(f.Function, f.Gap, f.Line)
		}
		for _, v := range f.Locals {
			if v.Name == "way" {
				text += fmt.Sprintln(v.Value)
			}
		}
	}
	return text
}

func TestAStoredStopHasCallersThatWereRunning(t *testing.T) {
	t.Parallel()
	c, address := startRestless(t)
	c.Admin.Do("break", "counter", "main.leaf")
	c.Admin.Do("break", "counter", "main.tick", "--if", "n < 0")
	for range 3 {
		for _, handler := range []string{"starter", "caller"} {
			for _, way := range []string{"loop", "clock", "trap"} {
				reply := sendTo(address+"/"+handler, way, "")
				c.Admin.Wait()
				live := rig.Ask[api.Stack](c.Admin, "stack", "--locals")
				c.Admin.Do("continue")
				<-reply
				stored := rig.Ask[api.Stack](c.Admin, "stack", "--locals", "--hit", live.Hit.ID)
				if got, want := places(stored), places(live); got != want || !slices.Contains(outline(stored), "main."+handler) {
					t.Errorf("%s, %s: the stop had\n%s\nand has stored\n%s", handler, way, want, got)
				}
			}
		}
	}
}

func TestARunningHandlerHasNotReturned(t *testing.T) {
	t.Parallel()
	c, address := startRestless(t)
	c.Admin.Do("break", "counter", "main.leaf", "--capture")
	sendTo(address+"/starter", "forever", "")
	got := outline(rig.Ask[api.Stack](c.Admin, "stack", "--hit", awaitHits(c.Admin, 1)[0].ID))
	if slices.Contains(got, string(api.GapReturned)) || !slices.Contains(got, "main.starter") && !slices.Contains(got, string(api.GapTooLate)) {
		t.Errorf("the capture has %q", got)
	}
}
