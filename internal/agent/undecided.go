package agent

import (
	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
)

// undecidedCopies is how many of a breakpoint's undecided passes keep their copies on one host. Copies count
// against their owner's quota, so a condition that fails at most passes would otherwise push out the stacks of its rare hits.
const undecidedCopies = 1000

// undecided returns the record of a pass that can never be judged, with the copy of its process if it has one.
func (a *hitService) undecided(record hostapi.HitRecord, p *pass.Pass, copied image.Part, condition string) hostapi.HitRecord {
	if record.Stack == nil && copied.Image != nil {
		attach(&record, image.Stack{copied})
	}
	if record.Stack != nil && a.losses.CountCopy(record.Breakpoint) > undecidedCopies {
		record.Stack, record.Builds, record.Revision = nil, nil, 0
	}
	record = record.AsUndecided(p.Problem())
	record.Skipped, record.FaultedOn = p.Unread() != "", hitlog.ConditionKey(condition)
	return record
}

// dropped ends a pass that is no hit. It is counted if a reader found its condition false, but may have read freed memory.
func (a *hitService) dropped(record *hostapi.HitRecord, p *pass.Pass) {
	a.markSettled(record.ID)
	if p.FailsCondition() && record.Warning != "" {
		a.losses.RuledOut(record.Breakpoint, record.Warning)
	}
}
