package churn

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

// A platform is a folder, with a file for each boot that has ended, and a list of the questions that it was asked.
type platform string

func newPlatform(t *testing.T) platform {
	p := platform(t.TempDir())
	rig.Check(t, os.WriteFile(p.file("check.sh"), []byte(`cd "$(dirname "$0")" && echo "$1 $3" >>asked && test -e "$3"`), 0o600))
	return p
}

func (p platform) file(name string) string { return filepath.Join(string(p), name) }

func (p platform) flag() string { return "--gone-check=sh " + p.file("check.sh") }

func (p platform) destroyVictim(s *site) time.Time {
	lost := s.destroyVictim()
	rig.Check(s, os.WriteFile(p.file(s.victim.bootID), nil, 0o600))
	return lost
}

func hasHost(status api.Status, name string) bool {
	return slices.ContainsFunc(status.Hosts, func(host api.Host) bool { return host.Name == name })
}

func TestAPauseOutlastsAHostThatThePlatformCallsGone(t *testing.T) {
	p := newPlatform(t)
	s := newSite(t, p.flag())
	s.run(s.victim, ":8000")
	s.engage()
	s.admin.Do("pause")
	before := s.admin.Print("main.now", "--process", "ticker-h1")
	p.destroyVictim(s)
	s.until("rid of h4", func(status api.Status) bool { return !hasHost(status, "h4") })
	time.Sleep(7 * time.Second) // the pause would have lapsed by now
	if status := rig.Ask[api.Status](s.admin, "status"); status.State != api.Paused {
		t.Fatalf("the pause has ended: %s", status.Notice)
	}
	if after := s.admin.Print("main.now", "--process", "ticker-h1"); after != before {
		t.Errorf("a ticker ran on from %s to %s", before, after)
	}
	s.admin.Do("continue")
	s.stopAtHit(3)
}

func TestAHostThatThePlatformStillRunsIsKept(t *testing.T) {
	p := newPlatform(t)
	s := newSite(t, p.flag())
	s.run(s.victim, ":8000")
	s.engage()
	s.setCable(s.victim, false)
	s.expectKept("may be only cut off")
	if asked, _ := os.ReadFile(p.file("asked")); !strings.Contains(string(asked), "h4 "+s.victim.bootID) {
		t.Errorf("the platform was asked about %q", asked)
	}
	s.expectDropped(p.destroyVictim(s), "--gone-check says")
}

func TestAHostWhoseAddressIsReusedIsDropped(t *testing.T) {
	s := newFencingSite(t)
	s.run(s.victim, ":8000")
	s.engage()
	s.destroyVictim()
	next := s.plugInAs("next", 4)
	s.startAgent(next)
	s.run(next, ":8000")
	s.until("rid of h4", func(status api.Status) bool { return !hasHost(status, "h4") })
	s.stopAtHit(4)
}

func TestAHostThatIsLostWithTheLeaderJustAfterItsFirstServiceIsFenced(t *testing.T) {
	s := newFencingSite(t)
	s.run(s.victim, ":8000")
	s.signal(s.hub, "KILL", rig.Lull())
	s.destroyVictim()
	s.startCoordinator()
	ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
	defer cancel()
	var showed error
	if _, err := s.hub.Until(ctx, func(status api.Status) bool { return !hasHost(status, "h4") }); err != nil {
		showed = errors.New("the destroyed host stays on the roster")
	}
	knownbug.ExpectSometimes(t, "new-host-lost-with-leader-stays", showed)
}

func TestAHostThatIsDestroyedInAnOutageIsDropped(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"gone-check", "fence"} {
		t.Run(way, func(t *testing.T) {
			p, flags := newPlatform(t), []string(nil)
			if way == "gone-check" {
				flags = append(flags, p.flag())
			}
			s := openSite(t, way == "fence", flags)
			if s.run(s.victim, ":8000"); way == "fence" {
				s.awaitFootprints()
			}
			s.signal(s.hub, "KILL", rig.Lull())
			p.destroyVictim(s)
			s.startCoordinator(flags...)
			s.until("rid of h4", func(status api.Status) bool { return !hasHost(status, "h4") })
			s.admin.Do("hits")
			s.engage()
			s.stopAtHit(3)
		})
	}
}

func TestAStopThatALostHostEndsIsKept(t *testing.T) {
	s := newSite(t)
	s.run(s.victim, ":8000")
	s.start(s.hosts[0], "run", "--group", "other", "--name", "other", "--", ticker())
	s.until("joined by it", func(status api.Status) bool { return len(status.Processes) == 4 })
	s.admin.Do("break", "other", "main.tick", "--times", "1")
	s.admin.Wait()
	hit, want := rig.Ask[api.Status](s.admin, "status").Hit.ID, s.admin.Print("main.now")
	s.destroyVictim()
	status := s.until("running", func(status api.Status) bool { return status.State == api.Running && len(status.Jobs) == 0 })
	if !strings.Contains(status.Notice, "its stop was kept") {
		t.Fatalf("the notice is %q", status.Notice)
	}
	if got := s.admin.Print("main.now", "--hit", hit, "--process", "other"); got != want {
		t.Errorf("the snapshot has %s, and the stop had %s", got, want)
	}
}
