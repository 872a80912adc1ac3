package frontend

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// A codingAgent calls the tools of `lull mcp`.
type codingAgent struct {
	*mcp.ClientSession
	t testing.TB
}

func (u user) startCodingAgent(flags ...string) codingAgent {
	transport := &mcp.CommandTransport{Command: u.command(append([]string{"mcp"}, flags...)...)}
	session := rig.Must(mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(u.T.Context(), transport, nil))
	u.T.Cleanup(func() { _ = session.Close() })
	return codingAgent{session, u.T}
}

// use checks that a tool's answer has these parts. A failure begins with "failed: ".
func (a codingAgent) use(tool string, arguments object, parts ...string) string {
	a.t.Helper()
	result, err := a.CallTool(a.t.Context(), &mcp.CallToolParams{Name: tool, Arguments: arguments})
	answer := fmt.Sprint("failed: ", err)
	if err == nil {
		answer = map[bool]string{true: "failed: "}[result.IsError] + result.Content[0].(*mcp.TextContent).Text
	}
	inOrder(a.t, answer, parts...)
	return answer
}

func (s shop) lastHit() string { return rig.Ask[api.HitList](s.User, "hits", "--last", "1").Hits[0].ID }

func TestACodingAgentReadsASnapshotAndHoldsNobody(t *testing.T) {
	s := startShop(t)
	newUser(t).startCodingAgent().use("status", object{}, "failed: ", "lull")
	a := s.startCodingAgent()
	a.use("status", object{}, "checkout", "pricing")
	a.use("set_breakpoint", object{"group": "pricing", "location": quoteLocation, "kind": "stop"}, "failed: ", "not allowed")
	a.use("set_breakpoint", object{"group": "pricing", "location": quoteLocation, "kind": "log"}, "failed: ", "a message")
	a.use("set_breakpoint", object{"group": "pricing", "location": quoteLocation, "record": 5}, "failed: ", "record")
	a.use("step", object{"kind": "next"}, "failed: ", "unknown tool")
	a.use("set_breakpoint", object{"group": "pricing", "location": quoteLocation, "query": "quantity=6"}, "Breakpoint 1", "armed")
	equal(t, "the prices", s.order(5)()+" "+s.order(6)(), "36 43")
	listed := a.use("wait_for_hit", object{"breakpoint": 1}, "snapshot")
	hit := s.lastHit()
	inOrder(t, listed, hit)
	a.use("wait_for_hit", object{"breakpoint": 1, "seconds": 1}, "No new hit")
	a.use("list_hits", object{}, hit)
	stack := a.use("stack", object{"hit": hit}, "main.quote", "called by checkout-1", "main.checkout")
	caller := rig.Must(strconv.Atoi(regexp.MustCompile(`(\d+) +main\.checkout`).FindStringSubmatch(stack)[1]))
	a.use("locals", object{"hit": hit}, "cents = 42")
	a.use("evaluate", object{"hit": hit, "frame": caller, "expression": "o"}, `\x1b[31m`, "Quantity: 6")
	a.use("evaluate", object{"hit": hit, "expression": `strings.Repeat("x", 70000)`}, "more bytes are left out")
	a.use("source", object{"hit": hit, "frame": caller}, "=>", "// CALL")
	a.use("goroutines", object{"hit": hit, "process": "checkout-1"}, "main.checkout")
	a.use("tree", object{"hit": hit}, "checkout-1", "pricing-1")
	a.use("calls", object{"hit": hit}, "GET")
	inOrder(t, a.use("take_snapshot", object{"group": "checkout"}, "snapshot"), s.lastHit())
	a.use("evaluate", object{"hit": s.lastHit(), "expression": "role"}, `"checkout"`)

	s.Do("break", "pricing", quoteLocation)
	a.use("clear_breakpoint", object{"breakpoint": 2}, "failed: ", "you have not set")
	price := s.order(1)
	s.Wait()
	a.use("list_requests", object{}, "GET /", "pricing-1")
	s.Finish()
	equal(t, "the price", price(), "8")
	a.use("set_breakpoint", object{"group": "pricing", "location": quoteLocation, "kind": "log", "message": "{cents}"}, "Breakpoint 3")
	rig.Check(t, a.Close())
	s.awaitBreakpoints(0)
}

func TestACodingAgentStepsIfItsUserAllows(t *testing.T) {
	s := startShop(t)
	stop := object{"group": "pricing", "location": quoteLocation, "kind": "stop"}
	s.invite("sam", "snapshot").startCodingAgent("--allow-holds").use("set_breakpoint", stop, "failed: ", "role")
	a := s.startCodingAgent("--allow-holds")
	a.use("set_breakpoint", stop, "Breakpoint 1")
	price := s.order(6)
	a.use("wait_for_hit", object{"breakpoint": 1}, "stop", "Read this stop as hit")
	step := regexp.MustCompile(`as hit (\S+)\.`).FindStringSubmatch(a.use("step", object{"kind": "next"}, "Stepped", "as hit"))[1]
	a.use("locals", object{"hit": step}, "cents = 43")
	a.use("continue", object{}, "unning")
	equal(t, "the price", price(), "43")
}
