package replica

import (
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
)

// With one follower away, the other's disk is no majority by itself.
func TestAnEntryIsSentBeforeItsLeaderHasStoredItButIsNotCommitted(t *testing.T) {
	g := newGroup(t, 3, 0)
	g.confirm("before")
	leader, term := g.leader()
	away, follower := g.followers()[0], g.followers()[1]
	heal := away.isolate()
	last := leader.member.Load().raft.Load().LastIndex()
	held, release := make(chan struct{}), make(chan struct{})
	leader.member.Load().log.Load().db.Post(func(*store.Tx) { close(held); <-release }, func(error) {})
	<-held
	if facts.Save(term.DB, "early", "true") == nil { // it ends when the leader has fallen silent
		t.Error("the change was confirmed with one copy on a disk")
	}
	if must.Get(follower.member.Load().log.Load().LastIndex()) <= last {
		t.Error("the follower was not sent the entry")
	}
	if leader.has("early") || follower.has("early") {
		t.Error("the entry was applied with one copy on a disk")
	}
	close(release)
	heal()
	g.confirm("after")
	g.expectEverywhere("before", "after")
}
