package snapshots

import (
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

func TestAnExecAfterASnapshotLeavesNoZombie(t *testing.T) {
	t.Parallel()
	a := atlas{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	cue := filepath.Join(a.Dir, "cue")
	service := rig.Must(a.Hosts[0].Launch("successor", "successor", rig.Program("go", "e2e/snapshots/testdata/successor"), cue))
	a.processes = append(a.processes, service)
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 1 }))
	b := rig.Ask[api.Breakpoint](a.Admin, "break", "successor", "main.leave", "--snapshot")
	equal(t, "its reason to pause", b.Warning, "")
	rig.Check(t, os.WriteFile(cue, nil, 0o600))
	hit := awaitStored(a.Admin, awaitHits(a.Admin, b.ID)[0])
	equal(t, "whether it is kept, or leaves its breakpoint", hit.Kept || hit.LetGo, true)
	rig.Until(t, "the next program runs, and has no child", func() bool {
		return string(rig.Must(proc.Read(service.Pid, "comm"))) == "sleep\n" && proc.Tracer(service.Pid) == 0 && a.forks() == 0
	})
}
