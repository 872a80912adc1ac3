package agent

import (
	"context"
	"iter"
	"maps"
	"time"

	"lull.example/lull/internal/agent/checkpoint"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/segment"
)

func (a *agent) newCheckpointTaker() *checkpoint.Taker {
	return &checkpoint.Taker{
		Copier: checkpoint.Copier{Ctx: a.ctx, Members: &a.members, Uplink: &a.uplink}, Segments: a.segments.Stream(segment.Requests), Real: a.page.Real, Fleet: a.page.At,
		Charge: func(work hostapi.Work, from, to time.Duration) { a.hits.delays.Charge(work, from, to) },
	}
}

// prepareCheckpoints is arming.Config.PrepareCheckpoints.
func (a *host) prepareCheckpoints(all ...*members.Member) {
	a.prepareCheckpointsOf(maps.Values(a.orders.Get().Intents.ByID), all)
}

// prepareCheckpointsOf comes before some breakpoints are armed, since the first hit's request may call any member.
func (a *host) prepareCheckpointsOf(intents iter.Seq[hostapi.Intent], all []*members.Member) {
	const patience = 2 * time.Second // after which the builds go on loading
	for intent := range intents {
		if intent.Checkpoints {
			ctx, cancel := context.WithTimeout(a.ctx, patience)
			a.checkpoints.Prepare(ctx, intent, all...)
			cancel()
			return
		}
	}
}

// beginSeries marks the request of a pass that is about to be copied, if its breakpoint has checkpoints. The request must wait for v.series.
func (v *visit) beginSeries(traced *image.Image) {
	if v.intent.Checkpoints && v.intent.Snapshot && v.series == nil {
		chain := traced.Chain
		if traced.Unproven != nil { // only a reader can tell which is right
			chain = *traced.Unproven
		}
		v.series = v.hits.checkpoints.Begin(v.Thread, v.intent, chain)
	}
}
