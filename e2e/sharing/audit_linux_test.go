package sharing

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func TestTheAuditLogOutlivesTheCoordinatorsDisk(t *testing.T) {
	for disk, withDatabase := range map[string]bool{"old": true, "empty": false} {
		t.Run(disk, func(t *testing.T) {
			c := startThree(t)
			restore := c.backUp(withDatabase)
			c.Invite("unreadable", api.RoleLook)
			c.fillAudit(1500)
			want := rig.Ask[api.AuditLog](c.Admin, "audit", "--last", "5000").Entries
			restore()
			c.Admin.Do("invite", "--user", "meanwhile")
			rig.Check(t, c.Coordinator.Restart())
			c.bringAgentsBack()
			got := rig.Ask[api.AuditLog](c.Admin, "audit", "--last", "5000").Entries
			if len(got) <= len(want) || !slices.Equal(got[:len(want)], want) || got[len(got)-1].Detail != "debug meanwhile" {
				t.Errorf("it has %d entries for %d, and begins with %v", len(got), len(want), got[:min(len(got), 4)])
			}
			for _, host := range c.Hosts {
				if bytes.Contains(rig.Must(os.ReadFile(home.Home(host.Home).AgentDB())), []byte("look unreadable")) {
					t.Errorf("%s can read the log", host.Name)
				}
			}
		})
	}
}
