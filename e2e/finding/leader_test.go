//go:build linux

package finding

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

// A process keeps 16 copies, so most of these passes have none.
func TestMineListsNoUncopiedPassOfALeaderForAStranger(t *testing.T) {
	f := start(t)
	ada := f.Invite("ada", api.RoleDebug)
	set(ada, "main.leaf", "--mine", "--log", "{name}")
	f.withoutAgent(func() {
		for range 40 {
			var follower sync.WaitGroup
			follower.Go(func() { f.send("/follow/stranger") })
			f.send("/lead/own", "Lull-Tag", "ada")
			follower.Wait()
		}
	})
	f.send("/here/last", "Lull-Tag", "ada")
	ada.Do("clear", "--all")
	var err error
	if hits := rig.Ask[api.HitList](f.Admin, "hits").Hits; len(hits) > 1 {
		err = fmt.Errorf("%d passes for a stranger's job are listed as the owner's", len(hits)-1)
	}
	knownbug.Expect(t, "mine-lists-uncopied-leader", err)
}

func TestUntilStopsWhereALeaderDoesTheJob(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.handOver")
	_, finish := f.stop("/follow/job")
	f.Admin.Do("clear", "--all")
	var leader sync.WaitGroup
	leader.Go(func() { f.send("/lead/other") })
	output, err := f.Run(t.Context(), "until", group, "main.leaf")
	if err == nil && !strings.Contains(output, "main.leaf") {
		err = fmt.Errorf("it ended elsewhere: %s", output)
	}
	knownbug.Expect(t, "until-misses-leader", err)
	finish()
	leader.Wait()
}
