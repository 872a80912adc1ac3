package frontend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// patience bounds each wait, so that a failure is not a hang.
const patience = 45 * time.Second

// Set once by TestMain.
var (
	lullBinary, shopBinary, strippedBinary string
	shopSource                             string
	quoteLine, callLine                    int
	quoteLocation                          string
)

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "lull-frontend")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	if err := build(context.Background(), dir); err != nil {
		log.Panic(err)
	}
	m.Run()
}

func build(ctx context.Context, dir string) (err error) {
	if lullBinary, err = fleettest.BuildLull(ctx, dir); err != nil {
		return err
	}
	shopBinary, strippedBinary = filepath.Join(dir, "shop"), filepath.Join(dir, "stripped")
	if shopSource, err = filepath.Abs("testdata/shop/shop.go"); err != nil {
		return err
	}
	source, err := os.ReadFile(shopSource)
	lineOf := func(mark string) int {
		return 1 + slices.IndexFunc(strings.Split(string(source), "\n"), func(line string) bool { return strings.HasSuffix(line, mark) })
	}
	quoteLine, callLine = lineOf("// QUOTE"), lineOf("// CALL")
	quoteLocation = fmt.Sprintf("shop.go:%d", quoteLine)
	const shop = "e2e/frontend/testdata/shop"
	return errors.Join(err,
		// With -trimpath, no path in the build is one of this machine's.
		fleettest.Build(ctx, lullBinary, shop, "--debug-main", "-trimpath", "-o", shopBinary, "."),
		fleettest.Build(ctx, "go", shop, "-ldflags=-s -w", "-o", strippedBinary, "."))
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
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

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A user runs lull in one home.
type user struct {
	fleettest.Client
	t   *testing.T
	dir string
}

func newUser(t *testing.T) user {
	dir := must(fleettest.TempDir())(t)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return user{fleettest.Client{Binary: lullBinary, Home: filepath.Join(dir, "home")}, t, dir}
}

func (u user) command(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), 3*patience)
	u.t.Cleanup(cancel)
	return u.Command(ctx, args...)
}

// try runs a command with some input, and returns its exit code and output.
func (u user) try(stdin string, args ...string) (code int, stdout, stderr string) {
	u.t.Helper()
	var out, errs strings.Builder
	cmd := u.command(args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &out, &errs
	if err := cmd.Run(); cmd.ProcessState == nil {
		u.t.Fatal(err)
	}
	return cmd.ProcessState.ExitCode(), out.String(), errs.String()
}

func (u user) run(args ...string) string {
	u.t.Helper()
	code, stdout, stderr := u.try("", args...)
	if code != 0 {
		u.t.Fatalf("lull %s exited with %d: %s", strings.Join(args, " "), code, stderr)
	}
	return stdout
}

// fails checks that a command fails with an error that has these parts, and prints nothing else.
func (u user) fails(args []string, parts ...string) {
	u.t.Helper()
	code, stdout, stderr := u.try("", args...)
	if code == 0 || stdout != "" {
		u.t.Fatalf("lull %.200s exited with %d and printed %q", strings.Join(args, " "), code, stdout)
	}
	inOrder(u.t, stderr, append([]string{"lull: "}, parts...)...)
}

func (u user) status() api.Status {
	u.t.Helper()
	return must(u.Status(u.t.Context()))(u.t)
}

func (u user) write(name, text string) string {
	path := filepath.Join(u.dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		u.t.Fatal(err)
	}
	return path
}

// read returns a file in the user's folder, or nothing if it is missing.
func (u user) read(name string) string {
	data, _ := os.ReadFile(filepath.Join(u.dir, name))
	return string(data)
}

// background starts a command whose output goes to a file of that name.
func (u user) background(logName string, args ...string) *fleettest.Process {
	process := must(fleettest.Background(u.command(args...), filepath.Join(u.dir, logName)))(u.t)
	u.t.Cleanup(func() {
		fleettest.Stop(process)
		if u.t.Failed() {
			u.t.Logf("%s:\n%s", logName, u.read(logName))
		}
	})
	return process
}

// up starts a fleet, and returns once it answers.
func (u user) up(fleetFile string, flags ...string) *fleettest.Process {
	u.t.Helper()
	process := u.background("up.log", append([]string{"up", u.write("fleet.yaml", fleetFile), "--listen", "127.0.0.1:0"}, flags...)...)
	eventually(u.t, "the fleet answers", func() bool { _, err := u.Status(u.t.Context()); return err == nil })
	return process
}

// A shop is a running fleet of checkout and pricing, on two hosts, and its administrator.
type shop struct {
	user
	process *fleettest.Process // lull up
}

func startShop(t *testing.T) shop {
	t.Parallel()
	u := newUser(t)
	process := u.up(fmt.Sprintf(`
services:
  - {group: checkout, command: [%[1]q, checkout, %[2]q], dir: %[3]q}
  - {group: pricing, command: [%[1]q, pricing, %[2]q], dir: %[3]q, host: h2}
`, shopBinary, u.dir, filepath.Dir(shopSource)))
	eventually(t, "the services listen", func() bool { return u.read("checkout.address") != "" && u.read("pricing.address") != "" })
	return shop{u, process}
}

// order sends a request. The function that it returns waits for the price, which is 7 × quantity + 1.
func (s shop) order(quantity int) func() string {
	answer := make(chan string, 1)
	go func() {
		response, err := (&http.Client{Timeout: 2 * patience}).Get(fmt.Sprintf("http://%s/?quantity=%d", s.read("checkout.address"), quantity))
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
	other := newUser(s.t)
	other.run("login", strings.TrimSpace(s.run("invite", "--user", name, "--role", role)))
	return other
}

// awaitBreakpoints waits until the fleet has so many breakpoints, all of them armed.
func (s shop) awaitBreakpoints(n int) {
	s.t.Helper()
	eventually(s.t, fmt.Sprintf("there are %d breakpoints", n), func() bool {
		list := must(fleettest.Ask[api.BreakpointList](s.t.Context(), s.Client, "breakpoints"))(s.t).Breakpoints
		return len(list) == n && !slices.ContainsFunc(list, func(b api.Breakpoint) bool { return b.Armed == 0 })
	})
}
