package frontend

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func TestUpRecoversALostDatabaseFromItsHosts(t *testing.T) {
	t.Parallel()
	const fleet = "services: [{group: idle, command: [sleep, 1000]}]"
	u := newUser(t)
	first := u.up(fleet)
	ann := newUser(t) // the administrator's breakpoints end with the run
	ann.Do("login", strings.TrimSpace(u.Do("invite", "--user", "ann")))
	ann.Do("break", "later", "main.main", "--new-group", "--log", "kept")
	fleettest.Stop(first)
	rig.Check(t, os.Remove(home.Home(filepath.Join(u.Home, "coordinator")).CoordinatorDB()))
	u.up(fleet)
	equal(t, "the number of breakpoints", len(rig.Ask[api.BreakpointList](u.User, "breakpoints").Breakpoints), 1)
}
