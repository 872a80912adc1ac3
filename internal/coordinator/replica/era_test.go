package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

// detach does to a stopped node's state what `lull coordinator --alone` does. It leaves the log, as if it were killed just then.
func (n *node) detach() {
	db := must.Get(store.Open(filepath.Join(n.dir, "state"), store.Migration{}))
	defer db.Close()
	catchUp := must.Get(Unapplied(db, filepath.Join(n.dir, "log")))
	must.Succeed(n.t, db.Update(func(tx *store.Tx) { catchUp(tx); Detach(tx, 0) }))
}

func (n *node) hasNoLog() bool {
	_, err := os.Stat(filepath.Join(n.dir, "log"))
	return errors.Is(err, fs.ErrNotExist)
}

func TestMembersOfAnEarlierEraGiveWay(t *testing.T) {
	t.Parallel()
	for _, second := range []string{"old", "empty"} {
		t.Run(second, func(t *testing.T) {
			g := newGroup(t, 3, 0)
			g.confirm("before")
			g.expectEverywhere("before")
			survivor := g.nodes[0]
			survivor.stop()
			g.confirm("given up")
			g.nodes[1].stop()
			g.nodes[2].stop()
			survivor.detach()
			survivor.hosts.Store(1)
			survivor.start()
			g.confirm("after")
			if second == "empty" {
				g.nodes[1].dir = t.TempDir()
			}
			g.nodes[2].start()
			g.nodes[1].start()
			g.awaitReady(3)
			g.expectEverywhere("before", "after")
			if g.nodes[2].has("given up") {
				t.Error("a member has kept the earlier era's state")
			}
		})
	}
}

func TestASurvivorKeepsWhatOnlyItsLogHas(t *testing.T) {
	g := newGroup(t, 2, 0)
	g.confirm("applied")
	g.expectEverywhere("applied")
	leader, _ := g.leader()
	survivor, copied := g.followers()[0], t.TempDir()
	survivor.stop()
	must.Succeed(t, os.CopyFS(copied, os.DirFS(survivor.dir)))
	survivor.start()
	g.confirm("stored")
	survivor.stop()
	leader.stop()
	must.Succeed(t, os.Rename(filepath.Join(copied, "state"), filepath.Join(survivor.dir, "state")))
	survivor.detach()
	survivor.start()
	g.nodes = []*node{survivor}
	g.expectEverywhere("applied", "stored")
}

func TestACopyOfTheFoundersHomeJoinsIt(t *testing.T) {
	g := newGroup(t, 1, 0)
	g.confirm("before")
	founder := g.nodes[0]
	founder.stop()
	clone := g.add()
	clone.stop()
	clone.dir = t.TempDir()
	must.Succeed(t, os.CopyFS(clone.dir, os.DirFS(founder.dir)))
	clone.start()
	g.until("the copy waits", func() bool {
		if clone.term() != nil {
			t.Fatal("the copy leads")
		}
		m := clone.member.Load()
		return m != nil && strings.Contains(m.Problem(), founder.address)
	})
	founder.start()
	g.awaitReady(2)
	g.confirm("after")
	g.expectEverywhere("before", "after")
}

func TestAnAddressThatReachesTheLeaderIsNoNewMember(t *testing.T) {
	g := newGroup(t, 2, 0)
	leader, _ := g.leader()
	_, err := leader.member.Load().admit(t.Context(), strings.Replace(leader.address, "127.0.0.1", "localhost", 1))
	if rpc.CodeOf(err) != rpc.Invalid || !strings.Contains(err.Error(), "leads to the coordinator "+leader.address) {
		t.Errorf("it got %v", err)
	}
}

func TestAJoinerThatWasDroppedAsksAgain(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"second": 1, "third": 2} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, size, 0)
			g.confirm("before")
			founder := g.nodes[0]
			admit := founder.refuse(func(_, call string) bool { return call == "admit" })
			joiner := g.add()
			var isCalled atomic.Bool
			take := joiner.refuse(func(_, call string) bool {
				isCalled.CompareAndSwap(false, call == "append")
				return call != "standing"
			})
			admit()
			g.until("it has passed its gate", func() bool { return isCalled.Load() && joiner.member.Load().raft.Load() != nil })
			heal := joiner.isolate()
			g.awaitReady(size)
			if size == 1 {
				g.until("the founder is alone again", founder.hasNoLog)
			}
			g.confirm("meanwhile")
			take()
			heal()
			g.awaitReady(size + 1)
			g.expectEverywhere("before", "meanwhile")
		})
	}
}

func TestAMemberThatOnlyTheLeaderMissesKeepsItsVote(t *testing.T) {
	g := newGroup(t, 3, 0)
	leader, _ := g.leader()
	missed, third := g.followers()[0], g.followers()[1]
	var isAsked atomic.Bool
	third.refuse(func(_, call string) bool { isAsked.CompareAndSwap(false, call == "hears"); return false })
	var pollsSince atomic.Int32
	missed.refuse(func(from, call string) bool {
		if from == leader.address && call == "standing" && (isAsked.Load() || third.member.Load().Voters() < 3) {
			pollsSince.Add(1)
		}
		return from == leader.address
	})
	leader.refuse(func(from, _ string) bool { return from == missed.address })
	g.until("the leader has judged the silence", func() bool { return pollsSince.Load() > 0 || leader.term() == nil })
	leader.isolate()
	g.confirm("without the leader")
}

func TestTheFounderOfTwoCatchesUpFromItsLoneDisk(t *testing.T) {
	g := newGroup(t, 1, 0)
	g.confirm("alone")
	putBack := g.nodes[0].backUp()
	g.add()
	g.awaitReady(2)
	g.confirm("together")
	putBack()
	g.nodes[0].start()
	g.awaitReady(2)
	g.expectEverywhere("alone", "together")
}

// The fifth release sent such calls, and one of its members may have been lost before a restore.
func TestACallThatNamesNoEraOrMemberIsRefused(t *testing.T) {
	g := newGroup(t, 2, 0)
	leader, term := g.leader()
	client := rpc.NewClient(leader.address, g.identity.Fingerprint, "")
	defer client.Close()
	from := []byte(g.followers()[0].address)
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: from, Addr: from}
	if _, err := appendEntries.Call(t.Context(), client, &raft.AppendEntriesRequest{RPCHeader: header, Term: term.number + 100}); err == nil {
		t.Error("the call was taken")
	}
}

// Those are the names under which the sixth release asks for votes, and answers.
func TestNoVoteCrossesReleases(t *testing.T) {
	g := newGroup(t, 2, 0)
	client := rpc.NewClient(g.nodes[0].address, g.identity.Fingerprint, "").InSession(`{"to": "` + g.nodes[0].address + `"}`)
	defer client.Close()
	request := &raft.RequestVoteRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, LastLogTerm: 100}
	for name, isAnswered := range map[string]bool{"members/vote": false, "members/pre-vote": false, "members/vote-5": true} {
		if _, err := rpc.NewMethod[*raft.RequestVoteRequest, raft.RequestVoteResponse](name).Call(t.Context(), client, request); (err == nil) != isAnswered {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
