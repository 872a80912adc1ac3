package adopt

import (
	"context"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestACommandThatIsLullRunItselfStarts(t *testing.T) {
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
	defer cancel()
	run := f.Hosts[0].Command(ctx, "run", "--group", "app", "--", rig.Lull(), "run", "--group", "app", "--", "true")
	run.Cancel = func() error { return run.Process.Kill() }
	if err := run.Run(); err != nil {
		t.Fatalf("`true` did not run: %v", err)
	}
	rig.Must(f.Hosts[0].Launch("outer", "outer", rig.Lull(), "run", "--group", "inner", "--", "sleep", "1000"))
	rig.Must(f.Until(ctx, func(s api.Status) bool { return len(s.Processes) == 1 && s.Processes[0].Group == "inner" }))
}
