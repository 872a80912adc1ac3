package churn

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// awaitLog waits until a machine logs something, and fails if h4's service is no longer listed by then.
func (s *site) awaitLog(m *machine, text string) {
	s.Helper()
	status := s.until("sure that "+text, func(status api.Status) bool {
		log, _ := os.ReadFile(m.Home + ".log")
		return strings.Contains(string(log), text) || !runsOn(status, s.victim)
	})
	if !runsOn(status, s.victim) {
		s.Fatal("the fleet has forgotten h4, which still serves")
	}
}

func TestAnotherMachineGetsABusyHostsNameOnlyOnceThatHasLeft(t *testing.T) {
	s := newSite(t)
	s.run(s.victim, ":8000")
	s.signal(s.victim, "STOP", rig.Lull())
	s.signal(s.victim, "KILL", rig.Lull())
	namesake := s.plugIn(5)
	s.start(namesake, "agent", "--name", "h4", "--join", strings.TrimSpace(s.admin.Do("invite", "--host")))
	s.awaitLog(namesake, "lull forget h4")
	s.admin.Do("forget", "h4")
	s.until("joined by the other h4", func(status api.Status) bool { return hasHost(status, "h4") })
}

func TestAHostThatServesInALaterBootIsKept(t *testing.T) {
	p := newPlatform(t)
	s := newSite(t, p.flag())
	s.run(s.victim, ":8000")
	s.shell(s.hub, "ip link del h4")
	disk, firstBoot := rig.Must(os.ReadFile(s.victim.database())), s.victim.bootID
	s.victim.destroy()
	s.victim = s.plugIn(4)
	rig.Check(t, errors.Join(os.MkdirAll(filepath.Dir(s.victim.database()), 0o700), os.WriteFile(s.victim.database(), disk, 0o600)))
	s.shell(s.victim, "ip route add 10.9.0.100 via 10.9.0.99")
	s.startAgent(s.victim)
	s.launch(s.victim, ":8000")
	rig.Until(t, "its service runs", func() bool { return s.listens(s.victim) })
	rig.Check(t, os.WriteFile(p.file(firstBoot), nil, 0o600))
	s.awaitLog(s.hub, "to start services in boot "+s.victim.bootID)
	p.destroyVictim(s)
	s.until("rid of h4", func(status api.Status) bool { return !hasHost(status, "h4") })
}

func TestAHostThatIsDestroyedAsItJoinsLeaves(t *testing.T) {
	s := newSite(t)
	s.destroyVictim()
	s.until("rid of h4", func(status api.Status) bool { return !hasHost(status, "h4") })
}

func TestAnIdleHostThatIsLostWithTheLeaderLeaves(t *testing.T) {
	s := newTriple(t)
	leader := s.awaitReady()
	time.Sleep(4 * time.Second) // twice as long as a host must have been idle
	s.destroyVictim()
	leader.destroy()
	s.until("rid of h4", func(status api.Status) bool { return !hasHost(status, "h4") })
	s.admin.Do("pause")
}
