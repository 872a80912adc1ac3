package counts

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// A fleet has two hosts, and breakpoint 1.
type fleet struct {
	*Counts
	t        *testing.T
	spec     hostapi.CountRequest
	hosts    []string
	memories map[string]hitcount.Memory
	sharers  int
	now      atomic.Int64 // the latest second at which a report has arrived
}

func newFleet(t *testing.T, condition string, times int) *fleet {
	f := &fleet{t: t, hosts: []string{"a", "b"}, sharers: 2, spec: hostapi.CountRequest{Breakpoint: 1, HitCondition: condition, Times: times}}
	f.start(storetest.Open(t))
	f.Begin(1)
	return f
}

func (f *fleet) start(db *store.DB) {
	f.Counts = New(db, hits.New(db, func(context.Context, bool) string { return "" }), Fleet{
		Hosts:      func() []string { return f.hosts },
		Memories:   func() map[string]hitcount.Memory { return f.memories },
		Intent:     func(int) (hostapi.Intent, bool) { return hostapi.Intent{}, true },
		MayPass:    func(int) []string { return nil },
		AbsentFor:  func(time.Duration) []string { return nil },
		PresentFor: func(time.Duration) []string { return nil },
		IsAlone:    func() bool { return true },
		Sharers:    func(int) int { return f.sharers },
	})
}

func (f *fleet) leave(host string) {
	f.hosts = slices.DeleteFunc(f.hosts, func(name string) bool { return name == host })
	f.FollowRoster([]int{1})
}

// passAt returns a pass, which is named after its time.
func passAt(second int, place uint64) hostapi.WaitingPass {
	hit := api.Hit{ID: fmt.Sprint(second), Breakpoint: 1, Time: time.Unix(int64(second), 0)}
	return hostapi.WaitingPass{Record: hitlog.Record{Hit: hit, Judgement: hitlog.Judgement{Waits: hitlog.Place{Pass: place}}}}
}

func (f *fleet) report(host string, r hitcount.Report, passes ...hostapi.WaitingPass) hostapi.CountReply {
	request := f.spec
	request.Serial, request.Report, request.Passes, request.WantsShare = time.Now().UnixNano(), r, passes, len(passes) == 0
	return must.Get(f.Report(f.t.Context(), host, request, time.Time{}))
}

func (f *fleet) listed() (hits []api.Hit) {
	return must.Get(f.hits.List(f.t.Context(), api.HitsRequest{}, "")).Hits
}

func (f *fleet) expect(want ...string) {
	f.t.Helper()
	var ids []string
	for _, hit := range f.listed() {
		ids = append(ids, hit.ID)
	}
	if slices.Sort(ids); !slices.Equal(ids, want) {
		f.t.Errorf("the hits are %v, and not %v", ids, want)
	}
}

func TestAHitIsStoredWithItsNumberAndOnlyOnce(t *testing.T) {
	f := newFleet(t, "", 1)
	f.report("a", hitcount.Report{Epoch: 10, Wanted: 1})
	f.expect() // a pass with no record takes no hit
	for range 2 {
		reply := f.report("b", hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		if !reply.Rulings["2"].Met {
			t.Errorf("the answer is %+v", reply)
		}
		f.hosts = []string{"b"}
		f.start(f.db)
	}
	f.hosts = []string{"a", "b"}
	if reply := f.report("b", hitcount.Report{Epoch: 20, Decided: 1, Limit: 1, Wanted: 1}); reply.Stalled {
		t.Errorf("the answer is %+v", reply)
	}
	f.report("a", hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
	f.expect("2")
}

func TestAnUnlistedHitKeepsItsPlaceUntilItIsLetGo(t *testing.T) {
	f := newFleet(t, "", 1)
	held, later := passAt(1, 1), time.Now().Add(time.Hour)
	held.Held = true
	f.report("a", hitcount.Report{Epoch: 10, Wanted: 1}, held)
	f.report("b", hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
	unlisted := f.Unlisted(1, later)
	if early := f.Unlisted(1, time.Now().Add(-time.Hour)); len(early) > 0 || len(unlisted) != 1 || unlisted[0].Host != "a" {
		t.Fatalf("the unlisted hits are %+v, and those of an hour ago %+v", unlisted, early)
	}
	unlisted[0].LetGo = true
	must.Succeed(t, f.hits.Keep("a", unlisted[0]))
	if left := f.Unlisted(1, later); len(left) > 0 {
		t.Errorf("%+v are still unlisted", left)
	}
	f.report("b", hitcount.Report{Epoch: 20, Decided: 1, Limit: 1, Wanted: 2}, passAt(3, 2))
	f.expect("1", "3")
}

func TestAStopWhoseHostIsLostIsStillListed(t *testing.T) {
	f := newFleet(t, "", 1)
	held := passAt(1, 1)
	held.Held = true
	f.report("a", hitcount.Report{Epoch: 10, Wanted: 1}, held)
	f.report("b", hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
	f.expect()
	f.start(f.db)
	f.leave("a")
	f.expect("1")
}

func TestBacklogsAreNumberedByTime(t *testing.T) {
	f := newFleet(t, "% 5", 0)
	f.start(f.db)
	var hosts sync.WaitGroup
	for i, host := range f.hosts {
		hosts.Go(func() {
			const passes, batch = 12, 3
			for done := uint64(0); done < passes; done += batch {
				var offered []hostapi.WaitingPass
				for place := done + 1; place <= done+batch; place++ {
					offered = append(offered, passAt(10+2*int(place)-1+i, place))
				}
				var next int64
				if done+batch < passes {
					next = offered[batch-1].Record.Time.Unix() + 2
				}
				f.tell(host, 0, next, hitcount.Report{Epoch: uint64(1 + i), Decided: done, Limit: done, Wanted: passes}, offered...)
			}
		})
	}
	hosts.Wait()
	f.expect("15", "20", "25", "30")
}

func TestACountGoesOnWithoutTheShareOfAHostThatHasLeft(t *testing.T) {
	f := newFleet(t, "% 3", 0)
	f.sharers = 1
	share := f.report("a", hitcount.Report{Epoch: 10}).Spans[0]
	f.leave("a")
	f.report("b", hitcount.Report{Epoch: 20, Wanted: 3}, passAt(1, 1), passAt(2, 2), passAt(3, 3))
	late := passAt(9, 0).Record
	late.Judgement = hitlog.Judgement{Verdict: hitlog.Met, Pass: 3, Epoch: 10}
	must.Succeed(t, f.hits.Keep("a", late))
	f.hosts = []string{"a", "b"}
	f.report("a", hitcount.Report{Epoch: 10, Decided: 4, Limit: share.Last, Wanted: 4})
	must.Succeed(t, f.AwaitRecall(t.Context(), hostapi.CountRequest{Breakpoint: 1, Report: hitcount.Report{Epoch: 10}}))
	f.expect("3", "9")
	status := must.Get(f.Describe(1))
	if note := f.listed()[1].Note; status.Passes != 3 || !strings.Contains(strings.Join(status.Notes, ""), "on host a are unknown") || !strings.Contains(note, "not counted") {
		t.Errorf("the count is %+v, and the late hit's note is %q", status, note)
	}
}

func TestACountOfFormat3GoesOn(t *testing.T) {
	const stored = `{"total":4,"hosts":{"10":{"host":"a","through":3,"limit":3,"latest":{"first":2,"last":3,"number":3}},
		"20":{"host":"gone","through":1,"limit":1,"latest":{"first":1,"last":1,"number":1},"lost":true,"settled":true}}}`
	f := newFleet(t, "5", 0)
	f.hosts = []string{"a"}
	must.Succeed(t, f.db.Update(func(tx *store.Tx) { store.Log[json.RawMessage](books).Put(tx, 1, json.RawMessage(stored)) }))
	f.start(f.db)
	if reply := f.report("a", hitcount.Report{Epoch: 10, Decided: 1, Limit: 1, Wanted: 3}); len(reply.Spans) == 0 || reply.Spans[0].Number != 3 {
		t.Errorf("the answer that had been lost is now %+v", reply)
	}
	f.start(f.db)
	f.report("a", hitcount.Report{Epoch: 10, Decided: 3, Limit: 3, Wanted: 5}, passAt(1, 4), passAt(2, 5))
	f.expect("1")
}
