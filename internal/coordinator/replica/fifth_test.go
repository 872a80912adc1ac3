package replica

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

func TestAnEraTakesTheFifthReleasesCallsOnlyFromItsMembers(t *testing.T) {
	g := newGroup(t, 1, 0)
	founder := g.nodes[0]
	g.confirm("before")
	founder.stop()
	founder.detach()
	founder.start()
	second := g.add()
	g.awaitReady(2)
	client := rpc.NewClient(founder.address, g.identity.Fingerprint, "")
	defer client.Close()
	for from, isTaken := range map[string]bool{second.address: true, "lost:1": false} {
		header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, Addr: []byte(from)}
		if _, err := appendEntries.Call(t.Context(), client, &raft.AppendEntriesRequest{RPCHeader: header}); (err == nil) != isTaken {
			t.Errorf("a call from %s gave %v", from, err)
		}
	}
}

var fifthRestores = store.Table[int64]("restores")

func missingEra(tx *store.Tx) int64 { return fifthRestores.At(tx, "last") }

// goOnAsFifth does to a stopped node's state what the fifth release's --alone did.
func (n *node) goOnAsFifth() {
	db := must.Get(store.Open(filepath.Join(n.dir, "state"), store.Migration{}))
	err := db.Update(func(tx *store.Tx) { dropMembers(tx); fifthRestores.Put(tx, "last", 5) })
	must.Succeed(n.t, errors.Join(err, db.Close()))
}

func TestAGroupWithNoEraRefusesAMemberLostBeforeItsRestore(t *testing.T) {
	g := newGroup(t, 2, 0)
	survivor, lost := g.nodes[0], g.nodes[1]
	lost.stop()
	survivor.stop()
	survivor.goOnAsFifth()
	survivor.start()
	g.nodes = g.nodes[:1]
	g.add()
	g.awaitReady(2)

	_, term := g.leader()
	client := rpc.NewClient(survivor.address, g.identity.Fingerprint, lost.address)
	defer client.Close()
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(lost.address), Addr: []byte(lost.address)}
	_, err := appendEntries.Call(t.Context(), client, &raft.AppendEntriesRequest{RPCHeader: header, Term: term.number + 100})
	if err == nil || !strings.Contains(err.Error(), errOtherEra.Error()) {
		t.Errorf("the lost member's call gave %v", err)
	}
}

// Its --alone may have been a mistake, so the others must not give way while they have no leader.
func TestALoneMembersMissingEraIsUnproven(t *testing.T) {
	g := newGroup(t, 1, 0)
	g.confirm("before")
	g.nodes[0].stop()
	g.nodes[0].goOnAsFifth()
	g.nodes[0].start()
	if _, term := g.leader(); term.member.era == 0 || term.member.isProven() {
		t.Errorf("its era is %d, and it is proven: %v", term.member.era, term.member.isProven())
	}
}

func TestAnEmptyMemberHearsTheFifthReleasesMembersOfItsEra(t *testing.T) {
	g := newGroup(t, 1, 0)
	g.confirm("before")
	g.nodes[0].stop()
	g.nodes[0].goOnAsFifth()
	g.nodes[0].start()
	fifth, empty := g.add(), g.add()
	g.awaitReady(3)
	empty.stop()
	unnamed, m := http.NewServeMux(), fifth.member.Load()
	askStanding.Handle(unnamed, 4<<10, m.Guard, func(ctx context.Context, from string) (answer, error) {
		a, err := m.answerPoll(ctx, from)
		a.Address, a.Era = "", 0
		return a, err
	})
	fifth.meddler.Store(new(meddler(func(w http.ResponseWriter, r *http.Request, routes http.Handler) {
		if strings.HasSuffix(r.URL.Path, "members/standing") {
			routes = unnamed
		}
		routes.ServeHTTP(w, r)
	})))
	empty.dir = t.TempDir()
	empty.start()
	g.expectEverywhere("before")
}

// A copy of the state from a leader of the fifth release does this to a member that was empty.
func TestAMemberWithNoEraTakesUpTheOneThatItsStateGets(t *testing.T) {
	g := newGroup(t, 2, 0)
	follower := g.followers()[0]
	must.Succeed(t, fifthRestores.Save(follower.member.Load().state.file(), "last", 5))
	g.until("it has the era", func() bool {
		m := follower.member.Load()
		return m != nil && m.era == 5
	})
}

func TestATermOfTheFifthReleaseOrARestoreEndsAStreak(t *testing.T) {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "state"), store.Migration{}))
	defer db.Close()
	must.Succeed(t, db.Update(func(tx *store.Tx) {
		for i, step := range []struct {
			take func()
			want uint64
		}{
			{func() { noteTerm(tx, 1) }, 1}, {func() { noteTerm(tx, 2) }, 1},
			{func() { lastTerm.Put(tx, "id", 3) }, 0}, {func() { noteTerm(tx, 4) }, 4},
			{func() { EndStreak(tx) }, 0}, {func() { noteTerm(tx, 5) }, 5},
		} {
			if step.take(); Streak(tx) != step.want {
				t.Errorf("after step %d the streak is %d, and not %d", i, Streak(tx), step.want)
			}
		}
	}))
}
