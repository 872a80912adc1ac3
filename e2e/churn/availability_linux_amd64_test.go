package churn

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/fleettest"
)

// These tests log the figures for three coordinators that need machines of their own.

var rounds = flag.Int("rounds", 1, "how many times each fault of a fleet with three coordinators is made")

// A triple is a site whose coordinators each have a machine and a file system, by address. The hub has none.
type triple struct {
	*site
	coordinators map[string]*machine
}

func newTriple(t *testing.T, args ...string) triple { return tripleOf(newSite(t, args...), args...) }

func tripleOf(first *site, args ...string) triple {
	s, t := triple{first, map[string]*machine{}}, first.T
	ticket := strings.TrimSpace(s.admin.Do("invite", "--coordinator"))
	for n := 91; n <= 93; n++ {
		if n == 93 {
			s.awaitReady()
			s.signal(s.hub, "KILL", rig.Lull())
			s.until("led by another", func(api.Status) bool { return true })
			s.admin.Do("forget", "10.9.0.100:7000")
			ticket = strings.TrimSpace(s.admin.Do("invite", "--coordinator"))
		}
		m, address := s.plugInAs(fmt.Sprint("c", n), n), fmt.Sprintf("10.9.0.%d:7000", n)
		s.shell(m, fmt.Sprintf("truncate -s 512M %[1]s && mkfs.ext4 -q %[1]s && mkdir -p %[2]s && mount -o loop %[1]s %[2]s && chmod 700 %[2]s", t.TempDir()+"/disk", m.Home))
		s.start(m, append([]string{"coordinator", "--listen", address, "--join", ticket}, args...)...)
		s.coordinators[address] = m
	}
	s.awaitReady()
	return s
}

// awaitReady returns the leader's machine.
func (s triple) awaitReady() *machine {
	status := s.until("led by one of three", func(status api.Status) bool {
		return len(status.Coordinators) == 3 && !slices.ContainsFunc(status.Coordinators, func(c api.Coordinator) bool { return !c.Ready })
	})
	return s.coordinators[status.Address]
}

// stallDisk makes every write to a coordinator's home hang.
func (s triple) stallDisk(m *machine) (mend func()) {
	s.shell(m, fmt.Sprintf("mountpoint -q %[1]s && fsfreeze --freeze %[1]s", m.Home))
	mend = sync.OnceFunc(func() { s.shell(m, "fsfreeze --unfreeze "+m.Home) })
	s.Cleanup(mend)
	return mend
}

func (s triple) cutOff(m *machine) (mend func()) {
	s.setCable(m, false)
	return func() { s.setCable(m, true) }
}

func (s *site) succeeds(command ...string) bool {
	_, err := s.hub.Run(s.Context(), command...)
	return err == nil
}

func TestALeaderThatIsCutOffOrWhoseDiskHangsIsReplaced(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(triple, *machine) func(){"cut off": triple.cutOff, "disk hangs": triple.stallDisk} {
		t.Run(name, func(t *testing.T) {
			s := newTriple(t)
			s.engage()
			s.admin.Do("break", "ticker", "main.tick", "--log", "{now}")
			var commands, stops []time.Duration
			for range *rounds {
				mend := strike(s, s.awaitReady())
				struck := time.Now()
				rig.Until(t, "a command that writes succeeds", func() bool { return s.succeeds("catch-up", "--stop") })
				commands = append(commands, time.Since(struck).Round(10*time.Millisecond))
				rig.Until(t, "the fleet pauses", func() bool { return s.succeeds("pause") })
				stops = append(stops, time.Since(struck).Round(10*time.Millisecond))
				s.admin.Do("continue")
				mend()
			}
			t.Logf("commands worked after %v, and stops after %v", slices.Sorted(slices.Values(commands)), slices.Sorted(slices.Values(stops)))
			s.awaitReady()
			s.stopAtHit(4)
		})
	}
}

// captures reports whether a new capture can be set, and read within 5 s.
func (s *site) captures() bool {
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Second)
	defer cancel()
	set, err := fleettest.Ask[api.Breakpoint](ctx, s.hub.Client, "break", "ticker", "main.tick", "--capture", "--times", "1")
	for ; err == nil; notify.Sleep(ctx, 100*time.Millisecond) {
		var list api.HitList
		list, err = fleettest.Ask[api.HitList](ctx, s.hub.Client, "hits", "--breakpoint", fmt.Sprint(set.ID))
		if err == nil && len(list.Hits) > 0 {
			return s.succeeds("stack", "--hit", list.Hits[0].ID)
		}
	}
	s.Logf("no capture: %v", err)
	return false
}

func TestAHostIsDestroyedEachMinute(t *testing.T) {
	t.Parallel()
	t.Run("gone-check", func(t *testing.T) {
		p := newPlatform(t)
		newTriple(t, p.flag()).loseAHostEachMinute(p)
	})
	t.Run("fence", func(t *testing.T) { tripleOf(newFencingSite(t)).loseAHostEachMinute(newPlatform(t)) })
}

func (s triple) loseAHostEachMinute(p platform) {
	t := s.T
	s.run(s.victim, ":8000")
	s.engage()
	ctx, stop := context.WithCancel(t.Context())
	var users sync.WaitGroup
	defer users.Wait()
	defer stop()
	// A try counts for the time until the next, so one that waits out a fault hides none of it.
	keepTrying := func(what string, limit time.Duration, try func() bool) {
		var good time.Duration
		began := time.Now()
		for ctx.Err() == nil {
			tried := time.Now()
			isGood := try() && time.Since(tried) < limit
			notify.Sleep(ctx, 500*time.Millisecond)
			if isGood {
				good += time.Since(tried)
			}
		}
		t.Logf("%s were available %.1f%% of the time", what, 100*good.Seconds()/time.Since(began).Seconds())
	}
	users.Go(func() {
		keepTrying("stops", time.Second, func() bool { return s.succeeds("pause") && s.succeeds("continue") })
	})
	users.Go(func() { keepTrying("captures", 5*time.Second, s.captures) })
	for n := range *rounds {
		next := time.Now().Add(time.Minute)
		p.destroyVictim(s.site)
		s.until("rid of it", func(status api.Status) bool { return !hasHost(status, s.victim.name) })
		s.victim = s.addHost(5 + n)
		s.run(s.victim, ":8000")
		time.Sleep(time.Until(next))
	}
	stop()
	users.Wait()
	s.succeeds("continue") // the last try may have left a hold
	s.stopAtHit(4)
}
