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
				a.Await(t.Context())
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
