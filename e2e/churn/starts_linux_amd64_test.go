package churn

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/home"
)

// lagOf is how far behind real time the clock of a program that starts on a machine is, at least and at most.
func (s *site) lagOf(m *machine) (least, most time.Duration) {
	before := time.Now()
	theirs := time.Unix(0, rig.Must(strconv.ParseInt(strings.TrimSpace(rig.Must(m.Run(s.Context(), "run", "--group", "date", "--", "date", "+%s%N"))), 10, 64)))
	return before.Sub(theirs), time.Since(theirs)
}

// database is the path of a machine's, whose home may be in its own /dev/shm.
func (m *machine) database() string {
	return proc.Path(m.init.Process.Pid, "root") + home.Home(m.Home).AgentDB()
}

func TestFirstServiceAfterARebootHasTheFleetsClock(t *testing.T) {
	s := newSite(t)
	ticket := strings.TrimSpace(s.admin.Do("invite", "--host"))
	s.admin.Do("pause")
	time.Sleep(3 * time.Second)
	s.admin.Do("continue")
	s.until("running freely", func(status api.Status) bool { return !status.Clock.Engaged && status.Clock.Rate == 1 })
	s.signal(s.hub, "KILL", rig.Lull())
	s.setCable(s.victim, false)
	s.shell(s.hub, "ip link del h4")
	disk := rig.Must(os.ReadFile(s.victim.database()))
	s.victim.destroy()

	s.victim = s.plugIn(4)
	rig.Check(t, errors.Join(os.MkdirAll(filepath.Dir(s.victim.database()), 0o700), os.WriteFile(s.victim.database(), disk, 0o600)))
	s.setCable(s.victim, false)
	s.start(s.victim, "agent", "--name", "h4", "--join", ticket)
	s.launch(s.victim, ":8000")
	rig.Until(t, "its service is kept waiting", func() bool {
		log, _ := os.ReadFile(s.victim.Home + ".log")
		return strings.Contains(string(log), "lull: this service waits to start")
	})
	s.setCable(s.victim, true)
	rig.Until(t, "its service runs", func() bool { return s.listens(s.victim) })
	const tolerance = 15 * time.Millisecond
	least, most := s.lagOf(s.victim)
	if fleetsLeast, fleetsMost := s.lagOf(s.hosts[0]); least > fleetsMost+tolerance || most < fleetsLeast-tolerance || most < 2*time.Second {
		t.Errorf("its clock lags by %v to %v, and the fleet's by %v to %v", least, most, fleetsLeast, fleetsMost)
	}
}

func TestMemberOnACutHostStartsArmed(t *testing.T) {
	s := newSite(t)
	s.run(s.victim, ":8001")
	s.shell(s.victim, "ip route add blackhole 10.9.0.100")
	if b := rig.Ask[api.Breakpoint](s.admin, "break", "late", "main.main", "--capture"); !slices.Equal(b.Unreached, []string{"h4"}) || !strings.Contains(b.Warning, "h4") {
		t.Errorf("the breakpoint is %+v", b)
	}
	s.start(s.victim, "run", "--group", "late", "--name", "late", "--", ticker(), ":8000")
	rig.Until(t, "it runs", func() bool { return s.listens(s.victim) })
	s.shell(s.victim, "ip route del blackhole 10.9.0.100")
	rig.Until(t, "its first pass is listed", func() bool { return len(rig.Ask[api.HitList](s.admin, "hits").Hits) == 1 })
	if b := rig.Ask[api.BreakpointList](s.admin, "breakpoints").Breakpoints[0]; b.Armed != 1 || b.Warning != "" {
		t.Errorf("the breakpoint is %+v", b)
	}
}
