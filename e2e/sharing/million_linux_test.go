package sharing

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/home"
)

// An idCounter counts the hits in a listing, by the one tilde in each.
type idCounter struct {
	cmd    *exec.Cmd
	hits   int
	peakMB float64
}

func (c *idCounter) Write(text []byte) (int, error) {
	c.hits += bytes.Count(text, []byte("~"))
	if c.hits%20 == 0 { // its own peak; what wait returns includes its parent's
		if status, err := procfs.NewProc(c.cmd.Process.Pid); err == nil {
			memory, _ := status.NewStatus()
			c.peakMB = max(c.peakMB, float64(memory.VmHWM)/1e6)
		}
	}
	return len(text), nil
}

// The administrator has one hit in 10,000.
func BenchmarkAMillionHits(b *testing.B) {
	const total, batch = 1_000_000, 10_000
	fleet := rig.Start(b, fleettest.Config{})
	fleet.Coordinator.Crash()
	db := rig.Must(store.Open(home.Home(fleet.Coordinator.Home).CoordinatorDB(), store.Migration{}))
	log, records := hits.New(db, nil), make([]hitlog.Record, batch)
	for n := range total {
		records[n%batch].Hit = api.Hit{
			ID: fmt.Sprintf("%012x-%d", n%600*7919, n/600), Breakpoint: 2, Process: "pricing~1", Group: "pricing", Host: "h1", Owner: "ada", Kind: api.HitLog,
			File: "shop.example/shop/pricing/quote.go", Line: 42, Function: "main.quote", Time: time.Now(), Message: fmt.Sprint("order ", n),
		}
		if n%batch == batch-1 {
			records[0].Breakpoint, records[0].Owner = 1, "admin"
			rig.Check(b, log.Keep("h1", records...))
		}
	}
	rig.Check(b, db.Close())
	rig.Check(b, fleet.Coordinator.Restart())
	rig.Must(fleet.Until(b.Context(), func(api.Status) bool { return true }))

	for _, test := range []struct {
		flags string
		want  int
	}{{"", total}, {"--json", total}, {"--last 100", 100}, {"--mine", 100}, {"--breakpoint 1", 100}, {"--mine --last 10", 10}, {"--breakpoint 3", 0}} {
		b.Run("hits "+test.flags, func(b *testing.B) {
			for b.Loop() {
				cmd := fleet.Command(b.Context(), append([]string{"hits"}, strings.Fields(test.flags)...)...)
				listed := idCounter{cmd: cmd}
				cmd.Stdout = &listed
				if err := cmd.Run(); err != nil || listed.hits != test.want {
					b.Fatalf("%d hits were listed: %v", listed.hits, err)
				}
				b.ReportMetric(listed.peakMB, "client-MB")
			}
			b.ReportMetric(float64(rig.Must(rig.Must(procfs.NewProc(fleet.Coordinator.Pid)).NewStatus()).VmHWM)/1e6, "coordinator-MB")
		})
	}
}
