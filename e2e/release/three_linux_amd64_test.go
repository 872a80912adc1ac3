package release

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func needPrevious(t *testing.T) {
	if *previous == "" {
		t.Skip("it needs -previous")
	}
	t.Parallel()
	rig.Lull() // so that no fleet runs while it is built
}

// This follows the changelog: restart the coordinators one at a time, and then the agents. Every breakpoint stays armed.
func TestThreeCoordinatorsUpgradeUnderLoad(t *testing.T) {
	needPrevious(t)
	shop := newDesk(t, *previous).buildShop()
	fleet := rig.Start(t, fleettest.Config{Lull: *previous, Hosts: 2, Coordinators: 3})
	admin := fleet.Admin
	var addresses []string
	for _, host := range fleet.Hosts {
		d := newDesk(t, *previous)
		for _, service := range []string{"pricing", "checkout"} {
			rig.Must(host.Launch(service, service+"-"+host.Name, shop, service, filepath.Clean(d.dir)))
			d.addressOf(service)
		}
		addresses = append(addresses, d.addressOf("checkout"))
	}
	revoked := fleet.Invite("ada", api.RoleDebug)
	admin.Do("revoke", "ada")
	set := func(options ...string) string {
		return fmt.Sprint(rig.Ask[api.Breakpoint](admin, "break", append([]string{"pricing", "main.quote"}, options...)...).ID)
	}
	const period = 7
	logged, counted := set("--log", "passed"), set("--log", "{quantity}", "--hit-count", fmt.Sprint("% ", period))
	set("--snapshot", "--if", "quantity >= 6")

	// The hosts take turns, and each order's quantity is its number.
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	var orders atomic.Int64
	load.Go(func() {
		for n := 1; ctx.Err() == nil; n++ {
			response, err := http.Get(fmt.Sprintf("http://%s/?quantity=%d", addresses[n%2], n))
			if err != nil {
				t.Error(err)
				return
			}
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
			orders.Add(1)
			notify.Sleep(ctx, 20*time.Millisecond)
		}
	})
	var snapshots []api.Snapshot
	rig.Until(t, "the snapshot is stored", func() bool {
		snapshots = rig.Ask[api.SnapshotList](admin, "snapshots").Snapshots
		return len(snapshots) > 0 && !snapshots[0].Hit.Storing
	})
	quantity := admin.Print("quantity", "--hit", snapshots[0].Hit.ID)
	awaitHits := func(breakpoint string, want int) (hits []api.Hit) {
		rig.Until(t, fmt.Sprint(want, " hits are listed"), func() bool {
			list, _ := fleettest.Ask[api.HitList](t.Context(), admin.Client, "hits", "--breakpoint", breakpoint, "--last", "100000") // it is asked again
			hits = list.Hits
			return len(hits) >= want
		})
		return hits
	}

	upgrade := func(d *fleettest.Daemon) {
		fleettest.Stop(d.Process)
		d.Binary = rig.Lull()
		rig.Check(t, d.Restart())
		rig.Check(t, fleet.AwaitCoordinators(t.Context()))
		before := orders.Load()
		rig.Until(t, "orders pass at this stage", func() bool { return orders.Load() > before+3*period })
	}
	var byOlder int // orders that the older release may have numbered, which can pick wrongly at a change of leader
	// The leader goes first, twice, so that both mixes of releases hold an election.
	for stage := range fleet.Coordinators {
		leader := rig.Must(fleet.Leader(t.Context()))
		if isNew := leader.Binary == rig.Lull(); isNew != (stage == 2) {
			t.Fatalf("with %d coordinators upgraded, an upgraded one leads: %v", stage, isNew)
		}
		if stage == 2 {
			leader = fleet.Coordinators[slices.IndexFunc(fleet.Coordinators, func(d *fleettest.Daemon) bool { return d.Binary == *previous })]
		}
		if fleettest.Stop(leader.Process); stage == 1 {
			byOlder = int(orders.Load()) + 1
		}
		upgrade(leader)
	}
	for _, host := range fleet.Hosts {
		upgrade(host.Daemon)
	}
	admin.Binary = rig.Lull()
	revoked.Refused("was revoked", "status")
	if got := admin.Print("quantity", "--hit", snapshots[0].Hit.ID); got != quantity {
		t.Errorf("the snapshot has %s, and had %s", got, quantity)
	}
	stop()
	load.Wait()
	total := int(orders.Load())
	if listed := len(awaitHits(logged, total)); listed != total {
		t.Errorf("%d orders have %d hits", total, listed)
	}
	picked, seen := awaitHits(counted, total/period), map[int]bool{}
	for _, hit := range picked {
		n, _ := strconv.Atoi(hit.Message)
		if (n == 0 || n > byOlder && n%period != 0 || seen[n]) && hit.Note == "" {
			t.Errorf("the count picked %q, with no note; the older release led until order %d", hit.Message, byOlder)
		}
		seen[n] = true
	}
	if len(picked) != total/period {
		t.Errorf("the count picked %d of %d orders", len(picked), total)
	}
	t.Logf("%d of the count's %d hits have a note", len(slices.DeleteFunc(slices.Clone(picked), func(hit api.Hit) bool { return hit.Note == "" })), len(picked))
}

// This follows the manual's steps for going back.
func TestGoingBackIsARestoreThatEndsAllTickets(t *testing.T) {
	needPrevious(t)
	fleet := rig.Start(t, fleettest.Config{Lull: *previous, Hosts: 1})
	first, host, admin := fleet.Coordinator, fleet.Hosts[0], fleet.Admin
	ada := fleet.Invite("ada", api.RoleDebug)
	admin.Do("break", "later", "main.main", "--new-group", "--log", "kept")
	backup := filepath.Join(fleet.Dir, "backup")
	admin.Do("backup", backup)
	awaitHost := func() {
		rig.Until(t, "the host has joined", func() bool {
			status, _ := admin.Status(t.Context()) // it is asked again
			return len(status.Hosts) == 1 && !status.Hosts[0].Silent && status.Hosts[0].AgentPID != 0
		})
	}
	daemons := []*fleettest.Daemon{host.Daemon, first}
	startAllWith := func(binary string) {
		for _, d := range daemons {
			fleettest.Stop(d.Process)
		}
		fleet.UseBinary(binary)
		for _, d := range daemons {
			rig.Check(t, d.Restart())
		}
	}
	startAllWith(rig.Lull())
	awaitHost()
	admin.Do("revoke", "ada")

	startAllWith(*previous)
	for _, d := range daemons {
		if d.Wait().Success() || !strings.Contains(string(rig.Must(os.ReadFile(d.Home+".log"))), "it has format 5") {
			t.Errorf("the older %s did not refuse its file", d.Name)
		}
		rig.Check(t, os.RemoveAll(d.Home))
	}
	awaitAnswer := func() { rig.Must(fleet.Until(t.Context(), func(api.Status) bool { return true })) }
	rig.Check(t, first.RestartWith("--restore", backup))
	awaitAnswer()
	fleettest.Stop(first.Process)
	rig.Check(t, os.Remove(home.Home(first.Home).Identity()))
	rig.Check(t, first.Restart())
	awaitAnswer()
	rig.Check(t, host.RestartInPlaceOfTicket("--join", strings.TrimSpace(admin.Do("invite", "--host"))))
	awaitHost()
	ada.Refused("ask for a new ticket", "status")
	if kept := rig.Ask[api.BreakpointList](fleet.Invite("bob", api.RoleLook), "breakpoints").Breakpoints; len(kept) != 1 {
		t.Errorf("%d of the backup's breakpoints are back", len(kept))
	}
}
