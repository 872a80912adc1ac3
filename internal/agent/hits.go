package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/lend"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/unread"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/delay"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// The hitService takes each pass from its ring to the outbox.
type hitService struct {
	*host

	unread      *unread.Queue
	shots       sync.Map     // of *shot, by shotKey, while each is taken
	scanning    sync.Mutex   // one reader of the rings at a time
	listingRuns sync.Mutex   // so that no run is forgotten on its way to the outbox
	lastHits    atomic.Int64 // when a ring last had hits, in real time
	storing     atomic.Int32 // above 0 while a snapshot's outcome has yet to be listed
	copies      *lend.Copies
	glanceTime  timeShare
	missed      missedSnapshots
	delays      delay.Ledger[hostapi.Work]
	kinDelays   delay.Ledger[kin]
	callDelays  delay.Ledger[sender]
	stalls      stalls
	replyHolds  delay.Holds[heldReply]
	lastCount   atomic.Uint64 // how many that ring had
	lacks       lacks
	batches     batches
	ahead       ahead
	senders     senderCopies
	retained    retained
	adopting    sync.Once   // see adoptWaiting
	lacksOrders atomic.Bool // the rings may have hits of breakpoints that only the coordinator knows, so none is read
	hasGivenUp  bool        // on the passes that wait, as the host leaves
	began       int64       // when this agent did, in real time
}

// dispatch starts on a hit. It must not wait, since all rings wait for it. A visit that may wait joins a group.
func (a *hitService) dispatch(m *members.Member, taken *members.TakenHit, visits *sync.WaitGroup) {
	hit := taken.Hit
	if taken.Closed != nil {
		a.dispatchBatch(m, taken.Closed)
		return
	}
	if hit.Breakpoint == members.PluginTrap {
		loading := a.parked.Add(m, hit)
		loading.AfterRelease(func() { a.settle(m, hit) })
		a.arming.ArmPlugin(loading)
		return
	}
	if hit.Breakpoint == members.SenderTrap {
		sending := a.parked.Add(m, hit)
		sending.AfterRelease(func() { a.settle(m, hit) })
		go a.copySender(sending)
		return
	}
	if hit.Breakpoint == members.CheckpointTrap {
		waiting := a.parked.Add(m, hit)
		waiting.AfterRelease(func() { a.settle(m, hit) })
		go a.checkpoints.Take(waiting)
		return
	}
	if members.IsStep(hit.Breakpoint) {
		p := a.parked.Add(m, hit)
		p.AfterRelease(func() { a.settle(m, hit) })
		a.steps.Dispatch(p)
		return
	}
	id := int(hit.Breakpoint)
	intent, known := a.orders.IntentAt(id, hit.Edition)
	if id == members.OwnTrap {
		intent, known = members.OwnTrapIntent, true
	}
	if isSettled := hit.Marks&trap.Settled != 0; !known || isSettled {
		if !isSettled && a.orders.Get().Intents.Knows(id) { // or else it is another fleet's
			a.losses.GiveUp(id, sourceOf(m), 1, api.ClearedLongAgo)
		}
		m.Traps.Release(hit)
		a.settle(m, hit)
		taken.Counting.End(nil)
		return
	}
	if hit.Real < a.began && !m.Traps.IsParked(hit) && a.retainAgain(&place{Thread: &parked.Thread{Member: m, Hit: hit}, id: hitID(m, hit)}) {
		m.Traps.Release(hit) // which frees its copy
		taken.Counting.End(nil)
		return
	}
	a.outbox.Expect(id)
	v := &visit{hits: a, Thread: a.parked.Add(m, hit), intent: intent, counting: taken.Counting}
	if intent.Record > 0 {
		v.MarkAsRecorded()
	}
	if intent.Log != "" && taken.IsAhead {
		taken.Asking, taken.Listing = m.Asking.Reserve(), m.Listing.Reserve()
		v.asking, v.listing = taken.Asking, taken.Listing
	} else if intent.Log != "" && hit.Outcome != trap.Held {
		v.asking, v.listing = m.Asking.Take(), m.Listing.Take()
	}
	v.missed = v.whyMissed()
	v.glance, v.whyNoGlance = a.admitGlance(v)
	isSnapshot := v.glance != nil || intent.Keeps() && hit.Outcome == trap.Held // which has limits of its own
	if hit.Marks&trap.Faulted == 0 && !isSnapshot && hit.Note == 0 {
		a.notePassed(m, hit, &intent)
	}
	plan := m.PlanOf(id, intent)
	if plan != nil && !hit.Outcome.Parks() {
		v.begin(plan) // quick, and so these stay in order
		return
	}
	visits.Go(func() {
		if plan == nil {
			plan = a.arming.PlanOf(m, intent)
		}
		v.begin(plan)
	})
}

// notePassed tells the governor of a pass that wanted a copy.
func (a *hitService) notePassed(m *members.Member, hit trap.Hit, intent *hostapi.Intent) {
	seat := governor.Seat{PID: m.PID, Number: hit.Seat(), TurnedAway: hit.Outcome == trap.Overloaded}
	if a.governor.Passed(accountOf(hit, intent), seat, time.Duration(a.page.Real()-hit.Real)) {
		m.Traps.ForgiveBacklog(hit.Breakpoint)
	}
}

// flushHits waits until the coordinator has every hit so far of some breakpoints.
func (a *hitService) flushHits(ctx context.Context, match func(breakpoint int) bool) {
	disarmed := slices.DeleteFunc(a.orders.LongCleared(), a.isArmed)
	a.scan(match)
	a.countLastFaults(func(id int) bool { return match(id) || slices.Contains(disarmed, id) })
	a.listRuns(true)
	waiting := a.waitingPasses()
	a.orders.Forget(slices.DeleteFunc(disarmed, func(id int) bool { return a.outbox.Expects(id) || waiting[id] > 0 || a.losses.Follows(id) }))
	a.outbox.AwaitExpected(ctx, match)
	a.counts.AwaitJudged(ctx, match)
	if !a.outbox.SendsOnlyOthers(match) {
		a.uplink.AwaitReported(ctx, 0, a.outbox.Newest())
	}
}

// judgePasses answers hostapi.JudgePasses.
func (a *hitService) judgePasses(ctx context.Context, breakpoint int) (struct{}, error) {
	a.flushHits(ctx, func(id int) bool { return id == breakpoint })
	return struct{}{}, ctx.Err()
}

func (a *hitService) isArmed(breakpoint int) bool {
	return slices.ContainsFunc(a.members.Living(), func(m *members.Member) bool {
		return m.Traps != nil && slices.Contains(m.Traps.Armed(), uint32(breakpoint))
	})
}
