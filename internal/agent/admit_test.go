package agent

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/clock"
)

func TestAMemberThatHasEndedDoesNotUseTheClock(t *testing.T) {
	ended, living := new(members.Member), new(members.Member)
	ended.Exited.Store(true)
	if usesClock([]*members.Member{ended}) || !usesClock([]*members.Member{ended, living}) {
		t.Error("only a living member should keep the clock from being stepped")
	}
}

// Its counts would otherwise call its passes complete up to the real time, which the fleet may not reach for hours.
func TestARebootedHostGivesNoFleetTimeUntilItHasTheClock(t *testing.T) {
	page := must.Get(clock.OpenPage(filepath.Join(t.TempDir(), "clock")))
	a := &admitHost{agent: &agent{host: &host{page: page}}}
	if at := a.knownTimeAt(page.Real()); at != 0 {
		t.Errorf("with no clock, the time is %d", at)
	}
	a.clockSet.Store(true)
	if a.knownTimeAt(page.Real()) == 0 {
		t.Error("with the clock, the time is still unknown")
	}
}
