package backlog

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBreakpointsWaitOnlyWhileSnapshotsAreCostly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var a Admission
		check := func(what string, breakpoints int, want time.Duration) {
			t.Helper()
			began := time.Now()
			for range breakpoints {
				a.Await(t.Context(), "ann")
			}
			if took := time.Since(began).Round(time.Millisecond); took != want {
				t.Errorf("%s, %d breakpoints took %v; want %v", what, breakpoints, took, want)
			}
		}
		check("with no snapshot yet", 100, 0)
		a.Note(250 * time.Millisecond)
		check("within the burst", 2, 0)
		check("past it", 4, time.Second)
		time.Sleep(costLife)
		check("long after the last snapshot", 100, 0)
	})
}

func TestUsersTakeTurnsToSetBreakpoints(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const cost = 100 * time.Millisecond
		var a Admission
		a.Note(cost)
		for range 100 {
			go a.Await(t.Context(), "ann")
		}
		synctest.Wait()
		began := time.Now()
		if a.Await(t.Context(), "bob"); time.Since(began) > 3*cost {
			t.Errorf("bob waited for %v", time.Since(began))
		}
	})
}
