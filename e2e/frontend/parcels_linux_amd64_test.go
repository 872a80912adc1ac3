package frontend

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

var (
	parcelsSource = rig.Must(filepath.Abs("testdata/parcels/main.go"))
	parcelsText   = string(rig.Must(os.ReadFile(parcelsSource)))
)

func parcelsLine(mark string) int {
	before, _, _ := strings.Cut(parcelsText, "// "+mark)
	return 1 + strings.Count(before, "\n")
}

func parcelsAt(mark string) string { return fmt.Sprint("main.go:", parcelsLine(mark)) }

// A depot is a fleet whose first host runs parcels, and its administrator.
type depot struct {
	user
	fleet   rig.Fleet
	service *fleettest.Process
}

func startDepot(t *testing.T, config fleettest.Config) *depot {
	t.Parallel()
	fleet := rig.Start(t, config)
	d := &depot{user: user{fleet.Admin, rig.Dir(t)}, fleet: fleet}
	d.service = d.launch(0, "parcels")
	return d
}

func (d *depot) launch(host int, group string) *fleettest.Process {
	before := len(d.status().Processes)
	program := rig.Program(rig.Lull(), "e2e/frontend/testdata/parcels", "--debug-main", "-trimpath")
	process := rig.Must(d.fleet.Hosts[host].Launch(group, group, program, filepath.Join(d.dir, group)))
	rig.Until(d.T, group+" joins", func() bool { return len(d.status().Processes) > before })
	return process
}

func (d *depot) ship() { d.write("parcels", "") }

func (d *depot) awaitBreakpoints(n int) { shop{d.user}.awaitBreakpoints(n) }

func (d *depot) snapshots() int {
	return len(rig.Ask[api.SnapshotList](d.User, "snapshots").Snapshots)
}

// stopAt attaches an editor, and has it stop at a mark.
func (d *depot) stopAt(e *editor, mark string, options object) {
	e.attach(options)
	equal(d.T, "whether the breakpoint holds", e.setBreakpoints(parcelsSource, dap.SourceBreakpoint{Line: parcelsLine(mark)})[0].Verified, true)
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	d.ship()
	await[*dap.StoppedEvent](e)
}

// checkout writes the source, below some new lines, where an editor may change it.
func (d *depot) checkout(added int) string {
	d.write("go.mod", "module lull.example/lull/e2e/frontend/testdata/parcels\n")
	return d.write("main.go", strings.Repeat("// A note.\n", added)+parcelsText)
}
