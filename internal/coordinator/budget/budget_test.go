package budget

import (
	"fmt"
	"testing"
	"time"
)

// spend has users ask in turn, ten times a second, and returns what each was allowed to spend.
func spend(length time.Duration, kind Kind, cost time.Duration, userAt func(try int) string) (lost map[string]time.Duration, total time.Duration) {
	const period = 100 * time.Millisecond
	b, now, lost := New(), time.Unix(1e9, 0), map[string]time.Duration{}
	for try := range int(length / period) {
		if user := userAt(try); b.Wait(now, user, kind) == 0 {
			b.Charge(now, user, kind, cost)
			lost[user], total = lost[user]+cost, total+cost
		}
		now = now.Add(period)
	}
	return lost, total
}

const pauseCost = 200 * time.Millisecond

func TestOneUserGetsTheShareAndABurst(t *testing.T) {
	_, total := spend(100*time.Second, Pause, pauseCost, func(int) string { return "sam" })
	if want := 4*time.Second + userBurst.pauses; (total - want).Abs() > pauseCost {
		t.Errorf("the fleet lost %v of 100s, not %v", total, want)
	}
}

func TestManyUsersGetOneShareBetweenThem(t *testing.T) {
	_, total := spend(100*time.Second, Pause, pauseCost, func(try int) string { return fmt.Sprint(try % 20) })
	if total < 10*time.Second || total > 4*time.Second+fleetBurst.pauses+pauseCost {
		t.Errorf("the fleet lost %v of 100s", total)
	}
}

func TestABusyUserLeavesRoomForAColleague(t *testing.T) {
	lost, total := spend(100*time.Second, Pause, pauseCost, func(try int) string {
		if try%50 == 49 {
			return "ann"
		}
		return "sam"
	})
	if lost["ann"] != 4*time.Second || total > 4*time.Second+fleetBurst.pauses {
		t.Errorf("ann's 20 snapshots need 4s, and the fleet lost %v", lost)
	}
}

func TestUsersWhoAskGetEqualPartsHoweverOften(t *testing.T) {
	const length, window = 10 * time.Hour, 5 * time.Second
	lost, total := spend(length, Readiness, window, func(try int) string {
		if try%100 < 4 {
			return fmt.Sprint("slow", try%100)
		}
		return "quick"
	})
	share := time.Duration(Share * float64(length))
	if total < share*95/100 || total > share+fleetBurst.total+window {
		t.Errorf("the fleet lost %v, and its share is %v", total, share)
	}
	for user, own := range lost {
		if (own - total/5).Abs() > total/50 {
			t.Errorf("%s had %v of %v, among five", user, own, total)
		}
	}
}

func TestPausesAndReadinessShareTheBudget(t *testing.T) {
	b, now := New(), time.Unix(1e9, 0)
	b.Charge(now, "sam", Readiness, userBurst.total+time.Second)
	if wait := b.Wait(now, "sam", Pause); wait < 25*time.Second || b.Wait(now.Add(wait+time.Millisecond), "sam", Pause) != 0 {
		t.Errorf("a second of debt takes 25s to repay, and the wait is %v", wait)
	}
	if wait := b.Wait(now, "ann", Pause); wait != 0 {
		t.Errorf("a colleague waits for %v", wait)
	}
}
