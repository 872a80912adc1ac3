package ratelimit

import (
	"testing"
	"time"
)

func TestADebtIsPaidOffByTimeAndStopsAtItsMost(t *testing.T) {
	var d Debt
	at := func(seconds int) time.Time { return time.Unix(int64(1e9+seconds), 0) }
	for i, step := range []struct {
		now, cost, most, owed int // in seconds, at a share of a half
		isAtMost              bool
	}{
		{0, 0, 10, 0, false},
		{0, 2, 10, 4, false},
		{1, 1, 10, 5, false},
		{0, 1, 10, 7, false}, // an earlier time is not paid twice
		{1, 0, 10, 7, false},
		{2, 9, 10, 10, true},
		{2, 0, 3, 3, true}, // a lower limit forgives the rest
		{60, 1, 10, 2, false},
	} {
		isAtMost := d.Add(at(step.now), time.Duration(step.cost)*time.Second, 0.5, time.Duration(step.most)*time.Second)
		if owed := d.Owed(at(step.now)); owed != time.Duration(step.owed)*time.Second || isAtMost != step.isAtMost {
			t.Errorf("step %d: it owes %v, and is at its most: %v", i, owed, isAtMost)
		}
	}
}
