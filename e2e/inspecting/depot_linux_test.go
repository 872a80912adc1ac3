// Package inspecting tests breakpoints, conditions and variables through the command
// line, on real fleets.
package inspecting

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestMain(m *testing.M) { rig.Main(m) }

const (
	group     = "depot"
	folder    = "e2e/inspecting/testdata/depot"
	debugMain = "--debug-main"
)

func woven(flags ...string) string { return rig.Program(rig.Lull(), folder, flags...) }
func plain(flags ...string) string { return rig.Program("go", folder, flags...) }

// lineOf returns the line that ends with "// @name".
func lineOf(name string) int {
	source := strings.Split(string(rig.Must(os.ReadFile("testdata/depot/main.go"))), "\n")
	return 1 + slices.IndexFunc(source, func(line string) bool { return strings.HasSuffix(line, "// @"+name) })
}

func mark(name string) string { return fmt.Sprint("depot/main.go:", lineOf(name)) }

// depots is a fleet of two hosts.
type depots struct {
	rig.Fleet
	rig.User
	t        testing.TB
	members  []*member
	launched *atomic.Int64
}

type member struct {
	*fleettest.Process
	name, address string
}

// start runs one member of each program, on alternate hosts.
func start(t testing.TB, programs ...string) *depots {
	t.Helper()
	fleet := rig.Start(t, fleettest.Config{Hosts: 2})
	d := &depots{Fleet: fleet, User: fleet.Admin, t: t, launched: new(atomic.Int64)}
	for _, program := range programs {
		d.members = append(d.members, d.launch(program))
	}
	rig.Until(t, "the members are listed", func() bool { return len(rig.Ask[api.Status](d.User, "status").Processes) == len(programs) })
	return d
}

// eachBuild runs a test against two members, optimised and then not.
func eachBuild(t *testing.T, test func(*testing.T, *depots)) {
	t.Parallel()
	for name, flags := range map[string][]string{"optimised": nil, "unoptimised": {debugMain}} {
		t.Run(name, func(t *testing.T) { test(t, start(t, woven(flags...), woven(flags...))) })
	}
}

func (d *depots) launch(program string) *member {
	d.t.Helper()
	n := d.launched.Add(1)
	m := &member{name: fmt.Sprint(group, "-", n)}
	file := filepath.Join(d.Dir, m.name+".address")
	m.Process = rig.Must(d.Hosts[(n+1)%2].Launch(group, m.name, program, file))
	rig.Until(d.t, m.name+" listens", func() bool {
		address, _ := os.ReadFile(file)
		m.address = string(address)
		return m.address != ""
	})
	return m
}

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

// get returns the reply to a request, or its error.
func (m *member) get(route string, n int) string {
	reply, err := client.Get(fmt.Sprintf("http://%s/%s?%d", m.address, route, n))
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return strings.TrimSpace(string(body))
}

func (m *member) send(route string, n int) <-chan string {
	reply := make(chan string, 1)
	go func() { reply <- m.get(route, n) }()
	return reply
}

func (d *depots) arm(location string, flags ...string) api.Breakpoint {
	d.t.Helper()
	return rig.Ask[api.Breakpoint](d.User, "break", append([]string{group, location}, flags...)...)
}

func (d *depots) hits() []api.Hit { return rig.Ask[api.HitList](d.User, "hits").Hits }

func (d *depots) frames() []api.Frame { return rig.Ask[api.Stack](d.User, "stack", "--locals").Frames }

// eachStop calls f at every stop, and continues, until a request is answered.
func (d *depots) eachStop(reply <-chan string, f func(*api.Hit)) (answer string) {
	d.t.Helper()
	rig.Until(d.t, "the request is answered", func() bool {
		for state := rig.Ask[api.Status](d.User, "status").FleetState; state.Hit != nil; state = rig.Ask[api.FleetState](d.User, "continue") {
			f(state.Hit)
		}
		select {
		case answer = <-reply:
			return true
		default:
			return false
		}
	})
	return answer
}

// valuesAtStops returns an expression's value at each stop of a request.
func (d *depots) valuesAtStops(reply <-chan string, expr string) string {
	d.t.Helper()
	var values []string
	d.eachStop(reply, func(*api.Hit) { values = append(values, d.Print(expr)) })
	return strings.Join(values, " ")
}

func local(frame api.Frame, name string) string {
	if i := slices.IndexFunc(frame.Locals, func(v api.Variable) bool { return v.Name == name }); i >= 0 {
		return frame.Locals[i].Value
	}
	return "(not listed)"
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
