package snapshots

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/segment"
)

func TestALoneCoordinatorFindsDamageBeforeASave(t *testing.T) {
	t.Parallel()
	a := rig.Start(t, fleettest.Config{Hosts: 1})
	// Only a plain build's source is in files of its own.
	rig.Must(a.Hosts[0].Launch("successor", "successor", rig.Program("go", "e2e/snapshots/testdata/successor"), filepath.Join(a.Dir, "never")))
	rig.Must(a.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 1 }))
	u, h := a.Admin, home.Home(a.Coordinator.Home)
	hit := awaitStored(u, awaitHits(u, rig.Ask[api.Breakpoint](u, "break", "successor", "os.Stat", "--snapshot").ID)[0])
	u.Do("save", "--hit", hit.ID, filepath.Join(a.Dir, "sound.lull"))
	saved := filepath.Join(a.Dir, "second.lull")
	for refusal, files := range map[string][]string{
		"cannot be read: it is damaged": a.Segments(segment.Heaps), // both copies, in the same place
		"cannot read all of sources":    rig.Must(filepath.Glob(filepath.Join(h.Sources(), "*")))[:1],
	} {
		sound := rig.Must(os.ReadFile(files[0]))
		damaged := slices.Clone(sound)
		for i := range 200 { // more than a header in an archive, which has no checksum
			damaged[len(damaged)/3+i]++
		}
		for _, file := range files {
			rig.Check(t, os.WriteFile(file, damaged, 0o600))
		}
		u.Refused(refusal, "save", "--hit", hit.ID, saved)
		_, err := os.Stat(saved)
		equal(t, "whether no file is left", os.IsNotExist(err), true)
		for _, file := range files {
			rig.Check(t, os.WriteFile(file, sound, 0o600))
		}
	}
	u.Do("save", "--hit", hit.ID, saved)
}
