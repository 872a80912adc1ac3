package counts

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

// tell sends a report that arrives at some second, with the second of the host's first pass that is not in it, or 0.
func (f *fleet) tell(host string, arrival, unoffered int64, r hitcount.Report, passes ...hostapi.WaitingPass) {
	request := f.spec
	time.Sleep(time.Nanosecond) // for a new serial
	request.Serial, request.Report, request.Passes, request.KnowsStall = time.Now().UnixNano(), r, passes, true
	f.now.Store(max(f.now.Load(), arrival))
	request.Watermark.Through, request.Watermark.Since = f.now.Load()*int64(time.Second), unoffered*int64(time.Second)
	must.Get(f.Report(f.t.Context(), host, request, time.Unix(arrival, 0)))
}

func TestALaterPassWaitsForOneThatIsSlowToBeOffered(t *testing.T) {
	for _, delay := range []time.Duration{11 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, "", 1)
			f.tell("a", 1, 1, hitcount.Report{Epoch: 10, Wanted: 1})
			go f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
			time.Sleep(delay)
			f.tell("a", 1, 0, hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
			if synctest.Wait(); delay < hitcount.EarlierTime {
				f.expect("1")
			} else if f.expect("2"); !strings.Contains(f.listed()[0].Note, "held up on host a") {
				t.Errorf("a hit that went ahead does not say so: %+v", f.listed())
			}
		})
	}
}

func TestALatePassWaitsForHostsThatWereCutOffWithIt(t *testing.T) {
	for _, answers := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, "", 2)
			f.fleet.AskWaiting = func(ctx context.Context, _ string, _ int) (hostapi.Waiting, error) {
				if time.Sleep(4 * time.Second); !answers {
					<-ctx.Done()
				}
				return hostapi.Waiting{Epoch: 10, Serial: 1, Watermark: hitcount.Watermark{Since: int64(time.Second)}}, ctx.Err()
			}
			go f.tell("b", 9, 0, hitcount.Report{Epoch: 20, Wanted: 2}, passAt(2, 1), passAt(4, 2))
			if time.Sleep(8 * time.Second); !answers {
				f.expect("2", "4")
				return
			}
			f.tell("a", 17, 0, hitcount.Report{Epoch: 10, Wanted: 2}, passAt(1, 1), passAt(3, 2))
			synctest.Wait()
			f.expect("1", "2")
		})
	}
}

func TestACopyOfAHostsDiskLeavesThatHostsCounterAlone(t *testing.T) {
	f := newFleet(t, "", 5)
	askPast := func() hitcount.Past {
		return must.Get(f.Past("b", hostapi.CountRequest{Breakpoint: 1, Report: hitcount.Report{Epoch: 10}}))
	}
	askPast()
	f.report("a", hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
	if verdict, _ := askPast().Verdict(hitcount.Test{}, 2); verdict != hitcount.Undecided {
		t.Errorf("a pass that the first host has yet to offer gets verdict %d on the copy", verdict)
	}
	f.report("a", hitcount.Report{Epoch: 10, Decided: 1, Limit: 1, Wanted: 2}, passAt(2, 2))
	f.expect("1", "2")
}

func TestAPassThatACopyOfItsDiskOffersTooIsOneHit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "", 2)
		f.tell("a", 1, 1, hitcount.Report{Epoch: 10})
		go f.tell("b", 1, 0, hitcount.Report{Epoch: 20, Wanted: 2}, passAt(2, 1), passAt(3, 2))
		time.Sleep(time.Second)
		f.tell("a", 1, 0, hitcount.Report{Epoch: 10, Wanted: 1}, passAt(2, 1))
		synctest.Wait()
		f.expect("2", "3")
	})
}

func TestAnEndlessShareThatIsLostIsOwnedUpTo(t *testing.T) {
	f := newFleet(t, ">= 1", 0)
	f.report("a", hitcount.Report{Epoch: 10})
	f.leave("a")
	if notes := must.Get(f.Describe(1)).Notes; len(notes) != 1 || !strings.Contains(notes[0], "host a") {
		t.Errorf("the notes are %q", notes)
	}
}
