package breakpoints

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/hostapi"
)

func TestANewLeadersHitNamesOnlyTheHostThatHasNotCalledIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, table := storetest.Open(t), hosts.NewTable()
		orders, listed := must.Get(intents.Open(db, "fleet", [2]uint64{})), hits.New(db, func(context.Context, bool) string { return "" })
		enrol := func(id int, name string, hasCalled bool) {
			orders.Change(func(o *hostapi.Orders) { o.Roster = o.Roster.With(id, hostapi.Member{Name: name}) })
			if hasCalled {
				link := hosts.NewLink(t.Context(), hostapi.JoinRequest{Session: name}, netip.AddrPort{})
				link.ID, link.Name = id, name
				var inventory hostapi.Inventory
				if name == "caller" {
					inventory.Processes = []api.Process{{Incarnation: 1, Group: "app"}}
				}
				table.Add(link, inventory)
			}
		}
		var logpoint hostapi.Intent
		logpoint.Group, logpoint.Log = "app", "{n}"
		orders.Change(func(o *hostapi.Orders) { o.Intents = o.Intents.With(1, logpoint).With(2, logpoint) })
		enrol(1, "caller", true)
		enrol(2, "idle", true)
		enrol(3, "away", false)
		counts := OpenCounts(db, listed, orders, table, func() bool { return false }, nil)
		enrol(4, "joining", false)

		pass := hitlog.Record{Hit: api.Hit{ID: "1", Breakpoint: 1, Time: time.Now()}, Judgement: hitlog.Judgement{Waits: hitlog.Place{Pass: 1}}}
		request := hostapi.CountRequest{Breakpoint: 1, Times: 1, Serial: 1, KnowsStall: true, Report: hitcount.Report{Epoch: 10, Wanted: 1}, Passes: []hostapi.WaitingPass{{Record: pass}}}
		must.Get(counts.Report(t.Context(), "caller", request, pass.Time))
		if got := must.Get(listed.List(t.Context(), api.HitsRequest{}, "")).Hits; len(got) != 1 || !strings.Contains(got[0].Note, "on host away, which did not answer") {
			t.Errorf("the hits are %+v", got)
		}

		// The only host of a group numbers the hits of "%" by itself, and so names nobody.
		counts.Begin(2)
		request = hostapi.CountRequest{Breakpoint: 2, HitCondition: "% 1000", Serial: 1, WantsShare: true, Report: hitcount.Report{Epoch: 20}}
		if spans := must.Get(counts.Report(t.Context(), "caller", request, time.Now())).Spans; len(spans) != 1 || spans[0].Last >= 1000 {
			t.Errorf("its share is %+v", spans)
		}

		orders.Change(func(o *hostapi.Orders) { o.Intents = o.Intents.With(3, logpoint) })
		counts.Begin(3)
		request.Breakpoint, request.Report.Epoch = 3, 30
		if spans := must.Get(counts.Report(t.Context(), "caller", request, time.Now())).Spans; len(spans) != 1 || spans[0].Last < 1000 {
			t.Errorf("its share of a count that the absent host never had is %+v", spans)
		}
	})
}

// The fleet is an hour behind. A leader that has yet to learn that gets a report, and asks another host, which then falls silent.
func TestANewLeaderTakesNoHostForCompleteInTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lag = time.Hour
		db, both, isSilent := storetest.Open(t), []string{"a", "b"}, false
		listed := hits.New(db, func(context.Context, bool) string { return "" })
		counting := counts.New(db, listed, counts.Fleet{
			Hosts: func() []string { return both }, MayPass: func(int) []string { return both },
			Memories:  func() map[string]hitcount.Memory { return nil },
			Intent:    func(int) (hostapi.Intent, bool) { return hostapi.Intent{}, true },
			AbsentFor: func(time.Duration) []string { return nil }, PresentFor: func(time.Duration) []string { return both },
			IsAlone: func() bool { return false },
			AskWaiting: func(ctx context.Context, _ string, _ int) (hostapi.Waiting, error) {
				if isSilent {
					<-ctx.Done()
				}
				return hostapi.Waiting{}, ctx.Err()
			},
		})
		counting.Begin(1)
		for i, clock := range []horizon.Status{{Phase: horizon.Recovering}, {Phase: horizon.Free, Lag: lag}} {
			now, place := time.Now().Add(-lag), uint64(i+1)
			pass := hitlog.Record{Hit: api.Hit{ID: fmt.Sprint(place), Breakpoint: 1, Time: now}, Judgement: hitlog.Judgement{Waits: hitlog.Place{Pass: place}}}
			request := hostapi.CountRequest{
				Breakpoint: 1, HitCondition: "== 2", Serial: int64(place), Sent: now.UnixNano(), KnowsStall: true,
				Report: hitcount.Report{Epoch: 10, Decided: place - 1, Limit: place - 1, Wanted: place}, Passes: []hostapi.WaitingPass{{Record: pass}},
			}
			must.Get(counting.Report(t.Context(), "a", request, arrivalOf(request, clock)))
			time.Sleep(time.Second)
			isSilent = true
		}
		if got := must.Get(listed.List(t.Context(), api.HitsRequest{}, "")).Hits; len(got) != 1 || !strings.Contains(got[0].Doubt, "host b") {
			t.Errorf("the hits are %+v", got)
		}
	})
}
