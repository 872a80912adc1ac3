//go:build linux

package finding

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// Each logpoint is quiet by itself, and no goroutine waits for long. Together they would keep both threads waiting through 500 passes.
func TestQuietLogpointsShareOneBudgetInTheirProcess(t *testing.T) {
	t.Parallel()
	f := &fleet{Fleet: rig.Start(t, fleettest.Config{Hosts: 1, CoordinatorArgs: []string{"--snapshot-wait", "20ms"}}), t: t}
	file := filepath.Join(f.Dir, "address")
	rig.Must(f.Hosts[0].Launch(group, group, rig.Program("go", "e2e/finding/testdata/lines"), file))
	rig.Until(t, "it listens", func() bool {
		text, _ := os.ReadFile(file)
		f.address = string(text)
		return f.address != ""
	})
	for i := range 10 {
		set(f.Admin, fmt.Sprint("main.f", i), "--log", rig.SlowInt("id"))
	}
	passes := 0
	var hits []api.Hit
	rig.Until(t, "some pass is spared for its process's sake", func() bool { // an agent that comes too late keeps no thread waiting
		f.send("/")
		passes += 500
		rig.Until(t, "every pass is a hit", func() bool {
			hits = rig.Ask[api.HitList](f.Admin, "hits", "--last", "500").Hits
			total := 0
			for _, b := range f.breakpoints() {
				total += b.Hits
			}
			return total == passes && len(hits) == 500
		})
		isRead := func(hit api.Hit) bool { return hit.Message != "" }
		isSpared := func(hit api.Hit) bool { return strings.Contains(hit.Note, "kept its process's threads waiting") }
		return slices.ContainsFunc(hits, isRead) && slices.ContainsFunc(hits, isSpared)
	})
}
