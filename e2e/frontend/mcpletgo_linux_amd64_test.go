package frontend

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
)

func TestACodingAgentIsToldWhatBecameOfAStopThatWaited(t *testing.T) {
	own := api.Hit{ID: "abc-2", Kind: api.HitStop, Breakpoint: 1, Owner: "ada"}
	running := api.FleetState{Version: 9, State: api.Running, Stop: 9}
	for name, end := range map[string]struct {
		state api.FleetState
		words string
	}{
		"let go": {running, "abc-2 was let go"},
		"shown":  {api.FleetState{Version: 3, State: api.Paused, Stop: 3, Hit: &own, Holds: []api.Hold{{Owner: "ada"}}}, "Read this stop as hit abc-2"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startScripted(t)
			a, wait := c.startCodingAgent("--allow-holds"), object{"breakpoint": 1, "seconds": 1}
			a.use("set_breakpoint", object{"group": "app", "location": "main.go:3", "kind": "stop"})
			c.state.Store(&api.FleetState{Version: 2, State: api.Paused, Stop: 2, Queued: 1, Holds: []api.Hold{{Owner: "bob"}}})
			c.list(api.HitList{Hits: []api.Hit{own}})
			told := a.use("wait_for_hit", wait, "waits for its turn")
			c.state.Store(&end.state)
			told += a.use("wait_for_hit", wait, end.words)
			c.state.Store(&running)
			told += a.use("wait_for_hit", wait, "No new hit")
			equal(t, "how often it is called let go", strings.Count(told, "let go"), strings.Count(end.words, "let go"))
		})
	}
}
