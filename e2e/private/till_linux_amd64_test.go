package private

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
)

func TestMain(m *testing.M) { rig.Main(m) }

// at returns the location of the till's line that has a mark.
func at(mark string) string {
	for _, file := range []string{"main.go", "tries.go", "known.go", "calls.go"} {
		if before, _, found := strings.Cut(string(rig.Must(os.ReadFile("testdata/till/"+file))), "// at "+mark+"\n"); found {
			return fmt.Sprint(file, ":", 1+strings.Count(before, "\n"))
		}
	}
	panic("no line has the mark " + mark)
}

func locationOf(hit api.Hit) string { return fmt.Sprint(path.Base(hit.File), ":", hit.Line) }

// A till is a fleet of that program, and a user who may take snapshots and no more.
type till struct {
	rig.User
	fleet rig.Fleet
}

func startTill(t testing.TB, flags ...string) till {
	program := rig.Program(rig.Lull(), "e2e/private/testdata/till", flags...)
	f := till{fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	f.User = f.fleet.Invite("ann", api.RoleSnapshot)
	for _, role := range []string{"back", "middle", "front"} {
		rig.Must(f.fleet.Hosts[0].Launch(role, role, program, f.fleet.Dir, role))
		rig.Until(t, role+" listens", func() bool { return f.file(role) != "" })
	}
	f.get("front", "/buy") // which opens the connections
	return f
}

func (f till) file(name string) string {
	text, _ := os.ReadFile(filepath.Join(f.fleet.Dir, name))
	return string(text)
}

func (f till) get(role, target string) string {
	response, err := http.Get("http://" + f.file(role) + target)
	rig.Check(f.T, err)
	defer response.Body.Close()
	return string(rig.Must(io.ReadAll(response.Body)))
}

// snapshot takes one of a request, which it sends to a service. It returns the hit's id, and the real answer.
func (f till) snapshot(group, mark, role, target string) (id, answer string) {
	f.T.Helper()
	hit := takeSnapshot(f.T, f.API(), group, at(mark), func() { answer = f.get(role, target) })
	return hit.ID, answer
}

// takeSnapshot sends a request until it has a whole snapshot, in which no goroutine of a caller was on a core.
// The copy of such a goroutine cannot run, as the manual says.
func takeSnapshot(t testing.TB, c *rpc.Client, group, location string, send func()) api.Hit {
	for range 20 {
		set := rig.Must(api.Break.Call(t.Context(), c, api.BreakpointSpec{Group: group, Location: location, Snapshot: true}))
		send()
		hit := awaitHit(t, c, set.ID)
		if !hit.Kept || hit.LetGo {
			t.Logf("the snapshot was not whole: %s", hit.Note)
			_, _ = api.Clear.Call(t.Context(), c, api.ClearRequest{ID: set.ID}) // it may have cleared itself
			continue
		}
		stacks := rig.Must(api.GetGoroutines.Call(t.Context(), c, api.GoroutinesRequest{Hit: hit.ID, Group: api.AnyGroup})).Stacks
		if !slices.ContainsFunc(stacks, func(s api.GoroutineStack) bool {
			return (s.State == "running" || s.State == "syscall") && slices.ContainsFunc(s.Members, func(m api.GoroutineIDs) bool { return m.Process != hit.Process })
		}) {
			return hit
		}
		t.Log("a caller was busy")
	}
	t.Fatal("no snapshot was whole and quiet")
	return api.Hit{}
}

// awaitHit returns a breakpoint's first, once it is known whether that has a snapshot.
func awaitHit(t testing.TB, c *rpc.Client, breakpoint int) (first api.Hit) {
	rig.Until(t, "the hit is listed", func() bool {
		if hits := rig.Must(api.GetHits.Call(t.Context(), c, api.HitsRequest{Breakpoint: breakpoint})).Hits; len(hits) > 0 {
			first = hits[0]
		}
		return first.Kept || first.ID != "" && !first.Storing && first.Note != ""
	})
	return first
}

// step runs a command from a hit.
func (f till) step(from, command string, args ...string) api.CopyStep {
	f.T.Helper()
	return rig.Ask[api.CopyStep](f.User, command, append(args, "--hit", from)...)
}

// expect takes a step that must end at a mark with a basis.
func (f till) expect(from, mark string, basis api.Basis, command string, args ...string) api.CopyStep {
	f.T.Helper()
	step := f.step(from, command, args...)
	if hit := step.Hit; locationOf(hit) != at(mark) || hit.Basis != basis || (hit.Edge != "") != (basis == api.Predicted) {
		f.T.Fatalf("%s %v ends at %s, %s (%s); want %s, %s", command, args, locationOf(hit), hit.Basis, hit.Edge, at(mark), basis)
	}
	return step
}

// shows checks an expression's value and its basis.
func (f till) shows(hit, expr, value string, basis api.Basis, args ...string) {
	f.T.Helper()
	if v := rig.Ask[api.Variable](f.User, "print", append(args, expr, "--hit", hit)...); v.Value != value || v.Basis != basis {
		f.T.Errorf("%s is %s, %s; want %s, %s", expr, v.Value, v.Basis, value, basis)
	}
}

// toEnd takes the same step until the request has ended, and returns the groups that it passed and all of its output.
func (f till) toEnd(from, command string) (last api.Hit, groups []string, output string) {
	f.T.Helper()
	for last.ID = from; !strings.Contains(last.Note, "no more of the program's own code"); {
		step := f.step(last.ID, command)
		if step.Hit.Group != last.Group {
			groups = append(groups, step.Hit.Group)
		}
		for _, out := range step.Output {
			output += fmt.Sprintf("%s %s: %s\n", out.Process, out.Kind, out.Text)
		}
		last = step.Hit
	}
	return last, groups, output
}

func has(t testing.TB, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q is not in:\n%s", part, text)
		}
	}
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

// eachBuild runs a test on a fleet of the optimised program, and on one of the unoptimised.
func eachBuild(t *testing.T, test func(till)) {
	for name, flags := range map[string][]string{"optimised": nil, "debug-main": {"--debug-main", "-buildmode=pie"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(startTill(t, flags...))
		})
	}
}
