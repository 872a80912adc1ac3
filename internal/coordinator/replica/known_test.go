package replica

import (
	"errors"
	"testing"

	"lull.example/lull/internal/base/knownbug"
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
