package sharing

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// longProgram builds one that has a function on each line from the second, and calls them all. With an argument it then stays.
func longProgram(t testing.TB, functions, release int) string {
	var source, calls strings.Builder
	source.WriteString(`package main; import ("fmt"; "net/http"; "os"; "time")` + "\n")
	for n := range functions {
		fmt.Fprintf(&source, "func f%d(n int) string { return fmt.Sprint(n, %[1]d) }\n", n)
		fmt.Fprintf(&calls, "\t_ = f%d(len(os.Args))\n", n)
	}
	fmt.Fprintf(&source, "func main() {\n%s\tif len(os.Args) > 1 { time.Sleep(time.Hour); http.ListenAndServe(\"127.0.0.1:0\", nil) }\n\tprintln(%d)\n}\n", &calls, release)
	dir := t.TempDir()
	rig.Check(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(source.String()), 0o600))
	rig.Check(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module long\n\ngo 1.25\n"), 0o600))
	build := exec.Command(rig.Lull(), "build", "-buildvcs=false", "-gcflags=-l", "-o", "long", ".")
	build.Dir, build.Stderr = dir, os.Stderr
	rig.Check(t, build.Run())
	return filepath.Join(dir, "long")
}

// withBreakpoints returns a fleet with one on each function of a longProgram.
func withBreakpoints(t testing.TB, count int, running bool, condition string) rig.Fleet {
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	if running {
		rig.Must(f.Hosts[0].Launch("long", "first", longProgram(t, count, 0), "stay"))
		rig.Must(f.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 1 }))
	}
	var users errgroup.Group
	for first := 0; first < count; first += 250 {
		client := f.Invite(fmt.Sprint("user", first), api.RoleDebug).API()
		users.Go(func() (err error) {
			for n := first; n < min(count, first+250) && err == nil; n++ {
				_, err = api.Break.Call(t.Context(), client, api.BreakpointSpec{Group: "long", Location: fmt.Sprint("main.go:", 2+n), Condition: condition, Capture: true})
			}
			return err
		})
	}
	rig.Check(t, users.Wait())
	return f
}

// They take several batches of plans, and are pinned while the member waits.
func TestANewBuildStartsWithEveryBreakpoint(t *testing.T) {
	t.Parallel()
	const count = 150
	f := withBreakpoints(t, count, false, "n == 1")
	rig.Must(f.Hosts[0].Run(t.Context(), "run", "--group", "long", "--", longProgram(t, count, 1)))
	lines := map[int]bool{}
	for _, hit := range awaitHits(f.Admin, count) {
		lines[hit.Line] = true
	}
	if len(lines) != count {
		t.Errorf("%d lines were hit", len(lines))
	}
}

// BenchmarkStart times a member from `lull run` to its end, with 1,000 breakpoints on its group.
func BenchmarkStart(b *testing.B) {
	const count = 1000
	for _, running := range []bool{true, false} {
		b.Run(map[bool]string{true: "armed elsewhere", false: "pending"}[running], func(b *testing.B) {
			var newBuild, knownBuild time.Duration
			for range b.N {
				f, program := withBreakpoints(b, count, running, "n < 0"), longProgram(b, count, 1)
				for _, total := range []*time.Duration{&newBuild, &knownBuild} {
					began := time.Now()
					rig.Must(f.Hosts[0].Run(b.Context(), "run", "--group", "long", "--", program))
					*total += time.Since(began)
				}
				f.Close()
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(newBuild.Seconds()/float64(b.N), "s/new-build")
			b.ReportMetric(knownBuild.Seconds()/float64(b.N), "s/known-build")
		})
	}
}
