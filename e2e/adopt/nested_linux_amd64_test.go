package adopt

import (
	"context"
	"fmt"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

func TestACommandThatIsLullRunItselfStarts(t *testing.T) {
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	run := f.Hosts[0].Command(ctx, "run", "--group", "app", "--", rig.Lull(), "run", "--group", "app", "--", "true")
	run.Cancel = func() error { return run.Process.Kill() }
	err := run.Run()
	if err != nil {
		err = fmt.Errorf("`true` had not run after 5 s: %w", err)
	}
	knownbug.Expect(t, "nested-run-hangs", err)
}
