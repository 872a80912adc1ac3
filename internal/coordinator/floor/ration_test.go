package floor

import (
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/api"
)

func TestRationedSnapshotsGetAShareOfTheTime(t *testing.T) {
	const tries, copying = 1000, 100 * time.Millisecond
	s, paused := newStage(), time.Duration(0)
	for i := range tries {
		s.send(Announce{&Hit{Hit: api.Hit{ID: fmt.Sprint("sam", i), Owner: "sam"}, Holder: Holder{User: "sam"}, Copy: true, IsRationed: true}})
		if s.time = s.time.Add(copying); s.clock.Paused {
			paused += copying + resumeCost
			s.do(fmt.Sprint("copied sam ", i))
			s.do(fmt.Sprint("stored sam ", i))
		}
	}
	if paused < 10*time.Second || paused > 12*time.Second {
		t.Errorf("the fleet lost %v of %v", paused, tries*copying)
	}
}

func TestAUserWhoIsRefusedRestsUntilAllIsRepaid(t *testing.T) {
	s := newStage()
	s.send(Tick{})
	s.chargeRation("sam", rationBurst+resumeCost)
	s.send(Announce{&Hit{Holder: Holder{User: "sam"}, Copy: true, IsRationed: true}})
	if rest := s.Rest("sam"); s.clock.Paused || rest != 11*time.Second {
		t.Errorf("the rest is %v, and the floor says %s", rest, s.describe())
	}
}
