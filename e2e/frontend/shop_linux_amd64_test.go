package frontend

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

const shopFolder = "e2e/frontend/testdata/shop"

var (
	shopSource          = rig.Must(filepath.Abs("testdata/shop/shop.go"))
	quoteLine, callLine = lineOf("// QUOTE"), lineOf("// CALL")
	quoteLocation       = fmt.Sprintf("shop.go:%d", quoteLine)
)

func TestMain(m *testing.M) { rig.Main(m) }

func lineOf(mark string) int {
	before, _, _ := strings.Cut(string(rig.Must(os.ReadFile(shopSource))), mark)
	return 1 + strings.Count(before, "\n")
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s is %v, want %v", what, got, want)
	}
}

// inOrder checks that text has all the parts, one after another.
func inOrder(t testing.TB, text string, parts ...string) {
	t.Helper()
	rest := text
	for _, part := range parts {
		var found bool
		if _, rest, found = strings.Cut(rest, part); !found {
			t.Fatalf("no %q in its place in:\n%s", part, text)
		}
	}
}

// A user runs lull in one home.
type user struct {
	rig.User
	dir string
}

func newUser(t testing.TB) user {
	dir := rig.Dir(t)
	return user{rig.User{Client: fleettest.Client{Binary: rig.Lull(), Home: filepath.Join(dir, "home")}, T: t}, dir}
}

func (u user) command(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), 3*rig.Patience)
	u.T.Cleanup(cancel)
	return u.Command(ctx, args...)
}

// try runs a command with some input, and returns its exit code and output.
func (u user) try(stdin string, args ...string) (code int, stdout, stderr string) {
	u.T.Helper()
	var out, errs strings.Builder
	cmd := u.command(args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &out, &errs
	if err := cmd.Run(); cmd.ProcessState == nil {
		u.T.Fatal(err)
	}
	return cmd.ProcessState.ExitCode(), out.String(), errs.String()
}

// fails checks that a command fails with an error that has these parts, and prints nothing else.
func (u user) fails(args []string, parts ...string) {
	u.T.Helper()
	code, stdout, stderr := u.try("", args...)
	if code == 0 || stdout != "" {
		u.T.Fatalf("lull %.200s exited with %d and printed %q", strings.Join(args, " "), code, stdout)
	}
	inOrder(u.T, stderr, append([]string{"lull: "}, parts...)...)
}

func (u user) status() api.Status {
	u.T.Helper()
	return rig.Ask[api.Status](u.User, "status")
}

func (u user) write(name, text string) string {
	path := filepath.Join(u.dir, name)
	rig.Check(u.T, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// read returns a file in the user's folder, or nothing if it is missing.
func (u user) read(name string) string {
	data, _ := os.ReadFile(filepath.Join(u.dir, name))
	return string(data)
}

// background starts a command whose output goes to a file of that name.
func (u user) background(logName string, args ...string) *fleettest.Process {
	process := rig.Must(fleettest.Background(u.command(args...), filepath.Join(u.dir, logName)))
	u.T.Cleanup(func() {
		fleettest.Stop(process)
		if u.T.Failed() {
			u.T.Logf("%s:\n%s", logName, u.read(logName))
		}
	})
	return process
}

// up starts a fleet, and returns once it answers.
func (u user) up(fleetFile string, flags ...string) *fleettest.Process {
	u.T.Helper()
	process := u.background("up.log", append([]string{"up", u.write("fleet.yaml", fleetFile), "--listen", "127.0.0.1:0"}, flags...)...)
	rig.Until(u.T, "the fleet answers", func() bool { _, err := u.Status(u.T.Context()); return err == nil })
	return process
}

// A shop is a running fleet of checkout and pricing, on two hosts, and its
// administrator. No path in its build is one of this machine's.
type shop struct {
	user
}

func startShop(t *testing.T, flags ...string) shop {
	t.Parallel()
	u := newUser(t)
	u.up(fmt.Sprintf(`
services:
  - {group: checkout, command: [%[1]q, checkout, %[2]q], dir: %[3]q}
  - {group: pricing, command: [%[1]q, pricing, %[2]q], dir: %[3]q, host: h2}
`, rig.Program(rig.Lull(), shopFolder, "--debug-main", "-trimpath"), u.dir, filepath.Dir(shopSource)), flags...)
	rig.Until(t, "the services listen", func() bool { return u.read("checkout.address") != "" && u.read("pricing.address") != "" })
	return shop{u}
}

// order sends a request. The function that it returns waits for the price, which is 7 × quantity + 1.
func (s shop) order(quantity int) func() string { return s.orderBy(http.DefaultTransport, quantity) }

func (s shop) orderBy(transport http.RoundTripper, quantity int) func() string {
	answer := make(chan string, 1)
	go func() {
		response, err := (&http.Client{Transport: transport, Timeout: 2 * rig.Patience}).Get(fmt.Sprintf("http://%s/?quantity=%d", s.read("checkout.address"), quantity))
		if err != nil {
			answer <- err.Error()
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // a short body fails the caller's comparison
		answer <- string(body)
	}()
	return func() string { return <-answer }
}

// invite returns another user of the fleet, logged in.
func (s shop) invite(name, role string) user {
	other := newUser(s.T)
	other.Do("login", strings.TrimSpace(s.Do("invite", "--user", name, "--role", role)))
	return other
}

// awaitMembers waits until the coordinator has heard of both services, which may be after they listen.
func (s shop) awaitMembers() {
	s.T.Helper()
	rig.Until(s.T, "both services are listed", func() bool { return len(s.status().Processes) == 2 })
}

// awaitBreakpoints waits until the fleet has so many breakpoints, all of them armed in every member.
func (s shop) awaitBreakpoints(n int) {
	s.T.Helper()
	rig.Until(s.T, fmt.Sprintf("there are %d breakpoints", n), func() bool {
		list := rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints
		return len(list) == n && !slices.ContainsFunc(list, func(b api.Breakpoint) bool { return b.Armed == 0 || len(b.Unarmed) > 0 })
	})
}
