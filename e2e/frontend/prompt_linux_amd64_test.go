package frontend

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/creack/pty"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestPromptReadsAPipe(t *testing.T) {
	s := startShop(t)
	script := fmt.Sprintf(`b pricing %s if quantity > 1
c
args
locals ^c
whatis squares
p squares --start 999
bt
up 2
p o.Quantity
frame 0 p cents
down 2
set squares[1] = 8
n
prnt cents
exit
p unreached
`, quoteLocation)
	price := make(chan string, 1)
	go func() {
		s.awaitBreakpoints(1)
		price <- s.order(6)()
	}()
	code, stdout, stderr := s.try(script, "debug")
	inOrder(t, stdout, "armed in 1 process", "=>", "// QUOTE", "quantity = 6\n", "cents = 42\n", "[]int\n", "[999] = 998001", "called by checkout-1",
		"main.checkout at", "// CALL", "\n6\n42\n", "Frame 0", "squares[1] = 8", "Stepped", "=>", "return cents")
	equal(t, "the error", stderr, "Error: there is no command \"prnt\"; did you mean \"print\"? (`help` lists them)\n")
	equal(t, "the exit code", code, 1)
	equal(t, "the price, once the prompt has let go", <-price, "50")
	s.awaitBreakpoints(0)
}

func TestPromptTakesDelvesOffsetsAndOptions(t *testing.T) {
	s := startShop(t)
	go func() {
		s.awaitBreakpoints(1)
		s.order(6)()
	}()
	code, stdout, stderr := s.try(fmt.Sprintf("b pricing %s\nc\nb +1\nargs -v\nlist +1\n", quoteLocation), "debug")
	equal(t, "the exit code and errors", fmt.Sprint(code, stderr), "0")
	inOrder(t, stdout, "// QUOTE", fmt.Sprintf("Breakpoint 2 on pricing at shop/shop.go:%d ", quoteLine+1), "quantity = 6\n", "// QUOTE")
}

func TestPromptShowsCodeBeforeAnyHit(t *testing.T) {
	s := startShop(t)
	s.awaitMembers()
	code, stdout, stderr := s.try(fmt.Sprintf(`sources pricing
funcs pricing
types checkout ord
list pricing main.quote
list
list checkout shop.go:%d
list checkout shop.go
goroutine pricing
status
`, callLine), "debug")
	equal(t, "the exit code and errors", fmt.Sprint(code, stderr), "0")
	inOrder(t, stdout, "shop/shop.go\nmain.", "main.quote\nmain.order\n", "func quote(", "// QUOTE", "// CALL", "1  // Shop is", "globals of pricing-1", "The fleet is running.")
	equal(t, "whether a line is marked as current", strings.Contains(stdout, "=>"), false)

	_, stdout, stderr = s.try("funcs main\nlist\nlist pricin main.quote\nlist pricing nosuch.go:1\nlist pricing errors.go:1\nbreak pricing\nuntil pricing quote if quantity > 1\n", "debug")
	equal(t, "the output of mistakes", strings.Contains(stdout, "shop.go"), false)
	inOrder(t, stderr, "`funcs GROUP [REGEXP]`", "`list GROUP main.main`", `did you mean "pricing"`, "has no file nosuch.go", "give more of the path",
		"put a location after the group pricing", "takes no condition")
}

// A screen is a prompt on a pseudo-terminal.
type screen struct {
	t        testing.TB
	cmd      *exec.Cmd
	terminal *os.File

	mu     sync.Mutex
	unread string
}

func (u user) openPrompt() *screen {
	s := &screen{t: u.T, cmd: u.command("debug")}
	s.cmd.Env = append(s.cmd.Env, "TERM=xterm", "NO_COLOR=1")
	s.terminal = rig.Must(pty.StartWithSize(s.cmd, &pty.Winsize{Rows: 50, Cols: 200}))
	go func() { _, _ = io.Copy(s, s.terminal) }() // until the prompt exits
	u.T.Cleanup(func() {
		_ = s.terminal.Close()
		_ = s.cmd.Wait()
		if u.T.Failed() {
			u.T.Logf("on the screen: %q", s.unread)
		}
	})
	s.shows("(lull) ")
	return s
}

func (s *screen) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unread += strings.ReplaceAll(string(p), "\r", "")
	return len(p), nil
}

// press types keys, and waits for what they should bring.
func (s *screen) press(keys string, parts ...string) {
	s.t.Helper()
	rig.Must(s.terminal.WriteString(keys))
	s.shows(parts...)
}

func (s *screen) shows(parts ...string) {
	s.t.Helper()
	for _, part := range parts {
		rig.Until(s.t, fmt.Sprintf("%q is shown", part), func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			_, rest, found := strings.Cut(s.unread, part)
			if found {
				s.unread = rest
			}
			return found
		})
	}
}

func TestPromptOnATerminal(t *testing.T) {
	const ctrlC, ctrlD, upArrow, ready = "\x03", "\x04", "\x1b[A", "(lull) "
	s := startShop(t)
	p := s.openPrompt()
	p.press("bre\t\t", "break  breakpoints")
	p.press(fmt.Sprintf(ctrlC+"break pri\tshop.g\t%d\r", quoteLine), "Breakpoint 1 on pricing at shop/"+quoteLocation, ready)

	price := s.order(6)
	p.shows("main.quote", "// QUOTE", ready) // with no command typed
	p.press("p quan\t\r", "\n6\n", ready)
	p.press("up 2\r", "// CALL", ready)
	p.press("p o.Q\t\r", "\n6\n", ready)
	p.press("continue\r", "The fleet is running.")
	equal(t, "the price", price(), "43")
	p.press(ctrlC, "The fleet is paused.", ready)
	p.press("resume\r", "The fleet is running.", ready)
	p.press(ctrlD)
	rig.Check(t, p.cmd.Wait())
	s.awaitBreakpoints(0)

	// The next prompt has the history, and its hold ends when it is killed.
	p = s.openPrompt()
	p.press(upArrow, "resume")
	p.press(ctrlC+"hold 5m lunch\r", "Held by admin", "lunch")
	rig.Check(t, p.cmd.Process.Kill())
	rig.Until(t, "the fleet runs", func() bool { return s.status().State == api.Running })
}
