package sharing

import (
	"os"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/home"
)

// dropEra leaves a stopped coordinator's files as the fifth release would have, which stored none of these.
func dropEra(t *testing.T, h home.Home) {
	for _, path := range []string{h.CoordinatorDB(), h.CoordinatorLog()} {
		db := rig.Must(store.Open(path, store.Migration{}))
		rig.Check(t, db.Update(func(tx *store.Tx) {
			for _, table := range []store.Table[any]{"era", "era-unproven", "history"} {
				table.Delete(tx, "era")
			}
		}))
		rig.Check(t, db.Close())
	}
}

func TestAMemberLostBeforeTheFifthReleasesRestoreGivesWayToThoseWhoJoinedSince(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	survivor, others := c.leader(), c.followers()
	joiner, lost := others[0], others[1]
	for _, d := range c.Coordinators {
		d.Crash()
	}
	rig.Check(t, survivor.RestartInPlaceOfTicket("--alone"))
	c.awaitProcesses(1)
	rig.Check(t, joiner.Restart())
	c.awaitStatus("another has joined", func(s api.Status) bool {
		return len(s.Coordinators) == 2 && s.Coordinators[0].Ready && s.Coordinators[1].Ready
	})
	c.Admin.Do("invite", "--user", "later")
	survivor.Crash()
	joiner.Crash()
	for _, d := range []string{survivor.Home, joiner.Home} {
		dropEra(t, home.Home(d))
	}
	rig.Check(t, lost.Restart())
	rig.Check(t, survivor.Restart())
	rig.Check(t, joiner.Restart())
	rig.Check(t, c.AwaitCoordinators(t.Context()))
	if !c.auditHas("debug later") {
		t.Error("the restored fleet's change is lost")
	}
	if !strings.Contains(string(rig.Must(os.ReadFile(lost.Home+".log"))), "setting the state aside") {
		t.Error("the lost member has joined with the other history's state")
	}
}
