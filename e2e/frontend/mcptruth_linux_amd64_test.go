package frontend

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestACodingAgentGetsEveryHitOfALongList(t *testing.T) {
	const count = 20
	s := startShop(t)
	a := s.startCodingAgent()
	a.use("set_breakpoint", object{"group": "pricing", "location": quoteLocation, "kind": "log", "message": strings.Repeat("word ", 800)}, "Breakpoint 1")
	for i := range count {
		s.order(i)()
		rig.Until(t, "the hit is listed", func() bool { return len(rig.Ask[api.HitList](s.User, "hits").Hits) > i })
	}
	answers := ""
	for range 2 {
		answers += a.use("wait_for_hit", object{"breakpoint": 1, "seconds": 5})
	}
	for _, hit := range rig.Ask[api.HitList](s.User, "hits").Hits {
		equal(t, "how often "+hit.ID+" is listed", strings.Count(answers, hit.ID+" "), 1)
	}
	a.use("list_hits", object{}, "older", s.lastHit())
}

func TestACodingAgentsErrorsAreEscapedAndShort(t *testing.T) {
	s := startShop(t)
	s.awaitMembers()
	a := s.startCodingAgent()
	a.use("take_snapshot", object{"group": "pricing"})
	for _, name := range []string{"a\x1b[31m\nb", strings.Repeat("x", 70_000)} {
		for _, arguments := range []object{{"hit": s.lastHit(), "expression": "`" + name + "`.x"}, {"hit": "x", "expression": "1", name: 1}} {
			if answer := a.use("evaluate", arguments, "failed: "); strings.Contains(answer, "\x1b") || len(answer) > 61_000 {
				t.Errorf("an error of %d bytes: %.200q", len(answer), answer)
			}
		}
	}
	a.use("list_hits", object{"last": -1}, "failed: ")
}

func TestACodingAgentLeavesOtherStopsAlone(t *testing.T) {
	s := startShop(t)
	bob, a := s.invite("bob", "debug"), s.startCodingAgent("--allow-holds")
	bob.Do("break", "pricing", quoteLocation, "--times", "1")
	price := s.order(1)
	bob.Wait()
	equal(t, "whether it is given Bob's stop", strings.Contains(a.use("continue", object{}, "bob"), "Read this stop"), false)
	equal(t, "the fleet's state", s.status().State, api.Paused)
	bob.Do("continue")
	price()
	a.use("set_breakpoint", object{"group": "pricing", "location": quoteLocation, "kind": "stop", "times": 2})
	s.order(2)
	a.use("wait_for_hit", object{"breakpoint": 2}, "Read this stop")
	s.replaceStop(3)
	a.use("step", object{"kind": "next"}, "failed: ", "has ended")
}

func TestACodingAgentThatIsTerminatedInAWaitEnds(t *testing.T) {
	s := startShop(t)
	cmd := s.command("mcp")
	in := rig.Must(cmd.StdinPipe())
	defer fleettest.Stop(rig.Must(fleettest.Background(cmd, filepath.Join(s.dir, "mcp"))))
	defer in.Close()
	id := 0
	call := func(method, params, awaited string) {
		id++
		rig.Must(io.WriteString(in, fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":%q,"params":%s}`+"\n", id, method, params)))
		rig.Until(t, "it answers "+awaited, func() bool { return strings.Contains(s.read("mcp"), awaited) })
	}
	call("initialize", `{"protocolVersion":"2025-06-18","capabilities":{},"clientInfo":{"name":"test","version":"1"}}`, "serverInfo")
	call("tools/call", `{"name":"set_breakpoint","arguments":{"group":"pricing","location":"main.quote"}}`, "Breakpoint 1")
	call("tools/call", `{"name":"wait_for_hit","arguments":{"breakpoint":1,"seconds":600}}`, "")
	call("tools/call", `{"name":"status","arguments":{}}`, "checkout")
	rig.Check(t, cmd.Process.Signal(syscall.SIGTERM))
	s.awaitBreakpoints(0)
}

func TestACodingAgentIsToldWhyItHasNoHit(t *testing.T) {
	s := startShop(t)
	agent := s.startCodingAgent()
	agent.use("set_breakpoint", object{"group": "pricing", "location": fmt.Sprint(shopSource, ":", quoteLine)}, "Breakpoint 1")
	s.background("stripped.log", "run", "--group", "pricing", "--", rig.Program("go", shopFolder, "-ldflags=-s -w"), "unused", s.dir)
	rig.Until(t, "a member cannot be armed", func() bool { return len(rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints[0].Unarmed) > 0 })
	agent.use("wait_for_hit", object{"breakpoint": 1, "seconds": 1}, "No new hit", "not armed in")
}

func TestACodingAgentLeavesItsUsersOwnStopAlone(t *testing.T) {
	s := startShop(t)
	a := s.startCodingAgent("--allow-holds")
	a.use("set_breakpoint", object{"group": "pricing", "location": quoteLocation, "kind": "stop"}, "Breakpoint 1")
	price := s.order(1)
	s.Wait()
	s.Do("continue")
	price()
	s.Do("break", "pricing", quoteLocation, "--times", "1")
	price = s.order(2)
	s.Wait()
	equal(t, "whether it is given its user's stop", strings.Contains(a.use("wait_for_hit", object{"breakpoint": 1}), "Read this stop"), false)
	a.use("continue", object{}, "another client")
	a.use("continue", object{}, "another client")
	equal(t, "the fleet's state", s.status().State, api.Paused)
	s.Do("continue")
	price()
}

func TestACodingAgentLeavesItsUsersPauseAloneAfterARefusedStep(t *testing.T) {
	s := startShop(t)
	a := s.startCodingAgent("--allow-holds")
	a.use("set_breakpoint", object{"group": "pricing", "location": quoteLocation, "kind": "stop"}, "Breakpoint 1")
	price := s.order(1)
	a.use("wait_for_hit", object{"breakpoint": 1}, "Read this stop")
	a.use("continue", object{}, "unning")
	price()
	step := func() { a.use("step", object{"kind": "next"}, "failed: ") }
	pause := func() { s.Do("pause") }
	for _, order := range [][]func(){{pause, step}, {step, pause}} {
		order[0]()
		order[1]()
		a.use("continue", object{}, "another client")
		equal(t, "the fleet's state", s.status().State, api.Paused)
		s.Do("continue")
	}
}
