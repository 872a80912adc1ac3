//go:build linux

// Package stepping tests next, step and stepout on real fleets.
package stepping

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
)

func TestMain(m *testing.M) { rig.Main(m) }

// A debugger steps through the API, and ends the test on an error.
type debugger struct {
	rig.User
	fleet  rig.Fleet
	client *rpc.Client
}

func debug(fleet rig.Fleet) debugger { return debugger{fleet.Admin, fleet, fleet.Admin.API()} }

func (d debugger) try(kind api.StepKind) (api.FleetState, error) {
	return api.Step.Call(d.T.Context(), d.client, api.StepRequest{Kind: kind})
}

func (d debugger) step(kind api.StepKind) *api.Hit {
	d.T.Helper()
	state, err := d.try(kind)
	if err != nil || state.State != api.Paused || state.Hit == nil {
		d.T.Fatalf("%s gave %+v, %v", kind, state, err)
	}
	return state.Hit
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
	program, fleet := rig.Program(rig.Lull(), folder, flags...), rig.Start(t, fleettest.Config{Hosts: 2})
	w := walk{debugger: debug(fleet), dir: fleet.Dir, file: filepath.Base(folder) + "/main.go", lines: map[string]int{}}
	for i, role := range roles {
		rig.Must(fleet.Hosts[min(i, 1)].Launch(role, fmt.Sprint(role, i), program, w.dir, role))
	}
	rig.Must(fleet.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == len(roles) }))
	for i, line := range strings.Split(string(rig.Must(os.ReadFile(filepath.Join("../..", folder, "main.go")))), "\n") {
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
	rig.Until(t, "all members listen", func() bool { return len(rig.Must(filepath.Glob(filepath.Join(w.dir, "*@*")))) == len(roles) })
	return w
}

// in returns the walk for a subtest.
func (w walk) in(t testing.TB) walk {
	w.T = t
	return w
}

// get sends a request to front in the background, and delivers the answer.
func (w walk) get(path string, id int, header ...string) <-chan string {
	_, address, _ := strings.Cut(rig.Must(filepath.Glob(filepath.Join(w.dir, "front@*")))[0], "@")
	request := rig.Must(http.NewRequestWithContext(w.T.Context(), http.MethodGet, fmt.Sprint("http://", address, path, "id=", id), nil))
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
			for id := 1000 + first; w.T.Context().Err() == nil; id += 4 {
				<-w.get(path, id)
			}
		})
	}
	w.T.Cleanup(clients.Wait)
}

func (w walk) breakAt(group, name string, flags ...string) {
	w.T.Helper()
	rig.Ask[api.Breakpoint](w.User, "break", append([]string{group, w.file + ":" + strconv.Itoa(w.lines[name])}, flags...)...)
}

// expect takes a step, which must end on one of the named lines.
func (w walk) expect(kind api.StepKind, group string, names ...string) *api.Hit {
	w.T.Helper()
	hit := w.step(kind)
	for _, name := range names {
		if hit.Group == group && hit.Line == w.lines[name] && strings.HasSuffix(hit.File, w.file) {
			return hit
		}
	}
	w.T.Fatalf("%s ended in %s at %s:%d, not in %s at %v", kind, hit.Process, hit.File, hit.Line, group, names)
	return nil
}

func (w walk) expectValue(expr, want string) {
	w.T.Helper()
	if got := w.Print(expr); got != want {
		w.T.Fatalf("%s is %s, want %s", expr, got, want)
	}
}

func (w walk) finish(answer <-chan string, want string) {
	w.T.Helper()
	w.Finish()
	if got := <-answer; got != want {
		w.T.Errorf("the request was answered with %q, want %q", got, want)
	}
}
