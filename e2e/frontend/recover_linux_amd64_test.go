package frontend

import (
	"os"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func TestUpRecoversALostDatabaseByItself(t *testing.T) {
	t.Parallel()
	const fleet = `services: [{group: sleeper, command: [sleep, "1000"]}]`
	u := newUser(t)
	up, file := u.up(fleet), home.Home(home.Home(u.Home).Path("coordinator")).CoordinatorDB()
	awaitRecovery := func() {
		rig.Until(t, "the fleet is back, and says what is missing", func() bool {
			status, err := u.Status(t.Context())
			return err == nil && status.Gap != "" && len(status.Processes) == 1
		})
	}
	u.Do("break", "later", "main.main", "--new-group", "--capture")
	rig.Check(t, os.Remove(file))
	u.kill("coordinator", 0)
	awaitRecovery()
	equal(t, "the number of breakpoints", len(rig.Ask[api.BreakpointList](u.User, "breakpoints").Breakpoints), 1)

	fleettest.Stop(up)
	rig.Check(t, os.Remove(file))
	u.up(fleet)
	awaitRecovery()
}
