package replica

import (
	"path/filepath"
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
