package agent

import (
	"context"
	"time"

	"lull.example/lull/internal/agent/counts"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// A pass of a breakpoint with a count is among the host's hitcount.Pending ones from its ring to its place in the counter.
// One that counts, but follows passes that have yet to be tested, is deferred: it is copied, and then waits behind those.

// How long a hit whose thread waited is kept back, for the hosts that were missing as it was numbered. The fleet stands during a stop's.
const stopCertainty, otherCertainty = 250 * time.Millisecond, counts.CertainTime

const aheadOfOwnHost = "counted ahead of earlier passes on its own host, which waited for a reader"

// noteTurn makes an entry of a ring pending, if it takes part in a count.
func (a *hitService) noteTurn(taken *members.TakenHit) {
	if taken.Marks&(trap.Faulted|trap.Settled) != 0 {
		return
	}
	if intent, known := a.orders.IntentAt(int(taken.Breakpoint), taken.Edition); known && intent.Counts() {
		taken.Counting = a.counts.Pending.Add(int(taken.Breakpoint), min(taken.Real, a.page.Real()), taken.Pass != 0)
	}
}

func (v *visit) count() {
	switch {
	case v.state.Holds():
		defer v.glance.startSoon(true)()
		defer v.copyIfUnanswered()()
		if v.countWithin(v.verdictContext(), v.verdictContext()); !v.state.Holds() {
			v.miss(v.state.Refusal())
		}
	case v.intent.Location == api.AtError && v.intent.Times > 0 && !v.state.WasDeferred() && v.Outcome.Parks():
		v.countError()
	case !v.Outcome.Parks() || !v.followsUntested(): // the scan of the rings must not wait
		v.countWithin(noWait, noWait)
	default:
		turn, cancel := context.WithTimeout(v.hits.ctx, testPatience)
		defer cancel()
		v.countWithin(turn, noWait)
	}
}

// countWithin waits for the pass's turn until one context ends, and for its verdict until another does.
func (v *visit) countWithin(turn, verdict context.Context) {
	a := v.hits
	if !v.awaitTurn(turn) {
		a.counts.Unnumbered(v.intent, &v.record)
		v.state.Defer()
		return
	}
	if v.Pass != 0 && a.unread.HasUntestedBefore(int(v.Breakpoint), v.record.Time) { // other members need a reader, or an earlier condition did
		v.record.Doubt = aheadOfOwnHost
	}
	v.state.Counted(a.counts.Judge(verdict, v.intent, &v.record, v.numberInRing, v.endCountTurn))
	if v.state.Outcome() == pass.Yes && verdict != noWait {
		v.doubt, v.record.Doubt = v.record.Doubt, ""
	}
}

func (v *visit) numberInRing(c *trap.Counter) uint64 { return v.Member.Traps.Count(v.Hit, c) }

// awaitTurn reports whether no earlier pass of the host has yet to take its place.
func (v *visit) awaitTurn(ctx context.Context) bool {
	if v.counting == nil || v.Pass != 0 {
		return true
	}
	select {
	case <-v.counting.Come():
		v.hits.unread.AwaitTested(ctx, int(v.Breakpoint))
	case <-ctx.Done():
	}
	return !v.followsUntested()
}

// followsUntested reports whether earlier passes of a count may have yet to be read. This one must then wait behind them.
func (v *visit) followsUntested() bool {
	return v.counting != nil && (!v.counting.HasCome() || v.hits.unread.HasUntested(int(v.Breakpoint)))
}

func (v *visit) endCountTurn() {
	if v.counting != nil {
		v.counting.End(nil)
		v.counting = nil
		v.hits.counts.Recheck(int(v.Breakpoint))
	}
}

// placeEarly gives a pass its place in a count if its own process's copy shows that it has one, since its callers may be slow.
func (v *visit) placeEarly(s *shot) {
	if v.counting == nil {
		return
	}
	state, record := v.state, v.record
	if state.Captured(v.whose(s.chain, s.unproven), false); s.reading != nil {
		state.Read(s.reading.Met, s.reading.Problem)
	}
	turn, cancel := context.WithTimeout(v.hits.ctx, testPatience)
	defer cancel()
	if state.Qualifies() && v.awaitTurn(turn) {
		v.hits.counts.Unnumbered(v.intent, &record)
		v.hits.counts.Place(&record, v.numberInRing)
		v.endCountTurn()
		v.state.Undefer()
	}
}

// settleDoubt gives the hosts that were missing as a held pass was numbered some time to answer. Its Doubt then names the rest.
func (v *visit) settleDoubt(ctx context.Context, patience time.Duration) {
	if v.doubt != "" {
		v.record.Doubt, v.doubt = v.doubt, ""
		v.hits.counts.AwaitCertain(ctx, &v.record, patience)
	}
}

// waiting answers hostapi.AskWaiting.
func (a *hitService) waiting(_ context.Context, breakpoint int) (hostapi.Waiting, error) {
	asked := a.page.Real()
	a.scanRings()
	return a.counts.Waiting(breakpoint, asked), nil
}

// mayPass reports whether a living member is of a standing breakpoint's group.
func (a *hitService) mayPass(breakpoint int) bool {
	intent, stands := a.orders.Get().Intents.ByID[breakpoint]
	return stands && a.members.Find(func(m *members.Member) bool { return !m.NotGo && intent.Covers(m.Group) }) != nil
}

var noWait = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()
