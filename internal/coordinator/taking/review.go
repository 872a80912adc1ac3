package taking

import (
	"cmp"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/snapshot"
)

const retakenNote = "the breakpoint stays, so that its next pass can give a whole one"

// review tells a snapshot's breakpoint how that has turned out: once it can be read, and again when it is stored.
// If the next pass is to take its place, the moment's hit says so. LacksSteps says that a fault has cut a record short.
func (t *taking) review(g *gathering, moment *snapshot.Moment, lacksSteps bool) {
	var groups []string
	shortfall := hostapi.Whole
	for _, member := range moment.Members {
		groups = append(groups, member.Process.Group)
		shortfall = max(shortfall, g.members[member.Process.Incarnation].shortfall(member))
	}
	switch {
	case t.isRetaken:
	case t.isReadEarly():
		t.isRetaken = t.Review(t.ctx, moment.Hit.Breakpoint, groups, shortfall)
	case t.record != "" && (lacksSteps || shortfall == hostapi.Lost):
		t.isRetaken = t.Review(t.ctx, moment.Hit.Breakpoint, groups, hostapi.Lost)
	}
	if t.isRetaken {
		moment.Hit.LetGo, moment.Hit.Note = true, joinNotes(moment.Hit.Note, retakenNote)
	}
}

// shortfall judges a copy by the member that describes it.
func (c *copied) shortfall(member snapshot.Member) hostapi.Shortfall {
	switch {
	case c.needsPause:
		return hostapi.Unforked
	case member.Gap == api.GapTooLate:
		return hostapi.Late
	case member.Gap == api.GapUnreachable, member.Gap == api.GapNotKept && isFault(cmp.Or(c.failure, c.lost)):
		return hostapi.Lost
	}
	return hostapi.Whole
}
