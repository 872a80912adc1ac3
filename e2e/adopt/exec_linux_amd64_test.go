package adopt

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

func TestTimerfdsOfALullBuildOutliveItsExec(t *testing.T) {
	r := newSite(t)
	out, err := r.host.Command(t.Context(), "run", "--group", "api", "--", rig.Program(rig.Lull(), "e2e/adopt/testdata/heir")).CombinedOutput()
	if err != nil || string(out) != "1\n1\n" {
		t.Errorf("%v; they expired %q times", err, out)
	}
}

// BenchmarkExec reports what a whole agent adds to each program that a member runs, with nothing armed.
func BenchmarkExec(b *testing.B) {
	host := rig.Start(b, fleettest.Config{Hosts: 1}).Hosts[0]
	spawner := rig.Program("go", "e2e/adopt/testdata/spawner")
	for name, program := range map[string][]string{"c": {"/bin/true"}, "go": {spawner, "0"}} {
		b.Run(name, func(b *testing.B) {
			argv := slices.Concat([]string{spawner, fmt.Sprint(b.N)}, program)
			median := func(cmd *exec.Cmd) float64 {
				return rig.Must(strconv.ParseFloat(strings.TrimSpace(string(rig.Must(cmd.Output()))), 64))
			}
			alone := median(exec.Command(argv[0], argv[1:]...))
			followed := median(host.Command(b.Context(), append([]string{"run", "--group", "api", "--"}, argv...)...))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(alone, "ms-alone")
			b.ReportMetric(followed-alone, "ms-added")
		})
	}
}
