package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
)

const (
	// snapshotPatience is how long a hit waits for a coordinator that is away to tell of its snapshot, before it is listed all the same.
	snapshotPatience = 2 * time.Minute
	// recordAgain is the time between attempts at a stop's stack, while some caller's host does not answer.
	recordAgain = 500 * time.Millisecond
)

// stop stops the fleet for a hit that holds the host's clock, and lists it. Otherwise it says why not.
func (a *hitService) stop(p *visit) (refusal string) {
	if p.glance != nil {
		return p.glance.keep()
	}
	if !p.mayStop() {
		p.missed = hostapi.StepNote
		return p.missed
	}
	if p.isResting() {
		p.record.LetGo = true
		return hostapi.BudgetNote
	}
	if err := a.stopFor(p, pause.AnswerLimit); err != nil {
		p.missed = err.Error()
		return p.missed
	}
	traced, err := p.copyStacks()
	if err != nil { // a reader may yet make sense of it
		traced = new(image.Image)
	}
	p.record.Kind = api.HitStop
	if traced.GuessesTrace() && p.holdForReader() {
		p.noteRequest(traced, hostapi.TestLimit)
		_ = a.pauses.Extend(p.At(), pause.AnswerLimit, time.Now()) // if it is too late, Shown says so
	} else {
		p.noteRequest(traced, tracePatience)
	}
	p.beginSeries(traced)
	p.series.Await()
	p.settleDoubt(p.Context(), stopCertainty)
	announced := p.record
	announced.NoteDoubt()
	answered := p.copyIfUnanswered()
	ruling, err := uplink.Insist(p.Context(), &a.uplink, hostapi.Announce, hostapi.Announcement{Hit: announced, At: p.At(), Origin: originOf(traced.Chain)})
	answered()
	switch {
	case err == nil && ruling.Pause == 0:
		if p.record.LetGo = ruling.LetGo; ruling.Rest > 0 {
			a.restsUntil.Store(p.intent.Owner, time.Now().Add(ruling.Rest))
		}
		if ruling.Missed {
			p.missed = ruling.Note
		}
		return ruling.Note
	case err != nil || !a.pauses.Shown(p.At(), ruling.Pause):
		a.outbox.Touch() // it may have heard
		p.missed = pause.ErrUnheard.Error()
		return p.missed
	case ruling.Keeps:
		p.dropSpare()
		a.listSnapshot(p)
	default:
		p.dropSpare()
		whole := a.recordStop(p)
		for a.list(p); !whole && p.Member.Traps.IsParked(p.Hit) && a.ctx.Err() == nil; {
			notify.Sleep(a.ctx, recordAgain)
			revision := p.record.Revision
			if whole = a.recordStop(p); p.record.Revision > revision {
				_ = a.outbox.AddAndWait(a.ctx, p.record) // it fails only as the agent ends
			}
		}
	}
	return ""
}

// mayStop reports whether the pass may stop the fleet now. Only a record may interrupt a user's step.
func (p *visit) mayStop() bool { return p.intent.Record > 0 || !p.hits.steps.FleetRuns() }

// isResting reports whether the pass's owner has had too much of the fleet's time.
func (p *visit) isResting() bool {
	until, isKnown := p.hits.restsUntil.Load(p.intent.Owner)
	return p.intent.IsBudgeted() && isKnown && time.Now().Before(until.(time.Time))
}

// holdForReader gives a reader as long as for a condition, once the coordinator has shown that it can be called.
func (p *visit) holdForReader() bool {
	_, err := uplink.Insist(p.Context(), &p.hits.uplink, hostapi.ReadPasses, hostapi.PassList{})
	return err == nil && p.hits.pauses.Extend(p.At(), pause.TestLimit, time.Now()) == nil
}

func (p *visit) noteRequest(traced *image.Image, patience time.Duration) {
	if p.record.Goroutine = traced.Goroutine; p.record.Trace == "" {
		ctx, cancel := context.WithTimeout(p.verdictContext(), patience)
		defer cancel()
		p.hits.noteTraceIn(ctx, &p.record, traced, p.Thread)
	}
}

// stopFor stops the fleet for a pass, for at most some time unless the coordinator then shows it.
func (a *hitService) stopFor(p *visit, limit time.Duration) error {
	if !p.Member.Traps.IsParked(p.Hit) {
		return pause.ErrStopsOff
	}
	return a.pauses.Stop(p.At(), limit, time.Now())
}

// listSnapshot lists a hit once its snapshot can be read, or says why it has none. It lists the hit again once that is safe or lost.
func (a *hitService) listSnapshot(p *visit) {
	a.storing.Add(1)
	defer a.storing.Add(-1)
	p.record.Kind = api.HitSnapshot
	done := p.yieldWhileSlow("its snapshot")
	p.record = a.withOutcome(p.record, hostapi.AwaitSnapshot)
	p.settleDoubt(a.ctx, otherCertainty)
	done()
	record := p.record
	a.list(p)
	if record.Storing {
		a.storing.Add(1)
		go func(listed hostapi.HitRecord) {
			defer a.storing.Add(-1)
			_ = a.outbox.AddAndWait(a.ctx, a.withOutcome(listed, hostapi.AwaitStored)) // it fails only as the agent ends
		}(p.record)
	}
}

// withOutcome waits for what has come of a hit's snapshot.
func (a *hitService) withOutcome(record hostapi.HitRecord, method rpc.Method[string, hostapi.Taken]) hostapi.HitRecord {
	await := func() (hostapi.Taken, error) {
		ctx, cancel := context.WithTimeout(a.ctx, snapshotPatience)
		defer cancel()
		return uplink.Insist(ctx, &a.uplink, method, record.ID)
	}
	taken, err := await()
	for errors.Is(err, context.DeadlineExceeded) && a.uplink.Connected() { // the job is under way, and has its own deadline
		taken, err = await()
	}
	if err != nil {
		taken = hostapi.Taken{LetGo: true, Note: "the coordinator did not say whether its snapshot was kept"}
	}
	return taken.Of(record)
}

// recordStop gives a stop the images of its stack, so that it can be read after its pause.
// It reports whether another attempt could do no better.
func (a *hitService) recordStop(p *visit) (whole bool) {
	purpose := hostapi.Purpose{Breakpoint: int(p.Breakpoint), Size: max(image.StopSize, p.intent.CaptureSize), Stop: p.record.ID}
	a.arming.AwaitRoots(p.Member)
	m, err := p.Member.CopyHit(p.Hit, copier.Options{Size: purpose.Size, Frozen: a.pauses.StopsSoon(p.Member)})
	if err != nil {
		return true
	}
	first := a.partOf(p.Member, m)
	callers, err := p.askForCallers(hostapi.CallersRequest{Purpose: purpose, Origin: originOf(m.Chain), First: &first})
	stack := append(image.Stack{first}, callers.Callers...)
	if stack.Images() > p.record.Revision {
		attach(&p.record, stack)
	}
	return err == nil && !slices.ContainsFunc(stack, func(part image.Part) bool {
		return part.Gap == string(api.GapUnreachable) || part.Gap == string(api.GapTooLate) // its host may have been slow to freeze it
	})
}
