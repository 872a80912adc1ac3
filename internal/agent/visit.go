package agent

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/agent/checkpoint"
	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/agent/unread"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

const (
	processGone   = "its process had gone"
	tooMany       = "hits came too fast for the CPU and the delay that can be spared; narrow the breakpoint with --if or --mine"
	tooManyToTest = "they came too fast for a reader, and the passes that followed while the breakpoint was suspended were not seen"
)

// A visit is one thread at one breakpoint. It does what its pass.Pass decides, on one goroutine at a time.
type visit struct {
	*parked.Thread
	hits   *hitService
	intent hostapi.Intent // with the condition under which the thread trapped
	state  pass.Pass
	record hostapi.HitRecord

	asking, listing *members.Turn  // nil unless it is a logpoint's
	counting        *hitcount.Turn // nil unless it has yet to take its place in a count
	// hasQueued says that it has been in the reader's queue, and onlyWaits that it has no question for the reader.
	hasQueued, onlyWaits bool
	isListing            bool // its record is final
	// doubt is that of its ruling, until settleDoubt.
	doubt string

	test   string // what is left of the condition, for a reader to evaluate
	needs  image.Needs
	stacks *image.Image // see copyStacks
	part   image.Part   // its own process, once it is copied

	// mayBeRationed says that no pass of its breakpoint needs a copy to be judged, and that no count picks among them.
	mayBeRationed bool

	delayed delayed
	// charge, if it is not nil, adds the thread's wait to its request's delay. See mayDelay.
	charge func()
	// chargeProcess likewise adds it to its process's. See chargeStall.
	chargeProcess func()

	glance      *glance // nil unless it may yet be a snapshot with no pause
	whyNoGlance string
	spare       *spare // see copyIfUnanswered
	hadGlance   bool
	missed      string                // why it cannot stop the fleet, if it should
	series      *checkpoint.Beginning // nil unless its request has been marked for checkpoints
	failsAlways bool                  // its snapshot has failed, as the next pass's would
}

// begin sees a pass through. The plan is nil if the process has gone, and none was kept.
func (v *visit) begin(plan *hostapi.Plan) {
	v.record, v.hadGlance = v.hits.describe(v.Thread, v.intent, plan), v.glance != nil
	// The count learns at once that such a snapshot spends nothing, or else no pass would be a hit while it is taken.
	v.record.LetGo = v.hadGlance && v.missed != "" && v.intent.NeedsStop()
	if v.Marks&trap.Faulted != 0 {
		v.record = v.record.AsUndecided(v.Fault.Error())
		v.record.FaultedOn = hitlog.ConditionKey(v.intent.Condition)
		v.hits.list(v)
		return
	}
	v.record.Waits.IsKeyed = v.counting != nil && v.Pass == 0 && v.Real < v.hits.began // an earlier agent may have stored it on another disk
	v.test = v.intent.Condition                                                        // with no plan, there is no telling how much of it the process has tested
	if plan != nil && !plan.AgentTests {
		v.test = ""
		v.mayBeRationed = !v.intent.Selects() && !v.intent.Counts() && !v.intent.Stops() && !v.intent.Keeps() && v.Note == 0
	}
	if v.mayBeRationed {
		v.hits.governor.Demand(v.account())
	}
	if plan != nil && v.Member.Local != nil {
		place := v.Member.Local.ToFile(v.PC)
		v.test, v.needs = plan.Tests[place], plan.Needs[place]
		if sure := plan.Sure[place]; sure != nil && v.Outcome.Parks() && v.Member.Local.Holds(v.Hit, sure) {
			v.test = ""
		}
	}
	if v.Marks&trap.Met != 0 {
		v.test = ""
	}
	v.state = pass.Arrive(pass.Arrival{
		Holds: v.Outcome == trap.Held || v.glance != nil, Untested: v.test != "", Counts: v.intent.Counts(),
		Selects: v.intent.Selects() && v.Marks&trap.Own == 0, Handles: v.Marks&trap.InHandler != 0, Vouched: v.Marks&trap.InContext != 0,
	})
	if v.Note != 0 {
		v.state.Captured(pass.Yes, false)
		if err := v.readNote(); err != nil {
			v.state.Unreadable(err.Error())
		}
	} else if why := v.whyUnreadable(plan); why != "" {
		v.state.Unreadable(why)
	} else if v.whyNoGlance != "" {
		v.state.Refused(v.whyNoGlance)
	} else if v.intent.Stops() && !v.state.Holds() {
		v.state.Refused(v.missed)
	}
	v.noteError()
	v.run()
}

func (v *visit) whyUnreadable(plan *hostapi.Plan) string {
	switch {
	case v.Member.Local == nil, plan == nil && v.test != "":
		return processGone
	case v.test != "" && !v.hits.arming.MayTest(int(v.Breakpoint), v.intent.Revision, v.Outcome == trap.Held, v.age()):
		return tooManyToTest
	case !v.Outcome.Parks():
		return whyNotParked(v.Member, v.Outcome)
	}
	return ""
}

func whyNotParked(m *members.Member, outcome trap.Outcome) string {
	switch {
	case m.Local == nil:
		return processGone
	case outcome == trap.RateLimited:
		return tooMany
	case outcome == trap.Forked:
		return "it was in a child that its process forked"
	}
	return "its process was being delayed too much by other hits"
}

func (v *visit) age() time.Duration { return time.Duration(v.hits.page.Real() - v.Real) }

// account is what the governor charges for the pass.
func (v *visit) account() governor.Key { return accountOf(v.Hit, &v.intent) }

func accountOf(hit trap.Hit, intent *hostapi.Intent) governor.Key {
	return governor.Key{Breakpoint: int(hit.Breakpoint), Revision: intent.Revision, Owner: intent.Owner, Logs: intent.Log != ""}
}

// run goes on until the pass ends, or waits for a reader.
func (v *visit) run() {
	a := v.hits
	for {
		if v.state.Qualifies() && v.Outcome.Parks() {
			v.Member.Traps.Mark(v.Hit, trap.Met|trap.Own) // a second test might fail, or find a variable changed
		}
		v.endSpentGlance()
		switch v.state.Next() {
		case pass.Trace:
			v.trace()
		case pass.Count:
			v.count()
		case pass.Test:
			if v.glance != nil || !v.testInHold() {
				v.testInPause()
			}
		case pass.Stop:
			v.stop()
		case pass.Capture:
			if v.Outcome == trap.Held {
				a.pauses.Withdraw(v.At())
			}
			v.keepMissed()
			a.capture(v)
		case pass.Ask:
			v.ask()
			return
		case pass.List:
			v.Release()
			v.settleDoubt(a.ctx, otherCertainty)
			v.record = v.finalRecord()
			v.record.Trace = cmp.Or(v.record.Trace, v.intent.Trace) // even an unread hit has passed that test
			a.list(v)
			return
		case pass.ListUndecided:
			v.Release()
			v.record = a.undecided(v.record, &v.state, v.part, v.intent.Condition)
			a.list(v)
			return
		case pass.Drop:
			a.dropped(&v.record, &v.state)
			v.dismiss()
			return
		case pass.Done:
			return
		}
	}
}

// copyStacks is enough to find the thread's request.
func (v *visit) copyStacks() (_ *image.Image, err error) {
	if v.stacks == nil {
		v.stacks, err = v.Member.CopyHit(v.Hit, copier.Options{StacksOnly: true})
	}
	return v.stacks, err
}

func (v *visit) trace() {
	if stacks, err := v.copyStacks(); err != nil {
		v.state.Unreadable(err.Error())
	} else {
		v.state.Traced(v.whose(stacks.Chain, stacks.Unproven))
	}
}

// whose says whether a request is one that the breakpoint is for. A reader must, if that has no proof, or only the copier's guess at a context.
func (v *visit) whose(chain token.Chain, unproven *token.Chain) pass.Answer {
	switch {
	case !chain.MayBeFor(v.intent.Selector()):
		return pass.No
	case !v.isOwn(chain), unproven != nil && !v.isOwn(*unproven):
		return pass.Unknown
	}
	return pass.Yes
}

func (v *visit) isOwn(chain token.Chain) bool { return chain.IsFor(v.intent.Selector()) }

// holdTestLimit is how long a thread holds just its own host's clock for a test. The fleet's tolerance covers that much.
const holdTestLimit = 10 * time.Millisecond

// testInHold has a reader evaluate a stop's condition while the rest of the fleet runs on, and reports whether that gave a clear answer.
// Most passes are no hits, and a pause for each would cost everyone a resume, after which the clock is slow for a while.
func (v *visit) testInHold() bool {
	a := v.hits
	m, err := v.Member.CopyHit(v.Hit, v.copyOptions())
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(v.Context(), holdTestLimit)
	defer cancel()
	v.part = a.partOf(v.Member, m)
	question := v.question(v.part, true)
	reading, err := a.readPass(ctx, question)
	if err != nil {
		return false
	}
	a.lacks.note(v, reading)
	if reading.Problem != "" { // a frozen process gives a better copy
		return false
	}
	unread.Apply(&v.state, &v.record, question, reading)
	return true
}

// testInPause has a reader evaluate a stop's condition. The fleet stops meanwhile,
// since the thread may hold a lock that other hosts are timing. A glance is taken instead, if the reader is slow.
func (v *visit) testInPause() {
	a, options := v.hits, v.copyOptions()
	defer v.glance.startSoon(false)()
	options.Frozen = v.glance == nil && v.mayStop() && a.stopFor(v, pause.TestLimit) == nil && a.pauses.StopsSoon(v.Member)
	for attempt := 1; ; attempt++ {
		m, err := v.Member.CopyHit(v.Hit, options)
		if err != nil {
			v.state.Unreadable(err.Error())
			return
		}
		v.part = a.partOf(v.Member, m)
		question := v.question(v.part, true)
		question.Holds, question.Breakpoint = true, int(v.Breakpoint)
		reading, err := a.readPass(v.verdictContext(), question)
		if err != nil {
			v.miss("no reader answered in time to test its condition")
			return
		}
		a.lacks.note(v, reading)
		more := a.lacks.of(v)
		if len(reading.Lacked) == 0 || slices.Equal(more, options.Also) || attempt == maxLacked/2 {
			unread.Apply(&v.state, &v.record, question, reading)
			return
		}
		options.Also = more // the thread has not moved, so it can be copied again
	}
}

// miss gives up a pass's stop, or its snapshot.
func (v *visit) miss(why string) {
	if v.intent.Stops() {
		v.missed = cmp.Or(v.missed, why)
	}
	v.state.Refused(why)
}

func (v *visit) stop() {
	if refusal := v.hits.stop(v); refusal != "" {
		v.series.Abandon()
		v.record.Kind = api.HitCapture
		v.state.Refused(refusal)
		return
	}
	v.state.Handed()
}

// uncaptured makes do with the copy on which the pass was tested, if it has one.
func (v *visit) uncaptured(why string) {
	if v.part.Image == nil {
		v.state.Unreadable(why)
		return
	}
	v.Release()
	attach(&v.record, image.Stack{v.part})
	v.state.Captured(pass.Unknown, false)
}

// question is what a reader must evaluate.
func (v *visit) question(part image.Part, verdict bool) hostapi.Pass {
	question := hostapi.Pass{Part: part, Log: v.intent.Log}
	if verdict {
		question.Test, question.For = cmp.Or(v.test, "true"), v.intent.Selector()
	}
	return question
}

// ask queues the pass for a reader, or behind earlier passes that wait for one.
func (v *visit) ask() {
	a := v.hits
	v.hasQueued, v.onlyWaits = true, !v.state.NeedsReader()
	waiting := unread.Copy{Fleet: a.orders.Get().Fleet, Record: v.finalRecord(), Condition: v.intent.Condition, OnlyWaits: v.onlyWaits}
	if !v.onlyWaits {
		waiting.Pass = v.question(v.part, v.state.NeedsVerdict())
	}
	if v.state.NeedsVerdict() && v.intent.Counts() {
		a.counts.Unnumbered(v.intent, &waiting.Record)
	}
	v.Release()
	turn := v.counting
	v.counting = nil // the queue keeps the order from here on
	v.asking.End(func() { turn.End(func() { a.unread.Add(waiting, v) }) })
}

// Read implements unread.Waiter.
func (v *visit) Read(reading hostapi.Reading) {
	if !v.onlyWaits {
		v.hits.lacks.note(v, reading)
		unread.Apply(&v.state, &v.record, v.question(v.part, v.state.NeedsVerdict()), reading)
	}
	v.resume()
}

// resume goes on with a pass that has left the reader's queue.
func (v *visit) resume() {
	if v.isListing {
		v.hits.listNow(v)
		return
	}
	v.state.Undefer()
	v.run()
}

// Stored implements unread.Waiter.
func (v *visit) Stored(err error) {
	a, id := v.hits, v.record.ID
	if err == nil {
		if v.Member.Local != nil {
			a.binaries.KeepSoon(v.Member.Local) // the reader may come after the process has gone
		}
		a.retain(v.Thread, func() bool { return a.unread.Has(id) })()
		v.endUnlisted()
		return
	}
	if v.state.IsDeferred() {
		v.record.Doubt = aheadOfOwnHost
	}
	if v.isListing {
		v.record.Note = strings.TrimPrefix(v.record.Note+"; listed ahead of earlier messages that wait for a reader", "; ")
	}
	if !v.onlyWaits {
		v.state.Unreadable("no reader answered, and it could not be kept for one: " + err.Error())
	}
	v.resume()
}

// finalRecord says what the hit lacks, and why it did not stop the fleet.
func (v *visit) finalRecord() hostapi.HitRecord {
	record, refusal, note := v.record, v.state.Refusal(), ""
	if v.missed != "" || v.intent.Keeps() && !v.failsAlways && v.Outcome != trap.Forked { // so the next pass takes its place
		record.LetGo = true
	}
	switch record.Missed = v.missed != ""; {
	case record.Missed && refusal != "" && refusal != v.missed:
		note = v.missedNote() + "; it has no snapshot, because " + refusal
	case record.Missed:
		note = v.missedNote()
	case refusal != "" && v.intent.Stops():
		note = "it did not stop the fleet, because " + refusal
	case refusal != "":
		note = "it has no snapshot, because " + refusal
	}
	if note != "" && !record.Uncounted {
		record.Note = note
	}
	return record.WithUnread(v.state.Unread())
}

// dismiss frees a pass's thread and its place in the ring, with nothing listed.
func (v *visit) dismiss() {
	v.endUnlisted()
	v.hits.settle(v.Member, v.Hit)
}

// endUnlisted is dismiss for a pass that keeps its place.
func (v *visit) endUnlisted() {
	v.dropSpare()
	v.Release()
	v.endCountTurn()
	v.asking.Skip()
	v.listing.Skip()
	v.hits.outbox.Cancel(int(v.Breakpoint))
}

// list logs a pass as a hit. A logpoint's waits behind its process's earlier messages, if those wait for a reader.
func (a *hitService) list(v *visit) {
	v.endCountTurn()
	if v.asking == nil || v.hasQueued || v.record.Kind != api.HitLog || v.record.AwaitsVerdict() {
		v.asking.Skip()
		a.listNow(v)
		return
	}
	v.asking.End(func() {
		if !a.unread.HasMessagesOf(&v.record) {
			a.listNow(v)
			return
		}
		v.isListing, v.onlyWaits = true, true
		a.unread.Add(unread.Copy{Fleet: a.orders.Get().Fleet, Record: v.record, OnlyWaits: true}, v)
	})
}

func (a *hitService) listNow(v *visit) {
	t, record := v.Thread, v.record // without the visit's copies
	saved := func() { a.settle(t.Member, t.Hit) }
	switch id, number := record.ID, record.Waits; {
	case record.AwaitsVerdict():
		saved = a.retain(t, func() bool { return a.counts.Awaits(int(t.Breakpoint), id, number) })
	case isOnlyCopy(&record):
		saved = a.retain(t, nil)
	}
	a.sendAheadOfFlood(record)
	v.listing.End(func() { a.outbox.Add(record, func() { t.AfterRelease(saved) }) })
}

func (a *host) readPasses(ctx context.Context, passes []hostapi.Pass) ([]hostapi.Reading, error) {
	list, err := uplink.Call(ctx, &a.uplink, hostapi.ReadPasses, hostapi.PassList{Passes: passes})
	if err != nil || len(list.Readings) != len(passes) {
		return nil, errors.Join(errors.New("no reader answered"), err)
	}
	return list.Readings, nil
}

// readPass also fails if the reader does.
func (a *host) readPass(ctx context.Context, p hostapi.Pass) (hostapi.Reading, error) {
	readings, err := a.readPasses(ctx, []hostapi.Pass{p})
	if err != nil {
		return hostapi.Reading{}, err
	}
	if readings[0].Failed {
		return hostapi.Reading{}, errors.New(readings[0].Problem)
	}
	return readings[0], nil
}
