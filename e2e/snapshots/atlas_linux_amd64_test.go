package snapshots

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/segment"
)

func TestMain(m *testing.M) { rig.Main(m) }

func lineOf(mark string) int {
	before, _, _ := strings.Cut(string(rig.Must(os.ReadFile("testdata/atlas/main.go"))), mark)
	return 1 + strings.Count(before, "\n")
}

var route = fmt.Sprint("main.go:", lineOf("// ROUTE"))

// An atlas is a fleet of that program on two hosts. Only its processes lead to its source.
type atlas struct {
	rig.Fleet
	processes []*fleettest.Process
}

func startAtlas(t testing.TB, config fleettest.Config, routerMegabytes int) atlas {
	return startCrowdedAtlas(t, config, routerMegabytes, 0)
}

func startCrowdedAtlas(t testing.TB, config fleettest.Config, routerMegabytes, idleGoroutines int) atlas {
	config.Hosts = max(config.Hosts, 2)
	a := atlas{Fleet: rig.Start(t, config)}
	for i, role := range []string{"front", "router", "ledger"} {
		a.processes = append(a.processes, a.launch(i%2, role, map[string]int{"router": routerMegabytes}[role], idleGoroutines))
	}
	return a
}

func (a atlas) launch(host int, role string, megabytes, idleGoroutines int) *fleettest.Process {
	program := rig.Program(rig.Lull(), "e2e/snapshots/testdata/atlas", "--debug-main", "-trimpath")
	rig.Check(a.T, os.RemoveAll(filepath.Join(a.Dir, role)))
	process := rig.Must(a.Hosts[host].Launch(role, role, program, role, a.Dir, fmt.Sprint(megabytes), fmt.Sprint(idleGoroutines)))
	rig.Until(a.T, role+" listens", func() bool { return a.address(role) != "" })
	return process
}

// replaceUnforkable puts a process that cannot be forked in the place of one of the first three.
func (a atlas) replaceUnforkable(index int, role string, megabytes int) {
	fleettest.Stop(a.processes[index])
	rig.Check(a.T, os.WriteFile(filepath.Join(a.Dir, role+".unforkable"), nil, 0o600))
	a.processes[index] = a.launch(index%2, role, megabytes, 0)
}

func (a atlas) address(role string) string {
	address, _ := os.ReadFile(filepath.Join(a.Dir, role))
	return string(address)
}

// ask sends a request. The function that it returns waits for the answer.
func (a atlas) ask(city int) func() string {
	answer := make(chan string, 1)
	go func() {
		response, err := (&http.Client{Timeout: 2 * rig.Patience}).Get(fmt.Sprintf("http://%s/?from=c%d", a.address("front"), city))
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

// take sets a breakpoint, sends a request, and returns its hit.
func (a atlas) take(u rig.User, city int, args ...string) api.Hit {
	a.T.Helper()
	b := rig.Ask[api.Breakpoint](u, "break", args...)
	if answer, want := a.ask(city)(), fmt.Sprint(3*city+3, "c", city); !strings.HasPrefix(answer, want) {
		a.T.Fatalf("the answer is %q, want %q", answer, want)
	}
	return awaitHits(u, b.ID)[0]
}

func awaitHits(u rig.User, breakpoint int) (hits []api.Hit) {
	u.T.Helper()
	rig.Until(u.T, "a hit is listed", func() bool {
		hits = rig.Ask[api.HitList](u, "hits", "--breakpoint", fmt.Sprint(breakpoint)).Hits
		return len(hits) > 0
	})
	return hits
}

func awaitHit(u rig.User, breakpoint, index int) api.Hit {
	u.T.Helper()
	rig.Until(u.T, "the hit is listed", func() bool { return len(awaitHits(u, breakpoint)) > index })
	return awaitHits(u, breakpoint)[index]
}

// awaitStored returns a hit once its snapshot is safe or has failed.
func awaitStored(u rig.User, hit api.Hit) api.Hit {
	u.T.Helper()
	rig.Until(u.T, "its storing has ended", func() bool {
		hits := awaitHits(u, hit.Breakpoint)
		hit = hits[slices.IndexFunc(hits, func(h api.Hit) bool { return h.ID == hit.ID })]
		return !hit.Storing
	})
	return hit
}

// killAll ends the services, and restarts the coordinator.
func (a atlas) killAll() {
	fleettest.Stop(a.processes...)
	a.Coordinator.Crash()
	rig.Check(a.T, a.Coordinator.Restart())
	rig.Must(a.Until(a.T.Context(), func(s api.Status) bool { return len(s.Processes) == 0 && len(s.Readers) > 0 }))
}

// openIn returns a process's descriptors of files in a folder, with names or not.
func openIn(pid int, folder string) []string {
	return slices.DeleteFunc(rig.Must(filepath.Glob(proc.Path(pid, "fd/*"))), func(fd string) bool {
		file, _ := os.Readlink(fd)
		return filepath.Dir(file) != folder
	})
}

// drafts returns the heaps that some host is still writing.
func (a atlas) drafts() (open []string) {
	for _, host := range a.Hosts {
		if pid, err := host.AgentPID(a.T.Context()); err == nil {
			open = append(open, slices.DeleteFunc(openIn(pid, home.Home(host.Home).AgentSegments()), func(fd string) bool {
				file, _ := os.Readlink(fd)
				return !slices.Contains(host.Segments(segment.Heaps), file)
			})...)
		}
	}
	return open
}

func has(t testing.TB, text string, parts ...string) {
	t.Helper()
	rest := text
	for _, part := range parts {
		var found bool
		if _, rest, found = strings.Cut(rest, part); !found {
			t.Fatalf("no %q in its place in:\n%s", part, text)
		}
	}
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s is %v, want %v", what, got, want)
	}
}
