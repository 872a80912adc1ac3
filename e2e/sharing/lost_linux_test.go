package sharing

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func TestTheCountOfAHostThatLeftOutlivesTheDatabase(t *testing.T) {
	c := startThree(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "300")
	passes := 0
	send := func(member, count int) {
		for range count {
			passes++
			<-c.send(member, strconv.Itoa(passes), "")
		}
	}
	send(1, 20)
	c.awaitPasses(passes)
	for _, process := range rig.Ask[api.Status](c.Admin, "status").Processes {
		if process.Host == c.Hosts[1].Name {
			rig.Check(t, syscall.Kill(process.PID, syscall.SIGKILL))
		}
	}
	c.awaitStatus("its member is gone", func(s api.Status) bool { return len(s.Processes) == 1 })
	fleettest.Stop(c.Hosts[1].Process)
	for range 2 { // the second report shows that the answer to the first has arrived
		send(0, 1)
		c.awaitPasses(passes)
	}

	c.Coordinator.Crash()
	send(0, 10)
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the host is back", func(s api.Status) bool { return len(s.Processes) == 1 })
	send(0, 300)
	if hit := awaitHits(c.Admin, 1)[0]; strings.Trim(hit.Message, `"`) != "300" {
		t.Errorf("it fired on pass %s", hit.Message)
	}
}

func TestAnOldKeysRevocationsEndNoNewTicket(t *testing.T) {
	for fleet, hadBreakpoint := range map[string]bool{"unused": false, "used": true} {
		t.Run(fleet, func(t *testing.T) {
			c := startCounters(t)
			c.Invite("ada", api.RoleDebug)
			c.Admin.Do("revoke", "ada")
			if hadBreakpoint {
				c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
			}
			for _, host := range c.Hosts {
				crashAgent(t, host)
			}
			c.startWithNewKey(c.Coordinator.Home)
			ada, bob := c.Invite("ada", api.RoleDebug), c.Invite("bob", api.RoleDebug)
			c.Admin.Do("revoke", "bob")
			for _, host := range c.Hosts {
				c.startWithTicket(host)
			}
			if hadBreakpoint && !c.recoverWith(c.Hosts...).TicketsKept {
				t.Error("the recovery has ended the new key's tickets")
			}
			c.awaitProcesses(2)
			ada.Do("status")
			bob.Refused("was revoked", "status")
		})
	}
}

func (c counters) auditHas(detail string, flags ...string) bool {
	entries := rig.Ask[api.AuditLog](c.Admin, "audit", flags...).Entries
	return slices.ContainsFunc(entries, func(entry api.AuditEntry) bool { return entry.Detail == detail })
}

// fillAudit adds entries to the audit log, many at a time so that they share writes.
func (c counters) fillAudit(entries int) {
	client := c.Admin.API()
	var calls errgroup.Group
	calls.SetLimit(100)
	for range entries {
		calls.Go(func() error {
			_, err := api.CatchUp.Call(c.T.Context(), client, api.CatchUpRequest{})
			return err
		})
	}
	rig.Check(c.T, calls.Wait())
}

func TestAllOfTheAuditLogCanBeRead(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 0)
	c.Invite("early", api.RoleLook)
	c.fillAudit(10_000)
	if !c.auditHas("look early", "--last", "10001") || c.auditHas("look early", "--last", "10000") {
		t.Error("the first entry is not the 10,001st from the end")
	}
}

func TestTheAuditLogOutlivesDamageToItsFile(t *testing.T) {
	for name, entries := range map[string]int{"within one page": 0, "of many pages": 500} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := countersOn(t, 0)
			c.Invite("early", api.RoleLook)
			c.Invite("spoilt", api.RoleLook)
			c.fillAudit(entries)
			c.Coordinator.Crash()
			file := home.Home(c.Coordinator.Home).CoordinatorDB()
			rig.Check(t, os.WriteFile(file, bytes.ReplaceAll(rig.Must(os.ReadFile(file)), []byte("spoilt"), []byte("Spoilt")), 0o600))
			rig.Check(t, c.Coordinator.Restart())
			c.recoverWith()
			c.awaitStatus("the file is set aside", func(s api.Status) bool { return strings.Contains(s.Disk, ".damaged-") })
			log := rig.Ask[api.AuditLog](c.Admin, "audit", "--last", "1000").Entries
			if len(log) != entries+3 || log[0].Detail != "look early" || log[entries+1].Action != "audit log salvaged" {
				t.Errorf("the log has %d entries: %.500v", len(log), log)
			}
		})
	}
}
