package agent

import (
	"context"
	"time"

	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/token"
)

// tracePatience is how long a thread waits for a reader to prove its trace id, if its hold cannot be extended.
const tracePatience = pause.AnswerLimit / 2

// glanceTracePatience is shorter, since the forks of a snapshot wait meanwhile.
const glanceTracePatience = 500 * time.Millisecond

const traceUnknown = "no reader answered in time to prove its trace id"

// giveTagKey is for members that began before this host knew the fleet's key.
func (a *host) giveTagKey(key token.TagKey) {
	for _, m := range a.members.Living() {
		if m.Local == nil {
			continue
		}
		if records, err := m.Local.CallRecords(m.Local); err == nil {
			_ = records.SetTagKey(m.Local, key) // it has ended, or is an older lull's
		}
	}
}

// traceOf returns the trace id of the request that a stopped thread is proven to work for, or "". A note says if that is unknown.
func (a *host) traceOf(p *parked.Thread) (trace, note string) {
	if records, err := p.Member.Local.CallRecords(p.Member.Local); err != nil || !records.HasTraces() {
		return "", ""
	}
	traced, err := p.Member.CopyHit(p.Hit, copier.Options{StacksOnly: true})
	if err != nil {
		return "", ""
	}
	return a.traceIn(traced, p, tracePatience)
}

// traceIn is traceOf for a thread whose stacks have been copied. If only a context would prove the id, a reader is asked.
func (a *host) traceIn(traced *image.Image, p *parked.Thread, patience time.Duration) (trace, note string) {
	if !traced.GuessesTrace() {
		return traced.SureTrace(), ""
	}
	m, err := p.Member.CopyHit(p.Hit, copier.Options{})
	if err != nil {
		return "", ""
	}
	ctx, cancel := context.WithTimeout(a.ctx, patience)
	defer cancel()
	reading, err := a.readPass(ctx, hostapi.Pass{Part: a.partOf(p.Member, m)})
	if err != nil {
		return "", traceUnknown
	}
	return reading.Trace, ""
}
