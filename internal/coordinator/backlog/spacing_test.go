package backlog

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSnapshotsWithNoBreakpointAreSpacedOutFromTheFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var a Admission
		began := time.Now()
		for range 150 {
			a.AwaitNow(t.Context(), "ann")
		}
		if took := time.Since(began); took != 150*leastCost-admittedAtOnce {
			t.Errorf("150 took %v", took)
		}
	})
}

func TestAStallDoesNotLetTheWholeQueueIn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var a Admission
		var queue sync.WaitGroup
		began := time.Now()
		a.Note(mostCost)
		for range 20 {
			queue.Go(func() { a.Await(t.Context(), "ann") })
		}
		if queue.Wait(); time.Since(began) != 20*mostCost-admittedAtOnce {
			t.Errorf("20 took %v", time.Since(began))
		}
	})
}

func TestBreakpointsWaitWhileManySnapshotsAreUnsent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var b Backlog
		check := func(want time.Duration) {
			t.Helper()
			began := time.Now()
			for range 3 {
				b.Admission.Await(t.Context(), "bob")
			}
			if took := time.Since(began); took != want {
				t.Errorf("three took %v, and not %v", took, want)
			}
		}
		var tickets []*Ticket
		for hit := range 40 {
			tickets = append(tickets, b.Join("ann", fmt.Sprint(hit)))
		}
		check(3*mostCost - admittedAtOnce)
		for _, ticket := range tickets[usualUnsent:] {
			ticket.Close()
		}
		check(0)
	})
}
