package sharing

import (
	"errors"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

// returnAsStaleAsFirstHost does something that the first host misses. The coordinator then returns with a disk from before, and only that host calls.
func (c counters) returnAsStaleAsFirstHost(t *testing.T, missed func(), options ...string) {
	crashAgent(t, c.Hosts[0])
	putBack := rig.Must(c.Coordinator.CopyDisk())
	rig.Check(t, c.Coordinator.Restart())
	c.awaitProcesses(len(c.Hosts) - 1)
	missed()
	for _, aware := range c.Hosts[1:] {
		crashAgent(t, aware)
	}
	rig.Check(t, putBack())
	rig.Check(t, c.Coordinator.RestartWith(options...))
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitProcesses(1)
}

func TestALoneCoordinatorAdmitsNoUserBeforeEveryHostHasCalled(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 2)
	ada := c.Invite("ada", api.RoleDebug)
	c.returnAsStaleAsFirstHost(t, func() { c.Admin.Do("revoke", "ada") })
	ada.Refused("waits for h2", "status")
	rig.Check(t, c.Hosts[1].Restart())
	c.awaitRefusal(c.Hosts[1])
}

func TestCoordinatorsThatJoinALoneOneAdmitNoUserBeforeEveryHostHasCalled(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 2)
	ada := c.Invite("ada", api.RoleDebug)
	crashAgent(t, c.Hosts[1])
	rig.Check(t, c.Coordinator.Restart())
	c.awaitProcesses(1)
	rig.Check(t, c.AddCoordinators(t.Context(), 2))
	says := func(want string) func() bool {
		return func() bool {
			_, err := ada.Run(t.Context(), "status")
			if err == nil && want != "" {
				t.Fatal("the user is admitted")
			}
			return err == nil || want != "" && strings.Contains(err.Error(), want)
		}
	}
	rig.Until(t, "the user is told to wait", says("waits for h2"))
	rig.Check(t, c.Hosts[1].Restart())
	rig.Until(t, "the user is admitted", says(""))
}

func TestCoordinatorsThatJoinAnOldDiskAdmitUsersOnlyIfItsHostIsForgotten(t *testing.T) {
	t.Parallel()
	for name, isForgotten := range map[string]bool{"forgotten": true, "returns": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := countersOn(t, 2)
			ada := c.Invite("ada", api.RoleDebug)
			refusal := func() error {
				_, err := ada.Run(t.Context(), "status")
				return err
			}
			c.returnAsStaleAsFirstHost(t, func() {
				if !isForgotten {
					c.Admin.Do("revoke", "ada")
				}
			})
			rig.Check(t, c.AddCoordinators(t.Context(), 2))
			rig.Until(t, "the user is told to wait", func() bool {
				err := refusal()
				if err == nil {
					t.Fatal("the user is admitted")
				}
				return strings.Contains(err.Error(), "waits for h2")
			})
			c.Admin.Refused("earlier hosts (h2", "invite", "--user", "bob")
			if isForgotten {
				c.Admin.Do("forget", "h2")
				rig.Until(t, "the user is admitted", func() bool { return refusal() == nil })
				return
			}
			rig.Check(t, c.Hosts[1].Restart())
			c.awaitRefusal(c.Hosts[1])
			if refusal() == nil {
				t.Error("the revoked user is admitted")
			}
		})
	}
}

func TestAnOldDiskWhoseOnlyHostIsAsStaleAdmitsNoRevokedUser(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	ada := c.Invite("ada", api.RoleDebug)
	c.returnAsStaleAsFirstHost(t, func() { c.Admin.Do("revoke", "ada") })
	var showed error
	if _, err := ada.Run(t.Context(), "status"); err == nil {
		showed = errors.New("the revoked ticket works")
	}
	knownbug.Expect(t, "restore-admits-revoked", showed)
}

func TestAFounderConfirmsNothingBeforeEveryHostHasCalledOrIsForgotten(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 2)
	ada, bob := c.Invite("ada", api.RoleDebug), c.Invite("bob", api.RoleDebug)
	c.returnAsStaleAsFirstHost(t, func() {}, "--join", strings.TrimSpace(c.Admin.Do("invite", "--coordinator")))
	c.Admin.Refused("each of its earlier hosts (h2", "revoke", "ada")
	c.Admin.Do("forget", "h2")
	c.Admin.Do("revoke", "ada")
	ada.Refused("was revoked", "status")
	bob.Do("status")
}

func TestAFounderWithNoTicketDoesNotRecoverWhileItsHostsKnowOfOthers(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	founder := c.Coordinator
	own := rig.User{Client: founder.Client, T: t}
	putBack := rig.Must(founder.CopyDisk())
	rig.Check(t, founder.Restart())
	c.awaitProcesses(1)
	rig.Check(t, c.AddCoordinators(t.Context(), 2))
	c.awaitProcesses(1)
	own.Do("break", "counter", "main.serve", "--log", "later")
	for _, d := range c.Coordinators {
		d.Crash()
	}
	rig.Check(t, putBack())
	rig.Check(t, founder.RestartInPlaceOfTicket())
	c.awaitRefusal(c.Hosts...)
	own.Refused("knows of several coordinators", "recover")
	if t.Failed() {
		return
	}
	rig.Check(t, founder.RestartInPlaceOfTicket("--alone"))
	if recovery := c.recoverWith(c.Hosts...); recovery.Breakpoints != 1 {
		t.Errorf("it says %+v", recovery)
	}
}

func TestAFounderWhoseOnlyHostIsAsStaleConfirmsNothing(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	own := rig.User{Client: c.Coordinator.Client, T: t}
	c.Invite("ada", api.RoleDebug)
	c.returnAsStaleAsFirstHost(t, func() {
		rig.Check(t, c.AddCoordinators(t.Context(), 2))
		for _, d := range c.Coordinators {
			d.Crash()
		}
	})
	var showed error
	if _, err := own.Run(t.Context(), "revoke", "ada"); err == nil {
		showed = errors.New("it has confirmed a revocation, which it drops when the other two return")
	}
	knownbug.Expect(t, "old-founder-confirms-and-loses", showed)
}

func TestAHostThatWasLostOnAFullDiskIsNamedAfterARestart(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 2)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	rig.FillDisk(t, c.Coordinator.Pid)
	<-c.send(0, "refused", "")
	crashAgent(t, c.Hosts[0])
	c.Admin.Do("forget", "h1")
	c.Admin.Do("break", "counter", "main.serve", "--log", "h2 has the new roster")
	rig.Check(t, c.Coordinator.Restart())
	c.awaitNote("host h1 was lost")
}

func TestAHostThatJoinedAndWasLostOnAFullDiskIsToldOfAfterARestart(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	newcomer := rig.Must(c.AddHost(t.Context())) // its ticket needs the disk
	joinAndVanish := func() {
		c.awaitHost(newcomer.Name)
		crashAgent(t, newcomer)
		_, _ = c.Admin.Run(t.Context(), "forget", newcomer.Name) // an idle host may have been dropped already
		c.awaitStatus("it has left", func(s api.Status) bool { return len(s.Hosts) == 1 })
	}
	joinAndVanish()
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	rig.FillDisk(t, c.Coordinator.Pid)
	rig.Check(t, newcomer.LoseDisk())
	rig.Check(t, newcomer.Restart())
	joinAndVanish()
	c.Admin.Do("break", "counter", "main.serve", "--log", "h1 has the new roster")
	rig.Check(t, c.Coordinator.Restart())
	c.awaitNote("host of unknown name was lost")
}
