package step

import (
	"slices"

	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// plannedEnd returns what a reader would say of a thread that is at one of a plan's ends. The thread may be nil.
func plannedEnd(plan hostapi.LegPlan, p *parked.Thread) (_ hostapi.LegPlan, isEnd bool) {
	if p == nil {
		return plan, false
	}
	local := p.Member.Local
	thread, err := local.Thread(p.Hit)
	i := slices.IndexFunc(plan.Ends, func(end hostapi.LegEnd) bool { return end.PC == thread.Registers.PC })
	if err != nil || i < 0 {
		return plan, false
	}
	end := plan.Ends[i]
	// The hit may have come by an earlier plan's condition.
	if !slices.ContainsFunc(plan.Places, func(at trap.Place) bool { return at.PC == end.PC && local.Holds(p.Hit, at.Condition) }) {
		return plan, false
	}
	if end.Serving != 0 && !serves(p, thread.Registers.G(), end.Serving) {
		return plan, false
	}
	return hostapi.LegPlan{Progress: hostapi.Arrived, At: end.At, Depth: end.Depth, Line: end.Line}, true
}

func serves(p *parked.Thread, g, request uint64) bool {
	records, err := p.Member.Local.CallRecords(p.Member.Local)
	if err != nil {
		return false
	}
	chain, err := records.Trace(g)
	return err == nil && chain.Inbound == request && chain.Request != token.Request{}
}
