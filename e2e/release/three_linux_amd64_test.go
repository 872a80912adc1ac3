package release

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/fleettest"
)

// This follows the changelog, from the fifth release and back: restart the coordinators one at a time, and then the agents.
func TestThreeCoordinatorsUpgradeAndGoBackUnderLoad(t *testing.T) {
	if *previous == "" {
		t.Skip("it needs -previous")
	}
	t.Parallel()
	old := newDesk(t, *previous)
	shop := old.buildShop()
	fleet := rig.Start(t, fleettest.Config{Lull: *previous, Hosts: 1, Coordinators: 3})
	host, admin := fleet.Hosts[0], fleet.Admin
	for _, service := range []string{"pricing", "checkout"} {
		rig.Must(host.Launch(service, service, shop, service, filepath.Clean(old.dir)))
		old.addressOf(service)
	}
	revoked := fleet.Invite("ada", api.RoleDebug)
	admin.Do("revoke", "ada")
	logged := fmt.Sprint(rig.Ask[api.Breakpoint](admin, "break", "pricing", "main.quote", "--log", "passed").ID)
	admin.Do("break", "pricing", "main.quote", "--snapshot")

	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	var orders atomic.Int64
	load.Go(func() {
		for address := old.addressOf("checkout"); ctx.Err() == nil; notify.Sleep(ctx, 20*time.Millisecond) {
			response, err := http.Get("http://" + address + "/?quantity=6")
			if err != nil {
				t.Error(err)
				return
			}
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
			orders.Add(1)
		}
	})
	var snapshots []api.Snapshot
	rig.Until(t, "the snapshot is stored", func() bool {
		snapshots = rig.Ask[api.SnapshotList](admin, "snapshots").Snapshots
		return len(snapshots) > 0 && !snapshots[0].Hit.Storing
	})

	awaitHits := func() (listed int) {
		want := int(orders.Load())
		rig.Until(t, fmt.Sprint(want, " hits are listed"), func() bool {
			list, _ := fleettest.Ask[api.HitList](t.Context(), admin.Client, "hits", "--breakpoint", logged, "--last", "100000") // it is asked again
			listed = len(list.Hits)
			return listed >= want
		})
		return listed
	}
	for _, binary := range []string{rig.Lull(), *previous, rig.Lull()} {
		for _, d := range append(fleet.Coordinators[:3:3], host.Daemon) {
			fleettest.Stop(d.Process)
			d.Binary = binary
			rig.Check(t, d.Restart())
			rig.Check(t, fleet.AwaitCoordinators(t.Context()))
		}
		admin.Binary = binary
		awaitHits()
		revoked.Refused("was revoked", "status")
		if got := admin.Print("quantity", "--hit", snapshots[0].Hit.ID); got != "6" {
			t.Errorf("the snapshot has %s", got)
		}
	}
	stop()
	load.Wait()
	if listed := awaitHits(); listed != int(orders.Load()) {
		t.Errorf("%d orders have %d hits", orders.Load(), listed)
	}
}
