package frontend

import (
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// object is JSON as a script reads it, with no help from lull's types.
type object = map[string]any

func (u user) json(args ...string) (result object) {
	u.T.Helper()
	text := u.Do(append(args, "--json")...)
	if err := json.Unmarshal([]byte(text), &result); err != nil {
		u.T.Fatalf("lull %s printed %q: %v", args[0], text, err)
	}
	return result
}

// has checks some fields of an object.
func has(t *testing.T, value any, fields object) {
	t.Helper()
	for name, want := range fields {
		if got, found := value.(object)[name]; !found || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%q is not %v in %v", name, want, value)
		}
	}
}

// find returns the index and value of the item of a list that has a field.
func find(t *testing.T, list any, name, value string) (int, object) {
	t.Helper()
	items := list.([]any)
	i := slices.IndexFunc(items, func(item any) bool { return item.(object)[name] == value })
	if i < 0 {
		t.Fatalf("no %s %q in %v", name, value, list)
	}
	return i, items[i].(object)
}

func TestScriptsGetTheirFields(t *testing.T) {
	s := startShop(t)
	status := s.json("status")
	has(t, status, object{"state": "running"})
	_, pricing := find(t, status["processes"], "name", "pricing-1")
	has(t, pricing, object{"group": "pricing", "host": "h2"})
	_, host := find(t, status["hosts"], "name", "h2")
	if host["agent_pid"].(float64) < 1 || pricing["pid"].(float64) < 1 {
		t.Fatalf("no pids in %v and %v", host, pricing)
	}
	equal(t, "an empty list of hits", s.Do("hits", "--json"), `{"hits":[]}`+"\n")
	code, _, _ := s.try("", "wait", "--timeout", "50ms")
	equal(t, "the exit code of a wait that times out", code, 3)

	has(t, s.json("break", "pricing", quoteLocation, "--if", "quantity == 6"), object{"id": 1, "armed": 1})
	equal(t, "a price that does not meet the condition", s.order(5)(), "36")
	price := s.order(6)
	hit := s.json("wait")["hit"]
	has(t, hit, object{"breakpoint": 1, "process": "pricing-1", "group": "pricing", "line": quoteLine})
	has(t, s.json("status"), object{"state": "paused"})

	frames := s.json("stack", "--locals")["frames"]
	_, inner := find(t, frames, "function", "main.quote")
	_, cents := find(t, inner["locals"], "name", "cents")
	has(t, cents, object{"type": "int", "value": "42"})
	caller, frame := find(t, frames, "function", "main.checkout")
	has(t, frame, object{"process": "checkout-1", "group": "checkout", "line": callLine})
	find(t, frames, "gap", "untraced")
	has(t, s.json("print", "o.Quantity", "*", "2", "--frame", strconv.Itoa(caller)), object{"type": "int", "value": "12"})

	s.Do("set", "squares[1]", "=", "59")
	has(t, s.json("next")["hit"], object{"line": quoteLine + 1})
	s.Do("clear", "--all")
	has(t, s.json("continue"), object{"state": "running"})
	equal(t, "the price after it was changed", price(), "101")
	equal(t, "the only hit", fmt.Sprint(s.json("hits")["hits"].([]any)[0].(object)["id"]), fmt.Sprint(hit.(object)["id"]))

	s.Do("pause")
	has(t, s.json("wait"), object{"hit": nil})
}

func TestPeopleGetReadableText(t *testing.T) {
	s := startShop(t)
	inOrder(t, s.Do("break", "pricing", quoteLocation), "Breakpoint 1 on pricing at shop/"+quoteLocation, "armed in 1 process.")
	price := s.order(6)
	inOrder(t, s.Do("wait"), "main.quote", "pricing-1 (pricing on h2)", "Held by admin")
	stack := s.Do("stack", "--locals")
	inOrder(t, stack, "pricing-1 (pricing on h2)", "main.quote", "cents = 42", "library frames", "called by checkout-1 (checkout on local)", "main.checkout", `\x1b[31m`, "untraced: ", "/#/hit/")
	if strings.ContainsRune(stack, '\x1b') {
		t.Fatalf("a terminal escape is in:\n%q", stack)
	}
	inOrder(t, s.Do("stack", "--all"), "main.price", "http.(*conn).serve", "called by")
	inOrder(t, s.Do("list"), "=>", "// QUOTE")
	inOrder(t, s.Do("print", "squares", "--start", "500", "--count", "2"), "length 1000", "[500] = 250000", "[501] = 251001", "498 more", "--start 502")
	inOrder(t, s.Do("print", "main.role", "--group", "checkout"), `checkout-1 = "checkout"`)
	inOrder(t, s.Do("tree"), "checkout-1", "main.checkout", "└─ pricing-1", "← here")
	inOrder(t, s.Do("goroutines"), "pricing-1 [", "main.quote")
	s.Do("continue")
	equal(t, "the price", price(), "43")
	inOrder(t, s.Do("audit"), "admin", "break", "admin", "continue")
}

func TestRolesAndRecordings(t *testing.T) {
	s := startShop(t)
	debugger, onlooker := s.invite("dana", "debug"), s.invite("olga", "look")
	onlooker.fails([]string{"pause"}, "role")
	debugger.background("follow.log", "hits", "--follow", "--mine")
	debugger.Do("break", "pricing", quoteLocation, "--log", "costs {cents}")
	debugger.Do("break", "pricing", "main.quote", "--capture")
	// A reply waits only 20 ms for a busy host, so a capture may lack its caller.
	rig.Until(t, "a message and a whole capture are listed", func() bool {
		equal(t, "the price", s.order(2)(), "15")
		if hits := onlooker.Do("hits"); strings.Contains(hits, "not read") {
			t.Fatalf("a quiet breakpoint was not read:\n%s", hits)
		}
		for _, hit := range onlooker.json("hits", "--last", "2")["hits"].([]any) {
			if _, stack, _ := onlooker.try("", "stack", "--hit", hit.(object)["id"].(string)); strings.Contains(stack, "main.checkout") {
				inOrder(t, stack, "A recording", "main.quote", "main.checkout")
				return strings.Contains(debugger.read("follow.log"), "costs 14")
			}
		}
		return false
	})
	equal(t, "the onlooker's own hits", onlooker.Do("hits", "--mine"), "No hits yet.\n")
	s.Do("revoke", "olga")
	onlooker.fails([]string{"status"}, "revoked")
}

func TestBadInputGetsOneClearError(t *testing.T) {
	s := startShop(t)
	s.background("stripped.log", "run", "--group", "bare", "--", rig.Program("go", shopFolder, "-ldflags=-s -w"), "unused", s.dir)
	rig.Until(t, "the stripped service has joined", func() bool { return len(s.status().Processes) == 3 })
	ticket := strings.TrimSpace(s.Do("invite", "--user", "dana"))
	for line, parts := range map[string][]string{
		"break pricng " + quoteLocation:            {`did you mean "pricing"`},
		"break pricing shpo.go:10":                 {"shpo.go", "shop.go"},
		"break pricing shop.go:9999":               {"9999", "did you mean"},
		"break pricing main.qoute":                 {"main.qoute", "main.quote"},
		"break pricing main.quote --if quantty>1":  {"quantty"},
		"break pricing main.quote --hit-count few": {"few"},
		"break bare main.quote":                    {"-s"},
		"break pricing":                            {"usage: lull break GROUP LOCATION"},
		"stats":                                    {"status"},
		"wait --timeout soon":                      {"soon", "usage"},
		"clear seven":                              {"lull breakpoints"},
		"clear 7":                                  {"no breakpoint 7"},
		"stack":                                    {"running", "lull wait"},
		"stack --hit nothing":                      {"nothing"},
		"invite":                                   {"--host or --user"},
		"invite --user dana --role boss":           {"boss", "look, debug or admin"},
		"login " + ticket[:20]:                     {"not a whole lull ticket"},
		"login " + ticket[:len(ticket)-4]:          {"ticket"},
		"run -- true":                              {"--group"},
		"run --group g -- ./missing":               {"./missing", "not found"},
		"print " + strings.Repeat("x", 100_000):    {"limit"},
	} {
		s.fails(strings.Fields(line), parts...)
	}
	status := s.status()
	equal(t, "the state", status.State, api.Running)
	equal(t, "the number of processes", len(status.Processes), 3)
	equal(t, "the price", s.order(1)(), "8")
	inOrder(t, s.Do("break", "shipping", "ship.go:3"), "pending")
}

func TestAHomeWithNoFleet(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.fails([]string{"status", "--json"}, "lull up")
	u.fails([]string{"debug"}, "lull up")
	u.fails([]string{"run", "--group", "g", "--", "true"}, "no agent", "lull up")
	u.fails([]string{"agent"}, "--join")
	u.fails([]string{"up", u.write("bad.yaml", "services:\n  - group: a\n    comand: [x]\n")}, "bad.yaml:3", `did you mean "command"`)
	u.fails([]string{"up", u.write("gone.yaml", "services:\n\n  - {group: a, command: [bin/a]}\n")}, "gone.yaml:3", "bin/a", "build it")
	busy := rig.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer busy.Close()
	u.fails([]string{"up", "--listen", busy.Addr().String()}, busy.Addr().String(), "--listen")
	u.fails([]string{"dap", "--listen", busy.Addr().String()}, busy.Addr().String(), "--listen")
	inOrder(t, u.Do("completion", "bash"), "__lull_")
}
