package floor

import (
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/api"
)

// pausesOfUsers has users ask in turn for pausing snapshots, for 100 s, and returns what the fleet lost to each.
func pausesOfUsers(userAt func(try int) string) map[string]time.Duration {
	const tries, copying = 1000, 100 * time.Millisecond
	s, lost := newStage(), map[string]time.Duration{}
	for i := range tries {
		user := userAt(i)
		s.send(Announce{&Hit{Hit: api.Hit{ID: fmt.Sprint(user, i), Owner: user}, Holder: Holder{User: user}, Copy: true, IsRationed: true}})
		if s.time = s.time.Add(copying); s.clock.Paused {
			lost[user] += copying + resumeCost
			s.do(fmt.Sprint("copied ", user, " ", i))
			s.do(fmt.Sprint("stored ", user, " ", i))
		}
	}
	return lost
}

func TestManyRationedUsersGetOneShareBetweenThem(t *testing.T) {
	var total time.Duration
	for _, lost := range pausesOfUsers(func(try int) string { return string(rune('a' + try%20)) }) {
		total += lost
	}
	if total < 10*time.Second || total > 13*time.Second {
		t.Errorf("the fleet lost %v of 100s", total)
	}
}

func TestABusyRationedUserLeavesRoomForAColleague(t *testing.T) {
	lost := pausesOfUsers(func(try int) string {
		if try%50 == 49 {
			return "ann"
		}
		return "sam"
	})
	if lost["ann"] != 4*time.Second || lost["ann"]+lost["sam"] > 13*time.Second {
		t.Errorf("ann's 20 snapshots need 4s, and the fleet lost %v", lost)
	}
}
