package sharing

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

// In these tests one of three coordinators has forgotten something, and the only host that knows it is away.

func TestARestoredCoordinatorAdmitsNoRevokedHost(t *testing.T) {
	c := startThree(t)
	aware, revoked := c.Hosts[0], c.Hosts[1]
	crashAgent(t, aware)
	c.rejoin(aware, "--label", "new")
	crashAgent(t, revoked)
	keyFile := rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity()))
	c.Admin.Do("revoke", "--host")
	crashAgent(t, aware)
	c.loseDatabase(keyFile)
	rig.Check(t, revoked.Restart())
	var err error
	c.awaitStatus("the host is admitted or refused", func(s api.Status) bool {
		if len(s.Processes) > 0 {
			err = errors.New("a host has joined with a revoked ticket")
		}
		return err != nil || bytes.Contains(rig.Must(os.ReadFile(revoked.Home+".log")), []byte("was revoked"))
	})
	rig.Check(t, err)
}

func TestAHostThatMissedARevocationDoesNotVouchForAnOldDatabase(t *testing.T) {
	c := startThree(t)
	ada := c.Invite("ada", api.RoleDebug)
	h, stale, aware := home.Home(c.Coordinator.Home), c.Hosts[0], c.Hosts[1]
	crashAgent(t, stale)
	keyFile, db := rig.Must(os.ReadFile(h.Identity())), rig.Must(os.ReadFile(h.CoordinatorDB()))
	c.Admin.Do("revoke", "ada")
	crashAgent(t, aware)
	c.Coordinator.Crash()
	rig.Check(t, errors.Join(os.WriteFile(h.Identity(), keyFile, 0o600), os.WriteFile(h.CoordinatorDB(), db, 0o600)))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, stale.Restart())
	c.awaitProcesses(1)
	ada.Refused("was revoked", "status")
}
