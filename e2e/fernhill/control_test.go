//go:build linux

package fernhill

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

func runPlain(t *testing.T, planFlags ...string) (*fleettest.Process, fleettest.Fernhill) {
	fernhill := rig.Fernhill(t, planFlags...)
	fleet, err := fernhill.RunPlain(t.Context())
	rig.Check(t, err)
	t.Cleanup(func() { fleettest.Stop(fleet) })
	return fleet, fernhill
}

// TestControlFails takes the main job's pause by SIGSTOP alone.
func TestControlFails(t *testing.T) {
	fleet, fernhill := runPlain(t, "--hosts", "3")
	for _, signal := range []syscall.Signal{syscall.SIGUSR1, syscall.SIGUSR2} {
		rig.Check(t, fleet.Signal(signal))
		time.Sleep(longPause)
	}
	verdict, err := fernhill.Check(t.Context())
	rig.Check(t, err)
	// Which of these happens depends on what was in flight.
	harm := verdict.Incidents["election"] + verdict.Incidents["abort"] + verdict.Incidents["deadline"]
	if verdict.Clean || harm == 0 || verdict.Jumps.Max < 0.9*float64(longPause.Milliseconds()) {
		t.Errorf("the checker missed a pause that nothing hid: %+v", verdict)
	}
}

// TestLostWritesAreFound brings the store back with an empty disk.
func TestLostWritesAreFound(t *testing.T) {
	const storeHost = "h9" // with 18 hosts it has nothing else
	_, fernhill := runPlain(t, "--hosts", "18")
	record := rig.Must(os.Open(rig.Must(filepath.Glob(filepath.Join(fernhill.Records(), "store-1.*")))[0]))
	defer record.Close()
	var first struct{ Start struct{ PID int } }
	if err := json.NewDecoder(record).Decode(&first); err != nil || first.Start.PID <= 0 {
		t.Fatalf("the store's record starts with %+v (error: %v)", first, err)
	}
	rig.Check(t, syscall.Kill(first.Start.PID, syscall.SIGKILL))
	rig.Check(t, os.RemoveAll(filepath.Join(fernhill.Dir, "data", "store-1")))

	restart := fernhill.Command(context.Background(), "run", "--fleet", fernhill.FleetFile(), "--host", storeHost)
	defer fleettest.Stop(rig.Must(fleettest.Background(restart, filepath.Join(fernhill.Dir, "store.log"))))
	rig.Until(t, "the checker found a lost write", func() bool {
		verdict, _ := fernhill.Check(t.Context()) // at first there is too little to check
		return verdict.LostWrites > 0 && !verdict.Clean
	})
}
