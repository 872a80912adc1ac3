package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
)

const (
	// announcePatience is how long a stopping hit waits for the coordinator, before it is captured instead.
	announcePatience = 3 * time.Second
	// snapshotPatience is how long a hit waits to hear of its snapshot, before it is listed all the same.
	snapshotPatience = 2 * time.Minute
	// stopSize is the size of each image of a stop, for which the cores are idle.
	stopSize = 3 * image.DefaultSize / 2
	// recordAgain is the time between attempts at a stop's stack, while some caller's host does not answer.
	recordAgain = 500 * time.Millisecond
)

// stop handles a pass that holds the host's clock.
func (a *hitService) stop(p *pass) {
	trace := sync.OnceValues(func() (*image.Image, error) { return p.Member.CopyHit(p.Hit, copier.Options{StacksOnly: true}) })
	if p.intent.Selects() { // otherwise the fleet is stopped first
		traced, err := trace()
		if err != nil {
			a.skip(p, err.Error())
			return
		}
		if p.doubt(traced.Unproven); !p.isOwn(traced.Chain) {
			a.dismiss(p)
			return
		}
	}
	switch {
	case !a.judging.judgeOwn(p):
		a.dismiss(p)
		return
	case p.test != "" && !a.meetsTest(p):
		return
	case a.steps.fleetRuns():
		a.captureInstead(p, "it did not stop the fleet, because "+hostapi.StepNote)
		return
	case p.record.AwaitsVerdict():
		a.captureInstead(p, "it did not stop the fleet, because it could not be counted in time")
		return
	}
	if p.SetStopping(true, 0); !p.Member.Traps.IsParked(p.Hit) || !a.stopFleet() {
		a.captureInstead(p, stopsWereOff)
		return
	}
	traced, err := trace()
	if err != nil { // a reader may yet make sense of it
		traced = new(image.Image)
	}
	p.record.Kind, p.record.Goroutine = api.HitStop, traced.Goroutine
	if p.record.Trace == "" {
		p.record.Trace = a.traceIn(traced, p.Thread)
	}
	switch ruling, err := a.announce(p.Thread, &p.record, originOf(traced.Chain)); {
	case err != nil:
		a.captureInstead(p, "it did not stop the fleet, because the coordinator did not answer")
		a.outbox.Touch() // it may have heard
	case ruling.Pause == 0:
		a.captureInstead(p, "it did not stop the fleet, because "+ruling.Note)
	case ruling.Keeps:
		a.keepForPause(p.Thread, ruling.Pause)
		a.listSnapshot(p)
	default:
		a.keepForPause(p.Thread, ruling.Pause)
		whole := a.recordStop(p)
		for a.list(p); !whole && p.Member.Traps.IsParked(p.Hit) && a.ctx.Err() == nil; {
			notify.Sleep(a.ctx, recordAgain)
			revision := p.record.Revision
			if whole = a.recordStop(p); p.record.Revision > revision {
				_ = a.outbox.AddAndWait(a.ctx, p.record) // it fails only as the agent ends
			}
		}
	}
}

// listSnapshot lists a hit once its snapshot can be read, or says why it has none.
func (a *hitService) listSnapshot(p *pass) {
	ctx, cancel := context.WithTimeout(a.ctx, snapshotPatience)
	defer cancel()
	taken, err := uplink.Insist(ctx, &a.uplink, hostapi.AwaitSnapshot, p.record.ID)
	if err != nil {
		taken.Note = "the coordinator did not say whether its snapshot was kept"
	}
	p.record.Kind, p.record.Note, p.record.Skipped = api.HitSnapshot, taken.Note, !taken.Kept
	a.list(p)
}

// meetsTest has a reader evaluate a stop's condition, and dismisses the pass if that is false.
// The fleet stops meanwhile, since the thread may hold a lock that other hosts are timing.
func (a *hitService) meetsTest(p *pass) bool {
	ctx, cancel := context.WithTimeout(a.ctx, readerPatience)
	defer cancel()
	options, paused := p.copyOptions(), false
	if !a.steps.fleetRuns() {
		p.SetStopping(true, 0)
		paused = a.stopFleet()
		options.Frozen = paused && a.pausing.stopsSoon(p.Member)
	}
	var reading hostapi.Reading
	m, err := p.Member.CopyHit(p.Hit, options)
	if err == nil {
		reading, err = a.readPass(ctx, p.question(a.partOf(p.Member, m)))
	}
	if err != nil {
		reading.Problem = err.Error()
	}
	if a.accept(p, reading) {
		return true
	}
	if a.dismiss(p); paused {
		_, _ = uplink.Call(ctx, &a.uplink, hostapi.Unclaim, api.None{}) // otherwise the pause ends by itself, later
	}
	return false
}

func (a *hitService) announce(p *parked.Thread, record *hostapi.HitRecord, origin hostapi.Origin) (hostapi.Ruling, error) {
	ctx, cancel := context.WithTimeout(a.ctx, announcePatience)
	defer cancel()
	at := hostapi.Start{Incarnation: p.Member.Incarnation, Hit: p.Seq}
	return uplink.Insist(ctx, &a.uplink, hostapi.Announce, hostapi.Announcement{Hit: *record, At: at, Origin: origin})
}

// recordStop gives a stop the images of its stack, so that it can be read after its pause.
// It reports whether another attempt could do no better.
func (a *hitService) recordStop(p *pass) (whole bool) {
	purpose := hostapi.Purpose{Breakpoint: int(p.Breakpoint), Size: max(stopSize, p.intent.CaptureSize), Stop: p.record.ID}
	m, err := p.Member.CopyHit(p.Hit, copier.Options{Size: purpose.Size, Frozen: a.pausing.stopsSoon(p.Member)})
	if err != nil {
		return true
	}
	first := a.partOf(p.Member, m)
	callers, err := a.askForCallers(hostapi.CallersRequest{Purpose: purpose, Origin: originOf(m.Chain), First: &first})
	stack := append(image.Stack{first}, callers...)
	if stack.Images() > p.record.Revision {
		attach(&p.record, stack)
	}
	return err == nil && !slices.ContainsFunc(stack, func(part image.Part) bool { return part.Gap == string(api.GapUnreachable) })
}

func (a *hitService) captureInstead(p *pass, note string) {
	p.SetStopping(false, 0)
	p.record.Kind, p.record.Note = api.HitCapture, note
	a.capture(p)
}
