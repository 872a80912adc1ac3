package sharing

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

func TestALoginLeavesACoordinatorsHomeItsReaders(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	c.Admin.Do("login", strings.TrimSpace(c.Admin.Do("invite", "--user", "ada")))
	c.killReaders()
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
}

func TestUpLeavesAnotherFleetsHostAlone(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	host, file := c.Hosts[0], filepath.Join(c.Dir, "fleet.yaml")
	rig.Check(t, os.WriteFile(file, []byte("services: []"), 0o600))
	fleettest.Stop(host.Process)
	ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
	defer cancel()
	for _, when := range []string{"its fleet answers", "only its service runs"} {
		if _, err := host.Run(ctx, "up", file, "--listen", "127.0.0.1:0"); err == nil || !strings.Contains(err.Error(), "belongs to a host") {
			t.Fatalf("while %s, it gave %v", when, err)
		}
		c.Coordinator.Crash()
	}
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, host.Restart())
	c.awaitProcesses(1)
}
