package replica

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

func TestAGroupWithNoEraRefusesAMemberLostBeforeItsRestore(t *testing.T) {
	g := newGroup(t, 2, 0)
	survivor, lost := g.nodes[0], g.nodes[1]
	lost.stop()
	survivor.stop()
	db := must.Get(store.Open(filepath.Join(survivor.dir, "state"), store.Migration{}))
	must.Succeed(t, errors.Join(db.Update(dropMembers), db.Close())) // as the fifth release's --alone did
	survivor.start()
	g.nodes = g.nodes[:1]
	g.add()
	g.awaitReady(2)

	_, term := g.leader()
	client := rpc.NewClient(survivor.address, g.identity.Fingerprint, lost.address)
	defer client.Close()
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(lost.address), Addr: []byte(lost.address)}
	var showed error
	if reply, err := appendEntries.Call(t.Context(), client, &raft.AppendEntriesRequest{RPCHeader: header, Term: term.number + 100}); err == nil && reply.Success {
		showed = errors.New("the survivor follows the lost member")
	}
	knownbug.Expect(t, "earlier-restore-began-no-era", showed)
}

func TestAnAbsentMemberCanStandInForALostLeader(t *testing.T) {
	g := newGroup(t, 3, 0)
	absent := g.followers()[0]
	absent.isolate()
	g.awaitAbsence(absent)
	_, term := g.leader()
	var showed error
	if term.member.Voters() < MaxMembers {
		showed = errors.New("it has no vote, and only a leader can give it one")
	}
	knownbug.Expect(t, "absent-coordinator-cannot-help", showed)
}
