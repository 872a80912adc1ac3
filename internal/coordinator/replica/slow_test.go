package replica

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

func TestMembersWithSlowDisksElectALeader(t *testing.T) {
	g := newGroup(t, 3, 0)
	leader, _ := g.leader()
	others := slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n == leader })
	var hogs sync.WaitGroup
	defer hogs.Wait()
	slow, speedUp := context.WithCancel(t.Context())
	defer speedUp()
	for _, n := range others {
		log := n.member.Load().log.Load().db
		hogs.Go(func() {
			for slow.Err() == nil {
				_ = log.Update(func(*store.Tx) { notify.Sleep(slow, 3*electionTimeout/2) }) // it changes nothing
			}
		})
	}
	leader.isolate()
	g.until("one is elected", func() bool {
		return slices.ContainsFunc(others, func(n *node) bool { return n.member.Load().Leader() == n.address })
	})
	speedUp()
	g.confirm("after")
}

func TestTheStoredTermIsAheadOnlyWhileElectionsFail(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	m := must.Get(Open(Config{State: must.Get(store.Open(filepath.Join(dir, "state"), store.Migration{})), LogPath: filepath.Join(dir, "log"), Seeds: []string{"other"}}))
	defer m.close()
	log := m.log.Load()
	log.abstain(5)
	expect := func(term, want uint64) {
		t.Helper()
		must.Succeed(t, log.SetUint64([]byte(currentTermKey), term))
		stored, told := must.Get(store.Read(log.db, storedTerm)), must.Get(log.standing(position{})).Term
		if stored != want || told != term {
			t.Errorf("in term %d it tells others %d, and has stored %d; want %d stored", term, told, stored, want)
		}
	}
	expect(5, 5)
	expect(6, 6)
	expect(7, 7+reservedTerms)
	expect(8, 7+reservedTerms)
	must.Succeed(t, log.StoreLog(&raft.Log{Index: 1, Term: 8, Type: raft.LogNoop}))
	expect(8, 8)
	expect(9, 9)
	log.raising.RLock() // as in takeHeartbeat
	defer log.raising.RUnlock()
	expect(9, 9)
}

func TestAJoinerThatIsAlwaysAnEntryBehindGetsItsVote(t *testing.T) {
	g := newGroup(t, 1, 0)
	founder := g.nodes[0]
	admit := founder.refuse(func(_, call string) bool { return call == "admit" })
	g.add().meddle(func(w http.ResponseWriter, r *http.Request, member http.Handler) {
		if term := founder.term(); term != nil && term.IsAlone() && filepath.Base(r.URL.Path) != "standing" {
			var isSaved atomic.Bool
			term.DB.Post(func(tx *store.Tx) { facts.Put(tx, "load", "true") }, func(error) { isSaved.Store(true) })
			for !isSaved.Load() && term.IsAlone() { // once the joiner votes, a change needs this very call
				time.Sleep(time.Millisecond)
			}
		}
		member.ServeHTTP(w, r)
	})
	admit()
	g.awaitReady(2)
}

func TestAMemberThatAnswersSlowlyIsReady(t *testing.T) {
	g := newGroup(t, 2, 0)
	for _, n := range g.nodes {
		n.meddle(func(w http.ResponseWriter, r *http.Request, member http.Handler) {
			if filepath.Base(r.URL.Path) == "standing" {
				time.Sleep(3 * pollPeriod)
			}
			member.ServeHTTP(w, r)
		})
	}
	g.awaitReady(2)
}

func TestAnOldConnectionsFailureTurnsNoJoinerAway(t *testing.T) {
	g := newGroup(t, 1, 0)
	founder := g.nodes[0].member.Load()
	g.nodes[0].refuse(func(_, call string) bool { return call == "admit" })
	joiner := g.add()
	g.until("it answers", func() bool { return joiner.routes.Load() != nil })
	founder.mu.Lock()
	founder.clients[route{address: joiner.address}] = founder.dial("127.0.0.1:0")
	founder.mu.Unlock()
	if _, err := founder.admit(t.Context(), joiner.address); rpc.CodeOf(err) == rpc.Invalid {
		t.Errorf("it is refused for good: %v", err)
	}
}

func TestTwoSlowWritesInARowAreNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := must.Get(store.Open(filepath.Join(t.TempDir(), "state"), store.Migration{}))
		m := must.Get(Open(Config{State: db}))
		defer m.close()
		slow := func(*store.Tx) {
			if time.Sleep(stallLimit * 3 / 4); m.isSilent() {
				t.Error("the member has fallen silent")
			}
		}
		db.Post(slow, func(error) {})
		synctest.Wait()
		must.Succeed(t, m.write(db, slow))
	})
}
