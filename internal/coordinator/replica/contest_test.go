package replica

import (
	"strings"
	"testing"
)

func TestAWorkingFleetOutlivesAnEraThatWasBegunByMistake(t *testing.T) {
	t.Parallel()
	for name, hosts := range map[string]int32{"with no host": 0, "with a host that was cut off too": 1} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 3, 0)
			for _, n := range g.nodes {
				n.hosts.Store(hosts)
			}
			stray := g.followers()[0]
			heal := stray.isolate()
			stray.stop()
			stray.detach()
			stray.seeds = nil
			stray.start()
			g.until("it leads", func() bool { return stray.term() != nil && stray.member.Load().isProven() == (hosts > 0) })
			g.confirm("meanwhile")
			heal()
			g.until("it gives up", func() bool { return *stray.failure.Load() != nil })
			if err := *stray.failure.Load(); !strings.Contains(err.Error(), "still leads this fleet") {
				t.Errorf("it says %v", err)
			}
			leader, _ := g.leader()
			if stray.seeds = []string{leader.address}; hosts > 0 {
				stray.dir = t.TempDir()
			}
			stray.start()
			g.awaitReady(3)
			g.expectEverywhere("meanwhile")
		})
	}
}

// Those two need no answer from the survivor to elect a leader.
func TestAnEarlierErasLeaderWithNoHostsGivesWay(t *testing.T) {
	g := newGroup(t, 3, 0)
	survivor := g.followers()[0]
	heal := survivor.isolate()
	survivor.stop()
	survivor.detach()
	survivor.hosts.Store(1)
	survivor.start()
	g.until("a change of the survivor's is confirmed", func() bool {
		term := survivor.term()
		return term != nil && term.member.isProven() && facts.Save(term.DB, "after", "true") == nil
	})
	heal()
	for _, n := range g.nodes {
		g.until("it has the change", func() bool { return n.has("after") })
	}
	g.awaitReady(3)
}
