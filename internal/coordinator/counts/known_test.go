package counts

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

func TestAStopGoesToTheEarlierPassOfAHostWhoseAgentIsAway(t *testing.T) {
	var showed error
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "== 1", 0)
		f.fleet.MayPass = func(int) []string { return f.hosts }
		f.fleet.AskWaiting = func(context.Context, string, int) (hostapi.Waiting, error) {
			time.Sleep(time.Second)
			return hostapi.Waiting{Epoch: 10, Serial: 1, Unoffered: hostapi.Unoffered{Since: int64(time.Second), Untested: 1}}, nil
		}
		go f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		time.Sleep(2 * time.Second)
		f.tell("a", 1, 0, hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
		synctest.Wait()
		if hits := f.listed(); len(hits) != 1 {
			t.Errorf("the hits are %+v", hits)
		} else if hits[0].ID != "1" {
			showed = fmt.Errorf("pass %s was counted first", hits[0].ID)
		}
	})
	knownbug.Expect(t, "agent-restart-picks-wrong-pass", showed)
}

// Until a host has a share, each of its passes is copied, and uses up the ration for reading.
func TestAHostThatWasJustLostDelaysNoOthersShare(t *testing.T) {
	var showed error
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "== 900", 0)
		f.logOnAllHosts()
		f.fleet.AskWaiting = func(ctx context.Context, _ string, _ int) (hostapi.Waiting, error) {
			<-ctx.Done()
			return hostapi.Waiting{}, ctx.Err()
		}
		began := time.Now()
		f.report("b", hitcount.Report{Epoch: 20, Wanted: 1})
		if waited := time.Since(began); waited >= askTime {
			showed = fmt.Errorf("the live host waited %v for its share", waited)
		}
		time.Sleep(askTime) // for any poll to end
	})
	knownbug.Expect(t, "lost-host-leaves-counted-hit-unread", showed)
}

// A pass that waits for a reader has no place in a counter yet, so each agent that finds it on a disk gives it one.
func TestAMissThatComesTwiceIsCountedOnce(t *testing.T) {
	f := newFleet(t, "== 3", 0)
	f.report("a", hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
	f.report("b", hitcount.Report{Epoch: 20, Wanted: 1}, passAt(1, 1))
	f.report("a", hitcount.Report{Epoch: 10, Decided: 1, Limit: 1, Wanted: 3}, passAt(2, 2), passAt(3, 3))
	var showed error
	if hits := f.listed(); len(hits) != 1 {
		t.Errorf("the hits are %+v", hits)
	} else if hits[0].ID != "3" {
		showed = fmt.Errorf("pass %s was counted third", hits[0].ID)
	}
	knownbug.Expect(t, "waiting-pass-counted-twice", showed)
}
