package replica

import (
	"slices"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

func (g *group) awaitAbsence(of *node) {
	g.t.Helper()
	for _, n := range g.nodes {
		g.until("it is absent", func() bool { return n == of || len(n.member.Load().state.position().Members.Servers) == 2 })
	}
	_, term := g.leader()
	if all := term.Coordinators(g.t.Context()); !slices.Contains(all, api.Coordinator{Address: of.address}) {
		g.t.Errorf("the coordinators are shown as %+v", all)
	}
}

// The founder has no ticket with which to ask for its place again.
func TestTheOthersRestartWhileOneIsAbsent(t *testing.T) {
	g := newGroup(t, 3, 0)
	founder, survivors := g.nodes[0], g.nodes[1:]
	founder.stop()
	g.awaitAbsence(founder)
	for _, n := range survivors {
		g.confirm("before " + n.address)
		n.stop()
		n.dir, n.seeds = t.TempDir(), []string{founder.address}
		n.start()
		g.until("it has caught up", func() bool { return n.has("before " + n.address) })
	}
	founder.start()
	g.awaitReady(3)
	g.expectEverywhere("before "+survivors[0].address, "before "+survivors[1].address)
}

func TestAnAbsentMemberThatWasCutOffVotesAgain(t *testing.T) {
	g := newGroup(t, 3, 0)
	cut, _ := g.leader()
	heal := cut.isolate()
	g.awaitAbsence(cut)
	g.confirm("meanwhile")
	heal()
	g.awaitReady(3)
	g.expectEverywhere("meanwhile")
	g.nodes[(slices.Index(g.nodes, cut)+1)%3].stop()
	g.confirm("with its vote")
}

func TestAnAbsentMemberIsReplacedOrForgotten(t *testing.T) {
	t.Parallel()
	for way, size := range map[string]int{"replaced": 3, "forgotten": 2} {
		t.Run(way, func(t *testing.T) {
			g := newGroup(t, 3, 0)
			gone := g.nodes[0]
			gone.stop()
			g.awaitAbsence(gone)
			g.nodes = g.nodes[1:]
			if _, term := g.leader(); way == "forgotten" {
				must.Succeed(t, term.Forget(t.Context(), gone.address))
			} else {
				g.add()
			}
			g.awaitReady(size)
			gone.start()
			g.until("it gives up", func() bool { return *gone.failure.Load() != nil })
		})
	}
}

func TestAReplacementThatComesEarlyWaitsForThePlace(t *testing.T) {
	g := newGroup(t, 3, 0)
	g.confirm("before")
	gone := g.nodes[0]
	gone.stop()
	g.nodes = g.nodes[1:]
	g.until("the leader misses it", func() bool {
		_, term := g.leader()
		term.member.mu.Lock()
		defer term.member.mu.Unlock()
		last, polled := term.member.answers[gone.address]
		return polled && last.Last.Index == 0 // no answer
	})
	g.add()
	g.awaitReady(3)
	g.expectEverywhere("before")
}
