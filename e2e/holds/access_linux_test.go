package holds

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

func TestAStrangerLearnsNothingOfTheCoordinators(t *testing.T) {
	t.Parallel()
	fleet := rig.Start(t, fleettest.Config{Hosts: 1, Coordinators: 3})
	fleet.Coordinators[0].Crash()
	fleet.Coordinators[1].Crash()
	stranger := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for _, call := range []string{"GET /metrics", "POST /api/status", "POST /api/lead"} {
		method, path, _ := strings.Cut(call, " ")
		response, err := stranger.Do(rig.Must(http.NewRequestWithContext(t.Context(), method, "https://"+fleet.Coordinators[2].Address+path, strings.NewReader("null"))))
		rig.Check(t, err)
		text := string(rig.Must(io.ReadAll(response.Body)))
		rig.Check(t, response.Body.Close())
		if strings.Contains(text, "127.") || response.StatusCode != http.StatusUnauthorized && path != "/api/lead" {
			t.Errorf("%s gives %d %s", call, response.StatusCode, text)
		}
	}
}

func TestTheRoleSnapshotCannotHoldTheFleetWithPauses(t *testing.T) {
	b := startBand(t)
	sam := b.Invite("sam", api.RoleSnapshot)
	for range 4 {
		sam.Do("break", "player", "os.Stat", "--snapshot", "--pause", "--times", "1000000")
	}
	awaitHit(sam, func(hit api.Hit) bool { return hit.Kind == api.HitSnapshot })
	awaitHit(sam, func(hit api.Hit) bool { return hit.LetGo && strings.Contains(hit.Note, "share of the fleet's time") })
}

// A far host slows an engaged fleet as a crowded one does, and takes no cores from other tests.
func TestTheRoleSnapshotLeavesASlowFleetItsShare(t *testing.T) {
	b := startBand(t)
	b.Network.Set("h1", fleettest.Conditions{Delay: 20 * time.Millisecond})
	sam := b.Invite("sam", api.RoleSnapshot)
	sam.Do("break", "player", "os.Stat", "--snapshot", "--pause", "--times", "1000000")
	awaitHit(sam, func(hit api.Hit) bool { return hit.LetGo && strings.Contains(hit.Note, "share of the fleet's time") })
	checkShare := func() error {
		began, first := time.Now(), len(b.bystander.beats())
		rig.Until(t, "the bystander runs on", func() bool { return len(b.bystander.beats()) > first+50 })
		var ran time.Duration
		for _, beat := range b.bystander.beats()[first:] {
			ran += beat
		}
		if passed := time.Since(began); ran < passed*8/10 {
			return fmt.Errorf("with the share used up, the fleet ran for %v of %v", ran, passed)
		}
		return nil
	}
	knownbug.Expect(t, "snapshot-role-holds-fleet", checkShare())
	rig.Must(b.Until(t.Context(), func(s api.Status) bool { return !s.Clock.Engaged && s.Clock.Rate >= 1 })) // it does lift the horizon in the end
	rig.Check(t, checkShare())
}

func TestAKeepThatIsRefusedStoresNothing(t *testing.T) {
	b := startBand(t)
	bob := b.Invite("bob", api.RoleDebug)
	b.Admin.Do("pause")
	bob.Refused("held by", "continue", "--keep")
	if kept := rig.Ask[api.SnapshotList](bob, "snapshots").Snapshots; len(kept) > 0 {
		t.Errorf("bob has %+v", kept)
	}
}
