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

// Until a host has a share, each of its passes is copied, and uses up the ration for reading.
func TestAHostThatWasJustLostDelaysNoOthersShare(t *testing.T) {
	waitOf := func(report func(*fleet)) (waited time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, "== 900", 0)
			f.logOnAllHosts()
			f.fleet.AskWaiting = func(ctx context.Context, _ string, _ int) (hostapi.Waiting, error) {
				<-ctx.Done()
				return hostapi.Waiting{}, ctx.Err()
			}
			began := time.Now()
			report(f)
			waited = time.Since(began)
			time.Sleep(hitcount.AskTime) // for any poll to end
		})
		return waited
	}
	var reply hostapi.CountReply
	if waited := waitOf(func(f *fleet) { reply = f.report("b", hitcount.Report{Epoch: 20, Wanted: 1}) }); waited > 0 || len(reply.Spans) == 0 {
		t.Errorf("the live host waited %v, and got %+v", waited, reply)
	}
	var showed error
	if waited := waitOf(func(f *fleet) { f.tell("b", 3, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(1, 1)) }); waited >= hitcount.AskTime {
		showed = fmt.Errorf("the live host's late pass waited %v", waited)
	}
	knownbug.Expect(t, "lost-host-leaves-counted-hit-unread", showed)
}

// Host a's one pass is the fleet's first, but its share keeps no times. It is reported after b's, as busy cores can have it.
func TestAHitAfterAReturnedShareHasNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "== 200", 0)
		f.logOnAllHosts()
		share := f.report("a", hitcount.Report{Epoch: 10}).Spans[0]
		var passes []hostapi.WaitingPass
		for place := range uint64(199) {
			passes = append(passes, passAt(2, place+1))
			passes[place].Record.ID = fmt.Sprint("b", place+1)
		}
		go f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 199}, passes...)
		time.Sleep(lateAge / 2)
		f.tell("a", 3, 0, hitcount.Report{Epoch: 10, Decided: share.First, Limit: share.First, Wanted: share.First})
		synctest.Wait()
		f.expect("b199")
		var showed error
		if doubt := f.listed()[0].Doubt; doubt != "" {
			showed = fmt.Errorf("the right hit was %s", doubt)
		}
		knownbug.Expect(t, "share-doubts-right-hit", showed)
	})
}
