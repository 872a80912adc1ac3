package agent

import (
	"context"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

const (
	// announcePatience is how long a stopping hit waits for the coordinator, before it is captured instead.
	announcePatience = 3 * time.Second
	// recordPatience is how long a stop waits for its stack, before it is saved without and that is fetched later.
	recordPatience = 3 * time.Second
)

// stop handles a hit that holds the host's clock.
func (a *agent) stop(p *parkedHit, record *hostapi.HitRecord) {
	p.setStopping(true, 0)
	if !p.member.traps.IsParked(p.Hit) || !a.stopFleet() {
		a.captureInstead(p, record, stopsWereOff)
		return
	}
	segment, err := p.member.reader.AtHit(p.Hit, api.Detail{})
	if err != nil {
		p.release()
		skip(record, err.Error())
		return
	}
	locate(record, segment)
	record.Kind = api.HitStop
	ruling, err := a.announce(p, record, hostapi.OriginOf(segment))
	switch {
	case err != nil:
		a.captureInstead(p, record, "it did not stop the fleet, because the coordinator did not answer")
		a.outbox.touch() // it may have heard
	case ruling.Pause == 0:
		a.captureInstead(p, record, "it did not stop the fleet, because "+ruling.Note)
	default:
		a.keepForPause(p, ruling.Pause)
		a.keepStack(record)
	}
}

func (a *agent) announce(p *parkedHit, record *hostapi.HitRecord, origin hostapi.Origin) (hostapi.Ruling, error) {
	ctx, cancel := context.WithTimeout(a.ctx, announcePatience)
	defer cancel()
	at := hostapi.Start{Incarnation: p.member.Incarnation, Hit: p.Seq}
	return insist(ctx, &a.uplink, hostapi.Announce, hostapi.Announcement{Hit: *record, At: at, Origin: origin})
}

// keepForPause leaves a thread parked until a pause is over, which it may be already.
func (a *agent) keepForPause(p *parkedHit, pause uint32) {
	p.setStopping(true, pause)
	if pause <= a.clock.Load().Over() {
		p.release()
	}
}

// keepStack fetches the stack that the coordinator recorded, so that it does not depend on one disk.
func (a *agent) keepStack(record *hostapi.HitRecord) {
	ctx, cancel := context.WithTimeout(a.ctx, recordPatience)
	defer cancel()
	if recording, err := call(ctx, &a.uplink, hostapi.Record, hostapi.RecordRequest{Hit: *record}); err == nil {
		record.Stack, record.Revision = recording.Stack, recording.Revision
	} else {
		a.outbox.touch()
	}
}

func (a *agent) captureInstead(p *parkedHit, record *hostapi.HitRecord, note string) {
	p.setStopping(false, 0)
	record.Kind, record.Note = api.HitCapture, note
	a.capture(p, record)
}

// locate takes a hit's place from its innermost frame, which knows which copy of the code ran.
func locate(record *hostapi.HitRecord, segment api.Segment) {
	if len(segment.Frames) == 0 {
		return
	}
	top := segment.Frames[0]
	record.File, record.Line, record.Function, record.Goroutine = top.File, top.Line, top.Function, top.Place.Goroutine
}
