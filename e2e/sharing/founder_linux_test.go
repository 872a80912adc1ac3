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

// From where it stands, such a founder cannot tell whether others have joined since, and are only out of reach.
func TestAFounderThatNoEarlierHostCallsConfirmsNothing(t *testing.T) {
	t.Parallel()
	for name, hosts := range map[string]int{"before its first host": 0, "with its host replaced": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := countersOn(t, hosts)
			founder, ada := c.Coordinator, c.Invite("ada", api.RoleDebug)
			join := strings.TrimSpace(c.Admin.Do("invite", "--coordinator"))
			putBack := rig.Must(founder.CopyDisk())
			rig.Check(t, founder.Restart())
			c.awaitProcesses(hosts)
			newcomer := rig.Must(c.AddHost(t.Context()))
			c.awaitHost(newcomer.Name)
			for _, host := range c.Hosts {
				crashAgent(t, host)
			}
			rig.Check(t, putBack())
			rig.Check(t, founder.RestartWith("--join", join))
			rig.Check(t, newcomer.LoseDisk())
			rig.Check(t, newcomer.Restart())
			c.awaitStatus("the new host has called", func(s api.Status) bool {
				if len(s.Hosts) > hosts {
					t.Fatal("it has admitted the new host")
				}
				return strings.Contains(string(rig.Must(os.ReadFile(newcomer.Home+".log"))), "may be old")
			})
			for _, command := range [][]string{{"invite", "--user", "bob"}, {"revoke", "ada"}, {"forget", "h1"}, {"break", "counter", "main.serve", "--new-group"}} {
				c.Admin.Refused("start it without the ticket", command...)
			}

			rig.Check(t, founder.Restart())
			c.awaitHost(newcomer.Name)
			c.Admin.Do("revoke", "ada")
			ada.Refused("was revoked", "status")
		})
	}
}

func TestMembersLostBeforeTheFifthReleasesRestoreGiveWay(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	survivor, lost := c.leader(), c.followers()
	for _, d := range c.Coordinators {
		d.Crash()
	}
	rig.Check(t, survivor.RestartInPlaceOfTicket("--alone"))
	c.awaitStatus("the survivor leads", func(s api.Status) bool { return s.Gap != "" && len(s.Processes) == 1 })
	survivor.Crash()
	db := rig.Must(store.Open(home.Home(survivor.Home).CoordinatorDB(), store.Migration{}))
	rig.Check(t, db.Update(func(tx *store.Tx) { // that release stored none of these
		for _, table := range []store.Table[any]{"era", "era-unproven", "history"} {
			table.Delete(tx, "era")
		}
	}))
	rig.Check(t, db.Close())

	rig.Check(t, survivor.Restart())
	c.awaitProcesses(1)
	c.Admin.Do("invite", "--user", "later")
	survivor.Crash() // so that nobody joins it before the lost two stand at their gates
	for _, d := range lost {
		rig.Check(t, d.Restart())
	}
	rig.Check(t, survivor.Restart())
	rig.Check(t, c.AwaitCoordinators(t.Context()))
	if !c.auditHas("debug later") {
		t.Error("the survivor's change is lost")
	}
}
