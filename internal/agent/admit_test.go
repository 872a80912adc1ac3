package agent

import (
	"testing"

	"lull.example/lull/internal/agent/members"
)

func TestAMemberThatHasEndedDoesNotUseTheClock(t *testing.T) {
	ended, living := new(members.Member), new(members.Member)
	ended.Exited.Store(true)
	if usesClock([]*members.Member{ended}) || !usesClock([]*members.Member{ended, living}) {
		t.Error("only a living member should keep the clock from being stepped")
	}
}
