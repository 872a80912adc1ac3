package sharing

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// In these tests a lone coordinator loses its disk, and goes on from a backup or from `lull recover`, while some agents are away.

// A rewind takes the coordinator back to an earlier moment. Of the agents, only those that it is given run afterwards.
type rewind func(present ...*fleettest.Host)

// eachRewind runs a test with either way. The test calls mark at the moment to go back to.
func eachRewind(t *testing.T, test func(t *testing.T, c counters, mark func() rewind)) {
	t.Parallel()
	for _, way := range []string{"restore", "recover"} {
		t.Run(way, func(t *testing.T) {
			c := startCounters(t)
			test(t, c, func() rewind { return c.markFor(way) })
		})
	}
}

func (c counters) markFor(way string) rewind {
	backup, key := c.saveBackup(), rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity()))
	return func(present ...*fleettest.Host) {
		for _, host := range c.Hosts {
			select {
			case <-host.Exited():
			default:
				crashAgent(c.T.(*testing.T), host)
			}
		}
		if way == "restore" {
			rig.Check(c.T, c.Coordinator.LoseDisk())
			rig.Check(c.T, c.Coordinator.RestartWith("--restore", backup))
		} else {
			c.loseDatabase(key)
		}
		for _, host := range present {
			rig.Check(c.T, host.Restart())
		}
		if way == "recover" {
			c.recoverWith(present...)
		}
		c.awaitStatus("it has gone back", func(s api.Status) bool { return s.Gap != "" && len(s.Processes) == len(present) })
	}
}

func TestARewoundCoordinatorAdmitsNoRevokedUser(t *testing.T) {
	eachRewind(t, func(t *testing.T, c counters, mark func() rewind) {
		ada, stale, aware := c.Invite("ada", api.RoleDebug), c.Hosts[0], c.Hosts[1]
		goBack := mark()
		crashAgent(t, stale)
		c.Admin.Do("revoke", "ada")
		goBack(aware)
		ada.Refused("was revoked", "status")
		rig.Check(t, stale.Restart())
		c.awaitProcesses(2)
		ada.Refused("was revoked", "status")
		c.Invite("ada", api.RoleDebug).Do("status")
	})
}

func TestRevokingAfterARewindEndsATicketThatOnlyAnAbsentHostKnows(t *testing.T) {
	eachRewind(t, func(t *testing.T, c counters, mark func() rewind) {
		stale, aware := c.Hosts[0], c.Hosts[1]
		c.Invite("ada", api.RoleDebug)
		goBack := mark()
		crashAgent(t, stale)
		c.Admin.Do("revoke", "ada")
		ada := c.Invite("ada", api.RoleDebug)
		goBack(stale)
		c.Admin.Do("revoke", "ada")
		rig.Check(t, aware.Restart())
		c.awaitProcesses(2)
		ada.Refused("was revoked", "status")
		c.Invite("ada", api.RoleDebug).Do("status")
	})
}

func TestARewoundCoordinatorAdmitsNoRevokedHost(t *testing.T) {
	eachRewind(t, func(t *testing.T, c counters, mark func() rewind) {
		aware, revoked := c.Hosts[0], c.Hosts[1]
		crashAgent(t, revoked)
		c.rejoin(revoked, "--label", "leaked")
		goBack := mark()
		crashAgent(t, revoked)
		c.Admin.Do("revoke", "--host", "--label", "leaked")
		goBack(aware)
		rig.Check(t, revoked.RestartInPlaceOfTicket()) // so it uses the one that it has stored
		c.awaitStatus("the host is refused", func(s api.Status) bool {
			if len(s.Processes) > 1 {
				t.Fatal("a host has joined with a revoked ticket")
			}
			return bytes.Contains(rig.Must(os.ReadFile(revoked.Home+".log")), []byte("was revoked"))
		})
	})
}

func TestAHostThatMissedARewindTakesTheFleetsBreakpoints(t *testing.T) {
	eachRewind(t, func(t *testing.T, c counters, mark func() rewind) {
		away := c.Hosts[0]
		c.Admin.Do("break", "counter", "main.serve", "--log", "before")
		goBack := mark()
		c.Admin.Do("break", "counter", "main.serve", "--log", "cleared")
		crashAgent(t, away)
		_, _ = c.Run(t.Context(), "clear", "2") // it names the host that is away
		goBack(c.Hosts[1])
		for _, message := range []string{"during 1", "during 2"} {
			c.Admin.Do("break", "counter", "main.serve", "--log", message)
		}
		rig.Check(t, away.Restart())
		c.awaitProcesses(2)
		c.Admin.Do("break", "counter", "main.serve", "--log", "later")
		want := []string{"before", "during 1", "during 2", "later"}
		if got := c.logMessages(); !slices.Equal(got, want) {
			t.Fatalf("the breakpoints are %q", got)
		}
		<-c.send(0, "word", "")
		var got []string
		for _, hit := range awaitHits(c.Admin, len(want)) {
			got = append(got, hit.Message)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("the hits are %q", got)
		}
	})
}
