package inspecting

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// By default they take several times the memory that a reader keeps of one process.
var leaked = flag.Int("goroutines", 150_000, "how many TestEveryGoroutineOfALeakIsListed parks")

func TestEveryGoroutineOfALeakIsListed(t *testing.T) {
	t.Parallel()
	program, ready := rig.Program("go", "e2e/inspecting/testdata/leak"), filepath.Join(t.TempDir(), "ready")
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	rig.Must(fleet.Hosts[0].Launch("leak", "leak", program, fmt.Sprint(*leaked), ready))
	rig.Until(t, "all have begun", func() bool {
		_, err := os.Stat(ready)
		return err == nil
	})
	fleet.Admin.Do("pause")
	var ids []int64
	for _, stack := range rig.Ask[api.GoroutineList](fleet.Admin, "goroutines", "--process", "leak").Stacks {
		if slices.ContainsFunc(stack.Frames, func(f api.Frame) bool { return f.Function == "main.main.func1" }) {
			ids = append(ids, stack.Members[0].IDs...)
		}
	}
	if slices.Sort(ids); len(slices.Compact(ids)) != *leaked {
		t.Fatalf("%d of %d goroutines are listed", len(ids), *leaked)
	}
	last := rig.Ask[api.Stack](fleet.Admin, "stack", "--process", "leak", "--goroutine", fmt.Sprint(ids[len(ids)-1]))
	if !slices.ContainsFunc(last.Frames, func(f api.Frame) bool { return f.Function == "main.main.func1" }) {
		t.Errorf("the last has frames %+v", last.Frames)
	}
}
