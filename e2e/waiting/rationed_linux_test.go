package waiting

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestTheRoleSnapshotCannotHoldTheFleetWithALoop(t *testing.T) {
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	scanner := f.Hosts[0].Command(t.Context(), "run", "--group", "scanner", "--", rig.Program(rig.Lull(), "e2e/waiting/testdata/scanner"))
	in, out := rig.Must(scanner.StdinPipe()), bufio.NewScanner(rig.Must(scanner.StdoutPipe()))
	rig.Check(t, scanner.Start())
	defer func() { _, _ = in.Close(), scanner.Wait() }()
	scan := func() {
		rig.Must(fmt.Fprintln(in))
		out.Scan()
	}
	scan()
	sam := f.Invite("sam", api.RoleSnapshot)
	sam.Do("break", "scanner", "main.visit", "--capture", "--if", "row < 0")
	sam.Do("break", "scanner", "fmt.Fprintln", "--log", "done")
	var hot, quiet api.Breakpoint
	rig.Until(t, "the breakpoint in the loop is out", func() bool {
		scan()
		list := rig.Ask[api.BreakpointList](sam, "breakpoints").Breakpoints
		hot, quiet = list[0], list[1]
		return len(hot.Unarmed) > 0
	})
	if hot.Armed != 0 || !strings.HasPrefix(hot.Unarmed[0].Reason, "suspended: a process passes") || quiet.Armed != 1 {
		t.Errorf("the hot breakpoint is %+v, and the quiet one %+v", hot, quiet)
	}
}
