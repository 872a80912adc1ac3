package replica

import (
	"errors"
	"testing"
	"time"
)

func TestNoAnswerRestsOnTheLease(t *testing.T) {
	g := newGroup(t, 1, 0)
	g.nodes[0].stop()
	g.lease = 24 * time.Hour
	g.nodes[0].start()
	g.add()
	g.add()
	g.awaitReady(3)
	old, term := g.leader()
	heal := old.isolate()
	g.confirm("the new leader's")
	if !term.raft.leadsIn(term.number) {
		t.Fatal("the old leader has stepped down within its lease")
	}
	results := make(chan error)
	go func() { results <- term.Verify() }()
	last := term.raft.LastIndex()
	go func() { results <- facts.Save(term.DB, "the old leader's", "true") }()
	g.until("it has stored its entry", func() bool { return term.raft.LastIndex() > last || term.Ctx.Err() != nil })
	heal()
	for range 2 {
		if err := <-results; !errors.Is(err, ErrDeposed) {
			t.Errorf("the old leader's read or write gave %v", err)
		}
	}
	g.expectEverywhere("the new leader's")
	for _, n := range g.nodes {
		if n.has("the old leader's") {
			t.Errorf("%s has applied the old leader's change", n.address)
		}
	}
}
