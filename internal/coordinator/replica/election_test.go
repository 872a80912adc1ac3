package replica

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

// A meddler stands between a node's port and its member.
type meddler func(w http.ResponseWriter, r *http.Request, member http.Handler)

func (n *node) meddle(with meddler) (stop func()) {
	n.meddler.Store(&with)
	return func() { n.meddler.Store(nil) }
}

// refuse makes the calls to a node fail that match, by their caller's address and their name.
func (n *node) refuse(matches func(from, call string) bool) (stop func()) {
	return n.meddle(func(w http.ResponseWriter, r *http.Request, member http.Handler) {
		if from, _ := rpc.Credentials(r); matches(from, filepath.Base(r.URL.Path)) {
			rpc.Refuse(w, r, rpc.Errorf(rpc.Unavailable, "down"))
			return
		}
		member.ServeHTTP(w, r)
	})
}

func TestTwoElectALeaderThoughOneMissedTheOthersJoin(t *testing.T) {
	g := newGroup(t, 2, 0)
	leader, _ := g.leader()
	leading := leader.member.Load()
	g.followers()[0].refuse(func(from, _ string) bool { return from == leader.address && leading.Voters() == 3 })
	g.add()
	g.until("the third votes", func() bool { return len(voters(leading.state.position().Members)) == 3 })
	leader.isolate()
	g.confirm("without the leader")
}

func TestALeaderOutlastsAShortSilence(t *testing.T) {
	g := newGroup(t, 2, 0)
	_, term := g.leader()
	ends := time.Now().Add(3 * electionTimeout / 2)
	g.followers()[0].refuse(func(string, string) bool { return time.Now().Before(ends) })
	must.Succeed(t, facts.Save(term.DB, "patient", "true"))
}

func TestALateReplyDoesNotVerifyALeader(t *testing.T) {
	g := newGroup(t, 2, 0)
	_, term := g.leader()
	follower := g.followers()[0]
	var held atomic.Int32
	release := make(chan struct{})
	follower.meddle(func(w http.ResponseWriter, r *http.Request, member http.Handler) {
		member.ServeHTTP(w, r)
		if strings.HasSuffix(r.URL.Path, "append") {
			held.Add(1)
			<-release
		}
	})
	g.until("the replies to a heartbeat and to entries are on their way", func() bool { return held.Load() >= 2 })
	follower.isolate()
	time.AfterFunc(pollPeriod, func() { close(release) })
	if term.Verify() == nil {
		t.Error("the leader took replies from before the check as proof")
	}
}

// Raft's main loop may be about to store an entry under the term that it reads.
func TestAHeartbeatChangesNoTermBehindALeadersBack(t *testing.T) {
	g := newGroup(t, 2, 0)
	_, term := g.leader()
	beside := *term.raft.transport.heartbeat.Load()
	term.raft.transport.SetHeartbeatHandler(func(call raft.RPC) {
		if call.Command.(*raft.AppendEntriesRequest).Term != term.raft.CurrentTerm() {
			t.Error("a later term's heartbeat passed the main loop by")
		}
		beside(call)
	})
	heartbeat := &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, Term: term.number + 1}
	must.Get(term.raft.transport.deliver(t.Context(), heartbeat, nil))
	<-term.Ctx.Done()
}

func TestACatchUpThatWasKilledBeginsAgain(t *testing.T) {
	g := newGroup(t, 3, 0)
	g.confirm("before")
	n := g.nodes[2]
	n.stop()
	n.dir = t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(n.dir, "state.new"), []byte("half a copy"), 0o600))
	n.start()
	g.expectEverywhere("before")
	g.awaitReady(3)
}

func TestALeaderWithADamagedFileMakesWayForASoundOne(t *testing.T) {
	g := newGroup(t, 3, 0)
	const old, text = store.Table[string]("old"), "a value that nothing reads"
	leader, term := g.leader()
	must.Succeed(t, old.Save(term.DB, "key", text+strings.Repeat(".", 8<<10)))
	g.confirm("before")
	g.expectEverywhere("before")
	empty := g.followers()[0]
	empty.stop()

	path := filepath.Join(leader.dir, "state")
	file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	must.Get(file.WriteAt([]byte("A"), int64(strings.Index(string(must.Get(os.ReadFile(path))), text))))
	empty.dir, empty.seeds = t.TempDir(), []string{leader.address}
	empty.start()
	g.until("all have the value", func() bool {
		return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.has("before") })
	})
	g.awaitReady(3)
}
