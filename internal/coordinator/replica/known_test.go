package replica

import (
	"errors"
	"os"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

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

// A leader on an old disk stores its refusal as a change. No host takes part here, so the test makes that change.
func TestNewestDisksCanBePutBackOneAtATime(t *testing.T) {
	g := newGroup(t, 3, 0)
	stopAndCopy := func() (dirs []string) {
		for _, n := range g.nodes {
			n.stop()
		}
		for _, n := range g.nodes {
			dirs = append(dirs, t.TempDir())
			must.Succeed(t, os.CopyFS(dirs[len(dirs)-1], os.DirFS(n.dir)))
		}
		return dirs
	}
	old := stopAndCopy()
	for _, n := range g.nodes {
		n.start()
	}
	g.confirm("newest")
	g.expectEverywhere("newest")
	newest := stopAndCopy()
	for i, n := range g.nodes {
		n.dir = old[i]
		n.start()
	}
	for i, n := range g.nodes {
		g.confirm("refusal")
		n.stop()
		n.dir = newest[i]
		n.start()
		g.awaitReady(3)
	}
	var showed error
	if leader, _ := g.leader(); leader.has("refusal") {
		showed = errors.New("the leader has a change that only the old disks had")
	}
	knownbug.Expect(t, "newest-disks-put-back-stay-refused", showed)
}
