package frontend

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	delve "github.com/go-delve/delve/service/api"
	"github.com/go-delve/delve/service/rpc2"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// runDelve types a script into the real dlv, and returns what that prints.
func (u user) runDelve(script string, args ...string) string {
	u.T.Helper()
	rig.Check(u.T, os.MkdirAll(filepath.Join(u.dir, "go", "telemetry"), 0o700))
	u.write("go/telemetry/mode", "off")
	ctx, cancel := context.WithTimeout(u.T.Context(), rig.Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, delveBinary, append([]string{"--allow-non-terminal-interactive"}, args...)...)
	cmd.Env, cmd.Stdin = append(os.Environ(), "XDG_CONFIG_HOME="+u.dir, "DEBUGINFOD_URLS=", "TERM=dumb"), strings.NewReader(script)
	out, err := cmd.CombinedOutput()
	if err != nil {
		u.T.Fatalf("dlv: %v\n%s", err, out)
	}
	return string(out)
}

var (
	delveBinary, _ = exec.LookPath("dlv")
	addresses      = regexp.MustCompile(`0x[0-9a-f]+`)
)

func needDelve(t *testing.T) {
	if delveBinary == "" {
		t.Skip("this needs dlv on the PATH")
	}
}

func TestDelvesTerminalDebugsAcrossServices(t *testing.T) {
	needDelve(t)
	s := startShop(t)
	address := "127.0.0.1:" + s.listenAs("dlv", "--group", "pricing")
	prices := make(chan string, 1)
	go func() {
		s.awaitBreakpoints(2)
		prices <- s.order(5)() + " " + s.order(6)()
	}()
	out := s.runDelve(`stack
break nosuch.go:1
trace main.price
break `+quoteLocation+` if quantity == 6
continue
args
locals
stack
frame 3
print o
frame 0
print squares[998:]
vars ^main\.role$
goroutines -with userloc main.main
goroutine 1 stack
set cents = 50
next
print cents
stepout
cond 2 nosuch
toggle 2
breakpoints
regs
exit
`, "connect", address)
	inOrder(t, out, "the fleet is running", "no file nosuch.go", "Tracepoint 1 set", "Breakpoint 2 set", "[Breakpoint 2] main.quote()", "=>", "// QUOTE",
		"quantity = 6", "squares = []int len: 1000, cap: 1000", "cents = 42",
		"main.quote", "main.price", "called by checkout-1", "main.checkout", "Frame 3:", "=>", "// CALL", `Customer: "<img src=x>\x1b[31m"`, "Quantity: 6",
		"[996004,998001]", `main.role = "pricing"`, "Goroutine 1 - User:", "[1 goroutines]", "main.main", "(dlv) 51\n", "Values returned:", "51",
		"Command failed", "nosuch", "Breakpoint 2 (disabled)", "cond quantity == 6", "lull does not have Delve's method")
	equal(t, "the prices", <-prices, "36 51")
	s.awaitBreakpoints(0)
	equal(t, "the number of services after Delve's exit", len(s.status().Processes), 2)
}

func TestDelvePrintsTheSameValuesThroughLull(t *testing.T) {
	needDelve(t)
	d := startDepot(t, fleettest.Config{Hosts: 1})
	program := rig.Program("go", "e2e/frontend/testdata/kinds", "-gcflags=-N -l")
	rig.Must(d.fleet.Hosts[0].Launch("kinds", "kinds", program))
	rig.Until(t, "it joins", func() bool { return len(d.status().Processes) == 2 })
	script := "break main.look\ncontinue\nprint 1234567\n"
	for _, field := range strings.Fields(`Bool Int Byte Float Complex Level Text Long Binary Array Slice Empty NilSlice Many Map NilMap Struct Pointer NilPointer
		Ring Any NilAny Error Func NilFunc Deep Many[60:70] Long[64:] Map["a"] Int+1`) {
		script += "print k." + field + "\nwhatis k." + field + "\n"
	}
	script += "print k.Int>0\nprint nil\nprint 7654321\nexit\n"
	printed := func(args ...string) []string {
		_, out, _ := strings.Cut(d.runDelve(script, args...), "1234567")
		out, _, isWhole := strings.Cut(out, "7654321")
		equal(t, "whether the script ran to its end", isWhole, true)
		return strings.Split(addresses.ReplaceAllString(out, "ADDRESS"), "(dlv) ")
	}
	want, got := printed("exec", "--check-go-version=false", program), printed("connect", "127.0.0.1:"+d.listenAs("dlv", "--group", "kinds"))
	equal(t, "the number of answers", len(got), len(want))
	for i, command := range strings.Split(script, "\n")[2:][:len(want)] {
		if got[i] != want[i] {
			t.Errorf("%s gives\n%swhere Delve alone gives\n%s", command, got[i], want[i])
		}
	}
}

// An editor sets breakpoints by its own paths, halts to change them, and opens a value by its type and address.
func TestDelvesClientWorksAsInAnEditor(t *testing.T) {
	s := startShop(t)
	c := rpc2.NewClient("127.0.0.1:" + s.listenAs("dlv"))
	waiting := c.Continue()
	rig.Until(t, "the target runs", func() bool { return rig.Must(c.GetStateNonBlocking()).Running })
	halted := rig.Must(c.Halt())
	equal(t, "the goroutine at which continue ends", (<-waiting).SelectedGoroutine.ID, halted.SelectedGoroutine.ID)
	equal(t, "the fleet's state", s.status().State, api.Paused)
	inOrder(t, halted.SelectedGoroutine.UserCurrentLoc.Function.Name(), "main.")
	first, next, err := c.ListGoroutines(0, 1)
	rig.Check(t, err)
	equal(t, "the first page of goroutines", fmt.Sprint(len(first), first[0].ID, next), "1 1 1")
	equal(t, "whether the editor's file is listed", slices.Contains(rig.Must(c.ListSources("shop")), shopSource), true)

	set := rig.Must(c.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine, Variables: []string{"cents"}}))
	waiting = c.Continue()
	price := s.order(6)
	at := (<-waiting).CurrentThread
	equal(t, "the stop", fmt.Sprint(at.Breakpoint.ID, at.File, at.Line, at.BreakpointInfo.Variables[0].Value), fmt.Sprint(set.ID, shopSource, quoteLine, "42"))
	shallow := delve.LoadConfig{MaxStringLen: 64, MaxStructFields: -1}
	frames := rig.Must(c.Stacktrace(at.GoroutineID, 50, 0, 0, &shallow))
	caller := slices.IndexFunc(frames, func(f delve.Stackframe) bool { return f.Function.Name() == "main.checkout" })
	unread := frames[caller].Var("r").Children[0]
	equal(t, "whether the pointer was left unread", unread.OnlyAddr, true)
	opened := rig.Must(c.EvalVariable(delve.EvalScope{GoroutineID: -1, Frame: caller}, fmt.Sprintf("*(*%q)(%d)", unread.Type, unread.Addr), shallow))
	inOrder(t, opened.SinglelineString(), `net/http.Request {Method: "GET"`)

	rig.Check(t, c.Disconnect(false))
	equal(t, "the price after the editor vanished", price(), "43")
	s.awaitBreakpoints(0)
}

func TestDelvesClientReadsSnapshotsAndTraces(t *testing.T) {
	s := startShop(t)
	c := rpc2.NewClient("127.0.0.1:" + s.invite("sam", "snapshot").listenAs("dlv", "--group", "pricing"))
	set := rig.Must(c.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	for quantity := 1; quantity <= 2; quantity++ {
		waiting := c.Continue()
		rig.Until(t, "the breakpoint waits again", func() bool { return s.awaitsSnapshot() && s.onlyBreakpoint().Times == quantity })
		equal(t, "the price, which waits for nobody", s.order(quantity)(), fmt.Sprint(7*quantity+1))
		rig.Check(t, (<-waiting).Err)
		equal(t, "cents", rig.Must(c.EvalVariable(delve.EvalScope{GoroutineID: -1}, "cents", delve.LoadConfig{})).Value, fmt.Sprint(7*quantity))
	}
	equal(t, "the line after a private step", rig.Must(c.Next()).CurrentThread.Line, quoteLine+1)
	equal(t, "the fleet's state meanwhile", s.status().State, api.Running)

	set.Tracepoint, set.Variables = true, []string{"cents"}
	rig.Check(t, c.AmendBreakpoint(set))
	s.order(3)()
	equal(t, "what was traced", (<-c.Continue()).CurrentThread.BreakpointInfo.Variables[0].Value, "21")
}

func TestDelvesPortAdmitsOnlyItsOwnersClients(t *testing.T) {
	s := startShop(t)
	s.fails([]string{"dlv", "--listen", "0.0.0.0:0"}, "not on loopback")
	port := s.listenAs("dlv")
	const halt = `{"method": "RPCServer.Command", "params": [{"name": "halt"}], "id": 1}`
	conn := rig.Must(net.Dial("tcp", "127.0.0.1:"+port))
	defer conn.Close()
	rig.Must(io.WriteString(conn, "POST / HTTP/1.1\r\n\r\n"+halt)) // as a web page can send it
	rig.Until(t, "that is refused", func() bool { return strings.Contains(s.read("dlv.log"), "expected a request of Delve's API") })
	if os.Geteuid() == 0 {
		stranger := exec.CommandContext(t.Context(), "bash", "-c", `echo "$0" >/dev/tcp/127.0.0.1/`+port, halt)
		stranger.Dir, stranger.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		rig.Check(t, stranger.Run())
		rig.Until(t, "another user is refused", func() bool { return strings.Contains(s.read("dlv.log"), "another user's connection") })
	}
	equal(t, "whether the fleet was ever paused", strings.Contains(s.Do("audit"), "pause"), false)
}
