package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"lull.example/lull/internal/agent/lend"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

const (
	// A pass is glanced at before it is known to be a hit, since its request cannot wait for a slow disk or reader.
	// These are how long it first waits for its verdict: if passes are rare, and if they are not.
	rareWait, commonWait = 200 * time.Microsecond, 10 * time.Millisecond
	// verdictLimit is how long its forks then wait.
	verdictLimit = hostapi.DumpLife / 2
	// slowestPark is how many times its limit a thread waits in real time, under a clock that is slow or stands still.
	slowestPark = 16

	tooManyGlances = "its passes came so fast that snapshots were delaying requests for half of the time, or taking all idle cores"
	tooLateGlance  = "its host was too busy to copy it in the time that a request may wait"
)

// A glance takes a pass's snapshot while the fleet runs. Each of the request's processes is forked, and the thread waits
// only for that. If it runs out of time, its reply is delayed a little longer. Both waits end by themselves.
type glance struct {
	pass    *visit
	name    string        // of its own process's copy
	isRare  bool          // no other pass of its breakpoint has waited lately
	began   time.Duration // in fleet time
	unpark  func()
	verdict context.Context
	end     context.CancelFunc

	starting sync.Once
	// These are final once starting is done.
	isStarted bool
	isInTime  bool // the request stayed until all was forked
	err       error
}

// admitGlance returns nil if a pass is not to be glanced at, and why not if that was its only way to a snapshot. It must not wait.
func (a *hitService) admitGlance(v *visit) (_ *glance, refusal string) {
	switch isHeld := v.Outcome == trap.Held; {
	case !v.intent.Snapshot && !v.intent.Stops() || v.intent.Idle, isHeld && v.mayStop():
		return nil, ""
	case v.intent.Stops() && !a.missed.mayKeep(int(v.Breakpoint), time.Now()):
		return nil, tooManyMissed
	case !a.uplink.Connected(), v.missed == pause.ErrUnheard.Error():
		return nil, pause.ErrUnheard.Error()
	case a.copies.IsSwamped():
		return nil, "its host was behind with earlier snapshots"
	case !isHeld && v.Outcome != trap.Parked, !v.Member.Traps.IsParked(v.Hit):
		if v.Outcome == trap.Parked { // the agent is here after all, so threads may wait for half of the time
			time.AfterFunc(2*v.intent.ParkLimit()-v.age(), v.Member.Traps.ForgiveDebt)
		}
		return nil, tooLateGlance
	case !v.mayDelay(v.intent.SnapshotWait(), v.intent.ParkLimit()):
		return nil, tooDelayed
	}
	done, isRare := a.glanceTime.begin(int(v.Breakpoint), v.intent.ParkLimit(), time.Now())
	if done == nil {
		return nil, tooManyGlances
	}
	parked, unpark := context.WithCancel(a.ctx)
	g := &glance{pass: v, name: rand.Text(), began: a.fleetTime() - v.age(), isRare: isRare || v.intent.Selects(), unpark: unpark}
	g.verdict, g.end = context.WithTimeout(a.ctx, verdictLimit)
	isMissed := v.missed != ""
	go func() {
		g.keepParked(parked, isMissed)
		done(time.Now())
	}()
	return g, ""
}

// keepParked grants the thread its wait bit by bit, in fleet time, so that the wait ends in time whoever stalls.
func (g *glance) keepParked(ctx context.Context, isMissed bool) {
	v, a := g.pass, g.pass.hits
	limit, own := v.intent.ParkLimit(), time.Duration(members.WaitsOf(v.intent))*trap.DefaultParkLimit
	for ; ctx.Err() == nil; notify.Sleep(ctx, trap.DefaultParkLimit) {
		if isMissed && a.isUnheard() { // nobody asked for this snapshot, so its request does not wait for a silent coordinator
			g.end()
			return
		}
		age := v.age() // first, so that a stall between the two readings grants too little
		left := limit - (a.fleetTime() - g.began)
		if !v.Member.Traps.ExtendBy(v.Hit, min(age+left, slowestPark*limit)-own) {
			v.Member.Traps.ForgiveDebt()
			return
		}
	}
}

// startSoon starts the glance if a verdict takes a while. The caller must not touch the pass's stacks until stop has returned.
func (g *glance) startSoon(isLikely bool) (stop func()) {
	if g == nil {
		return func() {}
	}
	wait := commonWait
	if isLikely && g.isRare {
		wait = rareWait
	}
	timer := time.AfterFunc(wait, g.take)
	return func() {
		if !timer.Stop() {
			g.take()
		}
	}
}

// take returns once the request's processes have been forked, and the request has gone on.
func (g *glance) take() {
	g.starting.Do(func() {
		g.isStarted = true
		var traced *image.Image
		if traced, g.err = g.pass.copyStacks(); g.err == nil {
			g.err = g.forkAll(traced)
		}
	})
}

func (g *glance) forkAll(traced *image.Image) error {
	v, a, local := g.pass, g.pass.hits, g.pass.Member.Local
	replies := callerSearch{pass: v}
	defer replies.releaseReplies()
	replies.holdReply(traced.Chain)
	g.prolongHold(traced.Chain.Request)
	v.beginSeries(traced)
	var ownErr error
	var own sync.WaitGroup
	own.Go(func() {
		_, ownErr = a.copies.Glance(a.ctx, hostapi.DumpRequest{Start: v.At(), Name: g.name})
		if ownErr != nil && !v.Member.Traps.IsParked(v.Hit) {
			ownErr = trap.ErrNotParked
		}
	})
	surveyed, _ := lend.SurveyHit(v.Member, traced) // a plain build has no callers
	surveyed.Callers = a.copies.FollowLinks(a.ctx, surveyed.Callers...)
	done := v.delayCallers(v.intent.SnapshotWait())
	sighted, err := uplink.Call(g.verdict, &a.uplink, hostapi.Sight, hostapi.Sighting{Name: g.name, At: v.At(), Cost: a.copies.GlanceCost(), Surveyed: surveyed})
	a.glanceTime.charge(int(v.Breakpoint), sighted.Cost, time.Now())
	own.Wait()
	v.series.Await()
	done(sighted.Waiting)
	g.isInTime = v.Member.Traps.IsParked(v.Hit) || replies.stillHolds(traced.Chain)
	if err != nil {
		return pause.ErrUnheard
	}
	a.binaries.KeepSoon(local)
	// A capture needs the thread. And the callers of a failing request fail in turn, so it must have its number first.
	if ownErr == nil && v.intent.Location != api.AtError {
		g.release()
	}
	return ownErr
}

func (g *glance) release() {
	g.unpark()
	g.pass.Release()
}

// prolongHold gives a held reply whatever is left of its request's wait.
func (g *glance) prolongHold(request token.Request) {
	v, local := g.pass, g.pass.Member.Local
	records, err := local.CallRecords(local)
	if err != nil || local.Clocks == nil {
		return
	}
	_, now := local.Clocks() // first, so that a stall between the two readings grants too little
	left := v.intent.SnapshotWait() - (v.hits.fleetTime() - g.began)
	_ = records.HoldReplyUntil(local, request, now+int64(left)) // it fails only if the process has gone
}

// keep makes a snapshot of a pass that is a hit, and lists it. Otherwise it says why not.
func (g *glance) keep() (refusal string) {
	v, a := g.pass, g.pass.hits
	if v.intent.Stops() && !a.missed.keep(int(v.Breakpoint), time.Now()) {
		return tooManyMissed
	}
	switch g.take(); {
	case errors.Is(g.err, trap.ErrNotParked):
		return tooLateGlance
	case g.err != nil:
		v.failsAlways = !errors.Is(g.err, pause.ErrUnheard)
		return g.err.Error()
	}
	g.release()
	v.noteRequest(v.stacks, glanceTracePatience)
	v.record.Kind = api.HitSnapshot
	if v.missed != "" {
		v.record.Missed, v.record.LetGo, v.record.Note = true, v.intent.NeedsStop(), v.missedNote()
	}
	_, err := uplink.Insist(g.verdict, &a.uplink, hostapi.KeepSighting, hostapi.SightingVerdict{Name: g.name, Hit: &v.record.Hit, IsInTime: g.isInTime})
	if err != nil {
		return "the coordinator was lost as it was taken"
	}
	g.end()
	v.glance = nil
	a.listSnapshot(v)
	return ""
}

// endSpentGlance abandons a pass's glance once it cannot become a snapshot.
func (v *visit) endSpentGlance() {
	g, a, next := v.glance, v.hits, v.state.Next()
	if g == nil || v.state.Holds() && next <= pass.Stop {
		return
	}
	v.glance = nil
	g.unpark()
	g.end()
	if !g.isStarted {
		return
	}
	v.series.Abandon()
	_, _ = a.copies.DropDump(a.ctx, g.name)
	go uplink.Call(a.ctx, &a.uplink, hostapi.KeepSighting, hostapi.SightingVerdict{Name: g.name}) //nolint:errcheck // or else the forks expire
	if next == pass.Capture && g.err == nil {                                                     // its thread has gone on
		v.uncaptured(v.state.Refusal())
	}
}

// verdictContext ends when a pass can wait no longer to be tested or counted.
func (v *visit) verdictContext() context.Context {
	if v.glance != nil {
		return v.glance.verdict
	}
	return v.Context()
}

// dip is that of lend.Helpers.
func (h *host) dip(freeze, seen time.Duration) bool {
	clock := h.clock.Load()
	return clock != nil && clock.Dip(freeze, seen)
}
