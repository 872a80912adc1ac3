package agent

import (
	"context"
	"strings"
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

const traceUnknown = "its trace id is unknown, since no reader proved it in time"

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

// noteTrace gives a step's end the trace id of the request that its thread is proven to work for.
func (a *host) noteTrace(record *hostapi.HitRecord, p *parked.Thread) {
	if records, err := p.Member.Local.CallRecords(p.Member.Local); err != nil || !records.HasTraces() {
		return
	}
	traced, err := p.Member.CopyHit(p.Hit, copier.Options{StacksOnly: true})
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(a.ctx, tracePatience)
	defer cancel()
	a.noteTraceIn(ctx, record, traced, p)
}

// noteTraceIn is for a thread whose stacks have been copied. If only a context would prove the id, a reader is asked.
func (a *host) noteTraceIn(ctx context.Context, record *hostapi.HitRecord, traced *image.Image, p *parked.Thread) {
	if !traced.GuessesTrace() {
		record.Trace = traced.SureTrace()
		return
	}
	var reading hostapi.Reading
	m, err := p.Member.CopyHit(p.Hit, copier.Options{})
	if err == nil {
		reading, err = a.readPass(ctx, hostapi.Pass{Part: a.partOf(p.Member, m)})
	}
	if record.Trace = reading.Trace; err != nil {
		record.Warning = strings.TrimPrefix(record.Warning+"; "+traceUnknown, "; ")
	}
}
