package counts

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func TestAStopGoesToTheEarlierPassOfAHostWhoseAgentIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "== 1", 0)
		f.fleet.MayPass = func(int) []string { return f.hosts }
		f.fleet.AskWaiting = func(context.Context, string, int) (hostapi.Waiting, error) {
			time.Sleep(time.Second)
			return hostapi.Waiting{Epoch: 10, Serial: 1, Watermark: hitcount.Watermark{Since: int64(time.Second), Untested: 1}}, nil
		}
		go f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		time.Sleep(2 * time.Second)
		f.tell("a", 1, 0, hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
		synctest.Wait()
		f.expect("1")
	})
}

// Host b has a pass at the second 2, whose thread waits. What host a does then decides what the hit says.
func TestAHitWhoseThreadWaitsNamesTheHostsThatAreMissing(t *testing.T) {
	const silent, earlier = "any earlier passes on host a, which did not answer", "earlier passes that are held up on host a"
	kinds := map[string]api.BreakpointSpec{"stop": {}, "snapshot": {Snapshot: true}, "error": {Location: api.AtError, Capture: true, Times: 1}}
	for kind, spec := range kinds {
		for name, test := range map[string]struct {
			answers bool
			passAt  int
			want    string
		}{
			"it has no pass":         {answers: true},
			"it has a later pass":    {passAt: 3},
			"it has an earlier pass": {passAt: 1, want: earlier},
			"it is away":             {want: silent},
		} {
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t, "", 1)
				spec.Times = 1
				f.fleet.Intent = func(int) (hostapi.Intent, bool) { return hostapi.Intent{BreakpointSpec: spec}, true }
				f.fleet.MayPass = func(int) []string { return f.hosts }
				f.fleet.AskWaiting = func(ctx context.Context, _ string, _ int) (hostapi.Waiting, error) {
					if time.Sleep(time.Millisecond); !test.answers {
						<-ctx.Done()
					}
					return hostapi.Waiting{}, ctx.Err()
				}
				held, began := passAt(2, 1), time.Now()
				held.Held = true
				ruling := f.report("b", hitcount.Report{Epoch: 20, Wanted: 1}, held).Rulings["2"]
				if !ruling.Met || !strings.Contains(ruling.Doubt, silent) || time.Since(began) > 0 {
					t.Errorf("%s, %s: after %v the ruling is %+v", kind, name, time.Since(began), ruling)
				}
				if test.passAt != 0 {
					f.tell("a", int64(test.passAt), 0, hitcount.Report{Epoch: 10, Wanted: 1}, passAt(test.passAt, 1))
				}
				got := must.Get(f.AwaitCertain(t.Context(), hostapi.CertainRequest{Breakpoint: 1, Hit: "2", Patience: time.Second}))
				if !got.IsKnown || !strings.Contains(got.Doubt, test.want) || test.want == "" && got.Doubt != "" {
					t.Errorf("%s, %s: in the end the doubt is %+v", kind, name, got)
				}
				time.Sleep(hitcount.AskTime) // for the question to end
			})
		}
	}
}

func TestAStopThatIsListedForALostHostKeepsItsDoubt(t *testing.T) {
	f := newFleet(t, "", 1)
	f.fleet.MayPass = func(int) []string { return f.hosts }
	f.fleet.AbsentFor = func(time.Duration) []string { return []string{"a"} }
	held := passAt(2, 1)
	held.Held = true
	f.report("b", hitcount.Report{Epoch: 20, Wanted: 1}, held)
	f.leave("b")
	if hits := f.listed(); len(hits) != 1 || !strings.Contains(hits[0].Note, "on host a") {
		t.Errorf("the hits are %+v", hits)
	}
}

// Each agent that finds a pass on a copy of one disk gives it a place.
func TestAMissThatComesTwiceIsCountedOnce(t *testing.T) {
	f, stored := newFleet(t, "== 3", 0), passAt(1, 1)
	stored.Record.Waits.IsKeyed = true
	f.report("a", hitcount.Report{Epoch: 10, Wanted: 1, Keyed: 1}, stored)
	f.report("b", hitcount.Report{Epoch: 20, Wanted: 1, Keyed: 1})
	f.report("b", hitcount.Report{Epoch: 20, Wanted: 1, Keyed: 1}, stored)
	f.report("a", hitcount.Report{Epoch: 10, Decided: 1, Limit: 1, Wanted: 3, Keyed: 1}, passAt(2, 2), passAt(3, 3))
	f.expect("3")
}

// "% 7" on two hosts gives no shares. A host that reboots then takes along the passes that it had yet to report.
func TestACountSaysThatARebootMayHaveLeftItShort(t *testing.T) {
	for _, isLive := range []bool{true, false} {
		f := newFleet(t, "% 7", 0)
		f.report("a", hitcount.Report{Epoch: 10, Wanted: 1, IsLive: isLive}, passAt(1, 1))
		f.report("a", hitcount.Report{Epoch: 11})
		if notes := must.Get(f.Describe(1)).Notes; strings.Contains(strings.Join(notes, ""), "passes on host a are unknown") != isLive {
			t.Errorf("with a member armed there: %v, the notes are %q", isLive, notes)
		}
	}
}

func TestAForgottenHostsHitsFromAFullDiskSayThatTheyAreNotCounted(t *testing.T) {
	f := newFleet(t, "", 1)
	disk := f.db
	f.onFullDisk(func(*store.Tx) {})
	if reply := f.report("a", hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1)); !reply.Unstored || !reply.Rulings["1"].Met {
		t.Fatalf("the answer is %+v", reply)
	}
	f.hosts = []string{"a", "b"}
	f.start(disk)
	f.leave("a")
	f.report("b", hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
	late := passAt(1, 0).Record
	late.Host, late.Judgement = "a", hitlog.Judgement{Verdict: hitlog.Met, Pass: 1, Epoch: 10}
	must.Succeed(t, f.hits.Keep("a", late))
	for _, hit := range f.listed() {
		if strings.Contains(hit.Note, "not counted") != (hit.ID == "1") {
			t.Errorf("hit %s has the note %q", hit.ID, hit.Note)
		}
	}
	f.expect("1", "2")
}

func TestANewLeaderKnowsThatTheLastOneCountedAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "== 2", 0)
		f.logOnAllHosts()
		f.fleet.AbsentFor = func(time.Duration) []string { return []string{"a"} }
		f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		f.start(f.db)
		f.tell("b", 3, 0, hitcount.Report{Epoch: 20, Decided: 1, Limit: 1, Wanted: 1})
		f.tell("a", 1, 0, hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
		if hits := f.listed(); len(hits) != 1 || !strings.Contains(hits[0].Doubt, "host a did not answer") {
			t.Errorf("the hits are %+v", hits)
		}
	})
}

// Host a's first pass waits for a reader. Its second has a place already, since the condition has changed.
func TestAHitNamesAHostThatOffersALaterPassAndHasAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "", 3)
		f.fleet.AskWaiting = func(context.Context, string, int) (hostapi.Waiting, error) { return hostapi.Waiting{}, nil }
		f.tell("a", 1, 1, hitcount.Report{Epoch: 10})
		go f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		time.Sleep(time.Second)
		synctest.Wait() // which orders b's read of the request before its change
		f.spec.Watermark.Untested = 1
		f.tell("a", 3, 1, hitcount.Report{Epoch: 10, Wanted: 1}, passAt(3, 1))
		f.spec.Watermark.Untested = 0
		f.tell("a", 1, 0, hitcount.Report{Epoch: 10, Decided: 1, Limit: 1, Wanted: 2}, passAt(1, 2))
		f.expect("1", "2", "3")
		for _, hit := range f.listed() {
			if !strings.Contains(hit.Doubt, "host a") {
				t.Errorf("hit %s has the doubt %q", hit.ID, hit.Doubt)
			}
		}
	})
}

func TestAHitShowsNoNumberThatWasGivenOutOfOrder(t *testing.T) {
	f, stored := newFleet(t, ">= 1", 0), passAt(2, 1)
	stored.Record.Waits.IsKeyed = true
	f.report("b", hitcount.Report{Epoch: 20, Wanted: 1, Keyed: 1}, stored)
	if hits := f.listed(); len(hits) != 1 || hits[0].Number != 0 {
		t.Errorf("the hits are %+v", hits)
	}
}

// Host a answers while its request waits, so its answer tells of the very passes that the request offers.
func TestAnAnswerAboutOfferedPassesCausesNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "", 3)
		f.logOnAllHosts()
		f.fleet.AskWaiting = func(_ context.Context, host string, _ int) (word hostapi.Waiting, _ error) {
			if time.Sleep(time.Second); host == "a" {
				word = hostapi.Waiting{Epoch: 10, Serial: time.Now().UnixNano(), Watermark: hitcount.Watermark{Since: int64(time.Second), Untested: 2}}
			}
			return word, nil
		}
		f.hosts = append(f.hosts, "c") // which keeps both requests waiting until the answers have come
		go f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		time.Sleep(time.Second / 2)
		f.tell("a", 3, 0, hitcount.Report{Epoch: 10, Wanted: 2}, passAt(1, 1), passAt(3, 2))
		time.Sleep(hitcount.AskTime)
		f.expect("1", "2", "3")
		for _, hit := range f.listed() {
			if hit.Doubt != "" {
				t.Errorf("hit %s has the doubt %q", hit.ID, hit.Doubt)
			}
		}
	})
}

// Host a's first pass has waited for a reader, so it offers that behind its second.
func TestAHitNamesAHostThatOffersAnEarlierPassBehindALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "", 3)
		f.fleet.AskWaiting = func(context.Context, string, int) (hostapi.Waiting, error) { return hostapi.Waiting{}, nil }
		f.tell("a", 1, 1, hitcount.Report{Epoch: 10})
		go f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		time.Sleep(time.Second)
		f.tell("a", 3, 0, hitcount.Report{Epoch: 10, Wanted: 2}, passAt(3, 1), passAt(1, 2))
		f.expect("1", "2", "3")
		for _, hit := range f.listed() {
			if !strings.Contains(hit.Doubt, "host a") {
				t.Errorf("hit %s has the doubt %q", hit.ID, hit.Doubt)
			}
		}
	})
}

// Host a is absent while b's later passes take the count to its change. In truth a's first pass is the fleet's first.
func TestALatePassIsNoCertainHitOfACountWithNoEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, ">= 3", 0)
		f.logOnAllHosts()
		f.fleet.AbsentFor = func(time.Duration) []string { return []string{"a"} }
		f.fleet.AskWaiting = func(context.Context, string, int) (hostapi.Waiting, error) {
			return hostapi.Waiting{}, context.DeadlineExceeded
		}
		f.tell("b", 3, 0, hitcount.Report{Epoch: 20, Wanted: 2}, passAt(2, 1), passAt(3, 2))
		f.spec.Watermark.Since = int64(time.Second)
		if reply := f.report("a", hitcount.Report{Epoch: 10, Wanted: 2}); len(reply.Spans) > 0 {
			t.Errorf("with no records, host a was told %+v", reply)
		}
		f.tell("a", 4, 0, hitcount.Report{Epoch: 10, Wanted: 2}, passAt(1, 1), passAt(4, 2))
		f.expect("1", "4")
		for _, hit := range f.listed() {
			if strings.Contains(hit.Doubt, "host a did not answer") != (hit.ID == "1") {
				t.Errorf("hit %s has the doubt %q", hit.ID, hit.Doubt)
			}
		}
	})
}

// Host a has told of a waiting pass, and reboots. It asks what became of its counter before it reports that pass again.
func TestAPassThatWaitedBeforeARebootIsNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "== 1", 0)
		f.logOnAllHosts()
		f.fleet.AskWaiting = func(context.Context, string, int) (hostapi.Waiting, error) {
			return hostapi.Waiting{Epoch: 11, Serial: 1, Watermark: hitcount.Watermark{Since: hitcount.AnyTime, Untested: 1}}, nil
		}
		f.tell("a", 3, 1, hitcount.Report{Epoch: 10, Wanted: 1})
		must.Get(f.Past("a", hostapi.CountRequest{Breakpoint: 1, Report: hitcount.Report{Epoch: 10}}))
		go f.tell("b", 3, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		time.Sleep(time.Second)
		f.tell("a", 4, 0, hitcount.Report{Epoch: 11, Wanted: 1, Keyed: 1}, passAt(1, 1))
		synctest.Wait()
		f.expect("1")
	})
}
