package passes

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

const (
	hidesUntested flaw = "a watermark leaves out the passes that wait for a reader"
	asksNobody    flaw = "a host whose agent is away is not missed"
	dropsDoubt    flaw = "a stop does not name the hosts that are missing"
)

var orderSeeds = flag.Uint64("order-seeds", 60, "how many seeds TestAHitIsTheRightPassOrSaysWhyItMayNotBe tries")

type simPass struct {
	rank        int // by time, in the fleet, from 1
	time, ready time.Time
}

// A simHost is an agent that is away for a time. Its passes take their places in order, once each is ready.
type simHost struct {
	*orderWorld
	name           string
	epoch          uint64
	passes         []simPass
	awayFrom, back time.Time

	owesReport atomic.Bool // an answer has told of passes that wait
	isRecalled atomic.Bool

	mu          sync.Mutex
	serial      int64
	hasReported bool
	counter     *hitcount.Counter
	account     *hitcount.Account
}

type orderWorld struct {
	flaw      flaw
	intent    hostapi.Intent
	counts    *counts.Counts
	hasShares bool
	hosts     map[string]*simHost

	mu   sync.Mutex
	hits map[int]hostapi.CountRuling // by the rank of the pass
}

func (h *simHost) awaitAgent(ctx context.Context) {
	if now := time.Now(); !now.Before(h.awayFrom) && now.Before(h.back) {
		notify.Sleep(ctx, h.back.Sub(now))
	}
}

// request places the passes that are ready, and describes the host.
func (h *simHost) request(offers bool) hostapi.CountRequest {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	for placed := h.counter.Passes.Load(); placed < uint64(len(h.passes)) && !h.passes[placed].ready.After(now); placed++ {
		h.counter.Passes.Add(1)
	}
	h.serial++
	r := hostapi.CountRequest{Breakpoint: 1, Serial: h.serial, Report: h.account.Report(), KnowsStall: true}
	r.WantsShare = h.hasShares && (!h.hasReported || r.Report.Wanted > r.Report.Decided)
	r.Watermark.Through = now.UnixNano()
	for i := r.Report.Limit; i < uint64(len(h.passes)) && !h.passes[i].time.After(now); i++ {
		p := h.passes[i]
		switch isPlaced := i < r.Report.Wanted; {
		case isPlaced && offers:
			record := hitlog.Record{Hit: api.Hit{ID: fmt.Sprint(p.rank), Breakpoint: 1, Time: p.time}, Judgement: hitlog.Judgement{Waits: hitlog.Place{Pass: i + 1}}}
			r.Passes = append(r.Passes, hostapi.WaitingPass{Record: record, Held: h.intent.Stops() && now.Sub(p.time) < 2*hitcount.Skew})
		case isPlaced || h.flaw != hidesUntested:
			if r.Watermark.Untested++; r.Watermark.Since == 0 {
				r.Watermark.Since = p.time.UnixNano()
			}
		}
	}
	return r
}

func (h *simHost) serve(ctx context.Context, settling *sync.WaitGroup) {
	for toldOfSome := false; ctx.Err() == nil; notify.Sleep(ctx, 10*time.Millisecond) {
		h.awaitAgent(ctx)
		isOwed := h.owesReport.Swap(false)
		if h.isRecalled.Swap(false) {
			h.account.GiveBack()
			isOwed = true
		}
		request := h.request(true)
		if !isOwed && !request.WantsShare && len(request.Passes) == 0 && toldOfSome == (request.Watermark.Since != 0) {
			continue
		}
		reply, err := h.counts.Report(ctx, h.name, request, time.Now())
		if toldOfSome = request.Watermark.Since != 0; err != nil {
			return
		}
		h.mu.Lock()
		h.hasReported = true
		h.mu.Unlock()
		if h.account.Apply(reply.Spans); h.account.Report().Limit > request.Report.Wanted && request.WantsShare {
			settling.Go(func() {
				_ = h.counts.AwaitRecall(ctx, request) // or the run ends
				h.isRecalled.Store(true)
			})
		}
		for _, p := range request.Passes {
			if ruling := reply.Rulings[p.Record.ID]; ruling.Met {
				settling.Go(func() { h.noteHit(ctx, h.passes[p.Record.Waits.Pass-1], ruling, p.Held) })
			}
		}
	}
}

func (w *orderWorld) noteHit(ctx context.Context, p simPass, ruling hostapi.CountRuling, isHeld bool) {
	if isHeld && ruling.Doubt != "" {
		request := hostapi.CertainRequest{Breakpoint: 1, Hit: fmt.Sprint(p.rank), Patience: time.Second}
		if certainty, _ := w.counts.AwaitCertain(ctx, request); certainty.IsKnown {
			ruling.Doubt = certainty.Doubt
		}
		if w.flaw == dropsDoubt {
			ruling.Doubt = ""
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hits[p.rank] = ruling
}

func (w *orderWorld) fleet() counts.Fleet {
	names := func() []string { return []string{"a", "b", "c"} }
	return counts.Fleet{
		Hosts: names, Memories: func() map[string]hitcount.Memory { return nil }, IsAlone: func() bool { return false },
		Intent:    func(int) (hostapi.Intent, bool) { return w.intent, true },
		AbsentFor: func(time.Duration) []string { return nil }, PresentFor: func(time.Duration) []string { return names() },
		Sharers: func(int) int { return len(names()) },
		MayPass: func(int) []string {
			return slices.DeleteFunc(names(), func(string) bool { return w.flaw == asksNobody })
		},
		AskWaiting: func(ctx context.Context, host string, _ int) (hostapi.Waiting, error) {
			h := w.hosts[host]
			time.Sleep(time.Millisecond)
			h.awaitAgent(ctx)
			request := h.request(false)
			if request.Watermark.Since != 0 {
				h.owesReport.Store(true)
			}
			return hostapi.Waiting{Epoch: h.epoch, Serial: request.Serial, Watermark: request.Watermark}, ctx.Err()
		},
	}
}

// runOrder has three hosts pass a line with a count. The seed says whether it is a stop's, how long faults last,
// and whether the hit is so far off that hosts get shares.
func runOrder(t *testing.T, seed uint64, planted flaw) (err error) {
	synctest.Test(t, func(t *testing.T) {
		random, db := rand.New(rand.NewPCG(seed, 1)), storetest.Open(t)
		w := &orderWorld{flaw: planted, hosts: map[string]*simHost{}, hits: map[int]hostapi.CountRuling{}}
		passes, due, gap := 16, 5, 400*time.Millisecond
		w.intent.HitCondition, w.intent.Capture = "% 3", seed%2 == 0
		if w.hasShares = seed/6%2 == 1; w.hasShares {
			w.intent.HitCondition, passes, due, gap = "== 80", 120, 1, 10*time.Millisecond
		}
		w.counts = counts.New(db, hits.New(db, func(context.Context, bool) string { return "" }), w.fleet())
		w.counts.Begin(1)
		longest := []time.Duration{0, 2 * time.Second, 20 * time.Second}[seed/2%3]
		upTo := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit) + 1)) }
		at, names := time.Now(), w.fleet().Hosts()
		for i, name := range names {
			h := &simHost{orderWorld: w, name: name, epoch: uint64(i + 1), counter: new(hitcount.Counter), awayFrom: at.Add(upTo(4 * time.Second))}
			h.counter.Reset(h.epoch)
			h.account, h.back, w.hosts[name] = hitcount.Open(h.counter, w.intent.HitTest()), h.awayFrom.Add(upTo(longest)), h
		}
		for rank := 1; rank <= passes; rank++ {
			at = at.Add(3*hitcount.Skew + upTo(gap))
			h := w.hosts[names[random.IntN(len(names))]]
			h.passes = append(h.passes, simPass{rank, at, at.Add(upTo(longest) * time.Duration(random.IntN(4)/3))})
		}
		ctx, cancel := context.WithDeadline(t.Context(), at.Add(2*longest+time.Second+2*hitcount.AskTime))
		defer cancel()
		var running sync.WaitGroup
		for _, h := range w.hosts {
			running.Go(func() { h.serve(ctx, &running) })
		}
		running.Wait()
		time.Sleep(2 * hitcount.AskTime) // for the last questions to end
		// A thread waits for no answer, and a share for nothing, so they are sure to be certain only if no host is late.
		err = w.referee(due, longest == 0 || w.intent.Capture && !w.hasShares && 2*longest < hitcount.AskTime)
	})
	return err
}

func (w *orderWorld) referee(due int, mustBeCertain bool) error {
	if len(w.hits) != due {
		return fmt.Errorf("the hits are %+v", w.hits)
	}
	for rank, hit := range w.hits {
		if hit.Doubt == "" && hit.Number != uint64(rank) || hit.Doubt != "" && mustBeCertain {
			return fmt.Errorf("pass %d is the hit %+v", rank, hit)
		}
	}
	return nil
}

func TestAHitIsTheRightPassOrSaysWhyItMayNotBe(t *testing.T) {
	for seed := range *orderSeeds {
		if err := runOrder(t, seed, sound); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestPlantedFlawsInTheOrderAreFound(t *testing.T) {
	for _, planted := range []flaw{hidesUntested, asksNobody, dropsDoubt} {
		expectFound(t, planted, 60, func(seed uint64) error { return runOrder(t, seed, planted) })
	}
}
