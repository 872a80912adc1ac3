package frontend

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

func TestRestartEndsANestedRunUnderAHardLimitOnLocks(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.write("worker", `trap "echo $1 >> ended; exit" TERM; echo $1 >> ready; while :; do sleep 0.1; done`)
	u.write("service", fmt.Sprintf(`setsid %[1]s run --group app -- sh worker $1 & setsid %[1]s run --group scaled -- sh worker scaled &`, rig.Lull()))
	up := u.command("up", "--listen", "127.0.0.1:0", u.write("fleet.yaml", `services:
  - {group: app, name: one, command: [sh, service, one]}
  - {group: app, name: two, command: [sh, service, two]}`))
	up.Path, up.Args = rig.Must(exec.LookPath("prlimit")), append([]string{"prlimit", "--locks=1000"}, up.Args...)
	defer fleettest.Stop(rig.Must(fleettest.Background(up, filepath.Join(u.dir, "up.log"))))
	rig.Until(t, "only the workers are left", func() bool {
		return strings.Count(u.read("ready"), "\n") == 4 && strings.Contains(u.read("up.log"), "one exited")
	})
	u.Do("restart", "one")
	equal(t, "what has ended", u.read("ended"), "one\n")
}

func TestAGroupsRestartWaitsOutAPauseBetweenItsMembers(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.up(fmt.Sprintf("services: [{group: pricing, command: [%q, pricing, %q], replicas: 8}]", rig.Program("go", shopFolder), u.dir))
	rig.Until(t, "all have joined", func() bool { return strings.Contains(u.read("up.log"), "the fleet is up") })
	u.Do("break", "pricing", "main.main")
	restart := u.background("restart.log", "restart", "pricing")
	rig.Until(t, "restart returns", func() bool {
		u.Do("continue")
		return u.read("restart.log") != ""
	})
	equal(t, "the exit code after "+u.read("restart.log"), restart.Wait().ExitCode(), 0)
	u.Finish()
}
