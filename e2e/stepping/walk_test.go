//go:build linux

// Package stepping tests next, step and stepout on real fleets.
package stepping

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/rpc"
)

var (
	bin  string
	lull = sync.OnceValue(func() string { return must(fleettest.BuildLull(context.Background(), bin)) })
)

func TestMain(m *testing.M) {
	bin = must(os.MkdirTemp("", "stepping"))
	defer os.RemoveAll(bin)
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A debugger drives a fleet through the API, and ends the test on an error.
type debugger struct {
	t      testing.TB
	fleet  *fleettest.Fleet
	client *rpc.Client
}

func debug(t testing.TB, fleet *fleettest.Fleet, err error) debugger {
	t.Helper()
	check(t, err)
	t.Cleanup(func() {
		fleet.Close()
		if t.Failed() {
			t.Log(fleet.Logs())
		}
	})
	return debugger{t, fleet, must(home.Home(fleet.Home).Client())}
}

func tempDir(t testing.TB) string {
	dir := must(fleettest.TempDir())
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func cli[Result any](d debugger, command string, args ...string) Result {
	d.t.Helper()
	result, err := fleettest.Ask[Result](d.t.Context(), d.fleet.Client, command, args...)
	check(d.t, err)
	return result
}

func (d debugger) try(kind api.StepKind) (api.FleetState, error) {
	return api.Step.Call(d.t.Context(), d.client, api.StepRequest{Kind: kind})
}

func (d debugger) step(kind api.StepKind) *api.Hit {
	d.t.Helper()
	state, err := d.try(kind)
	if err != nil || state.State != api.Paused || state.Hit == nil {
		d.t.Fatalf("%s gave %+v, %v", kind, state, err)
	}
	return state.Hit
}

func (d debugger) wait() *api.Hit {
	d.t.Helper()
	return cli[api.FleetState](d, "wait", "--timeout", "1m").Hit
}

func (d debugger) print(expr string) string {
	d.t.Helper()
	return cli[api.Variable](d, "print", expr).Value
}

func (d debugger) resume() {
	d.t.Helper()
	cli[api.BreakpointList](d, "clear", "--all")
	for cli[api.FleetState](d, "continue").State == api.Paused {
	}
}

// A walk is a fleet of one program, whose lines have names.
type walk struct {
	debugger
	dir, file string
	lines     map[string]int
}

// startProgram builds the main package in a folder of the checkout, and starts it
// in each role: the first on one host, and the rest on another.
func startProgram(t testing.TB, folder string, roles []string, flags ...string) walk {
	t.Helper()
	program := filepath.Join(t.TempDir(), "program")
	check(t, fleettest.Build(t.Context(), lull(), folder, append(flags, "-o", program, ".")...))
	w := walk{dir: tempDir(t), file: filepath.Base(folder) + "/main.go", lines: map[string]int{}}
	fleet, err := fleettest.Start(t.Context(), fleettest.Config{Lull: lull(), Dir: w.dir, Hosts: 2})
	w.debugger = debug(t, fleet, err)
	for i, role := range roles {
		must(fleet.Hosts[min(i, 1)].Launch(role, fmt.Sprint(role, i), program, w.dir, role))
	}
	must(fleet.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == len(roles) }))
	for i, line := range strings.Split(string(must(os.ReadFile(filepath.Join("../..", folder, "main.go")))), "\n") {
		if _, name, ok := strings.Cut(line, "// at "); ok {
			w.lines[name] = i + 1
		}
	}
	return w
}

func startWalk(t testing.TB, flags ...string) walk {
	t.Helper()
	roles := []string{"front", "back", "back", "proxy"}
	w := startProgram(t, "e2e/stepping/testdata/walker", roles, flags...)
	for len(must(filepath.Glob(filepath.Join(w.dir, "*@*")))) < len(roles) {
		check(t, fleettest.Sleep(t.Context(), 10*time.Millisecond))
	}
	return w
}

// in returns the walk for a subtest.
func (w walk) in(t testing.TB) walk {
	w.t = t
	return w
}

// get sends a request to front in the background, and delivers the answer.
func (w walk) get(path string, id int, header ...string) <-chan string {
	_, address, _ := strings.Cut(must(filepath.Glob(filepath.Join(w.dir, "front@*")))[0], "@")
	request := must(http.NewRequestWithContext(w.t.Context(), http.MethodGet, fmt.Sprint("http://", address, path, "id=", id), nil))
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	answer := make(chan string, 1)
	go func() {
		resp, err := http.DefaultClient.Do(request)
		if err != nil {
			answer <- err.Error()
			return
		}
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body) // the test compares it
		answer <- string(body)
	}()
	return answer
}

// load keeps other requests going down a path until the test ends.
func (w walk) load(path string) {
	var clients sync.WaitGroup
	for first := range 4 {
		clients.Go(func() {
			for id := 1000 + first; w.t.Context().Err() == nil; id += 4 {
				<-w.get(path, id)
			}
		})
	}
	w.t.Cleanup(clients.Wait)
}

func (w walk) breakAt(group, name string, flags ...string) {
	w.t.Helper()
	cli[api.Breakpoint](w.debugger, "break", append([]string{group, w.file + ":" + strconv.Itoa(w.lines[name])}, flags...)...)
}

// expect takes a step, which must end on one of the named lines.
func (w walk) expect(kind api.StepKind, group string, names ...string) *api.Hit {
	w.t.Helper()
	hit := w.step(kind)
	for _, name := range names {
		if hit.Group == group && hit.Line == w.lines[name] && strings.HasSuffix(hit.File, w.file) {
			return hit
		}
	}
	w.t.Fatalf("%s ended in %s at %s:%d, not in %s at %v", kind, hit.Process, hit.File, hit.Line, group, names)
	return nil
}

func (w walk) expectValue(expr, want string) {
	w.t.Helper()
	if got := w.print(expr); got != want {
		w.t.Fatalf("%s is %s, want %s", expr, got, want)
	}
}

func (w walk) finish(answer <-chan string, want string) {
	w.t.Helper()
	w.resume()
	if got := <-answer; got != want {
		w.t.Errorf("the request was answered with %q, want %q", got, want)
	}
}
