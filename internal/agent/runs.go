package agent

import (
	"context"
	"time"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// runScan is how often the runs of undecided passes are looked at, while there are any.
const runScan = 200 * time.Millisecond

// watchRuns lists the runs as they grow, and forgets those that have ended once the coordinator has them.
func (a *hitService) watchRuns(ctx context.Context) error {
	for ctx.Err() == nil && a.losses.RunsChanged.Until(ctx, a.losses.HasRuns) == nil {
		a.listRuns(false)
		notify.Sleep(ctx, runScan)
	}
	return nil
}

// listRuns lists those whose turn has come, or all that have grown.
func (a *hitService) listRuns(all bool) {
	a.listingRuns.Lock()
	defer a.listingRuns.Unlock()
	if a.outbox.Undelivered() == 0 {
		a.losses.ForgetListedRuns()
	}
	for _, run := range a.losses.RunsToList(all) {
		a.outbox.Expect(run.Breakpoint)
		a.outbox.Add(a.recordOf(run), func() {})
	}
}

func (a *hitService) recordOf(run losses.Run) hostapi.HitRecord {
	intent, _ := a.orders.Intent(run.Breakpoint) // a run is listed even if its breakpoint is long forgotten
	record := hostapi.HitRecord{Hit: api.Hit{
		ID: run.ID, Breakpoint: run.Breakpoint, Owner: intent.Owner, Kind: api.HitUndecided,
		Process: run.Process, Group: run.Group, Host: a.uplink.HostName(),
		File: intent.File, Line: intent.Line, Function: intent.Function,
		Time: run.First, Until: run.Last, Passes: run.Passes, Note: run.Reason,
	}, Skipped: run.GivenUp, FaultedOn: run.FaultedOn}
	if run.Withdrawn {
		record.Verdict = hitlog.Unmet
	}
	return record
}

func sourceOf(m *members.Member) losses.Source {
	return losses.Source{Incarnation: m.Incarnation, Process: m.Name, Group: m.Group}
}
