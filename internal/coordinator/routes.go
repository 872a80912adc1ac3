package coordinator

import (
	"context"
	"net/http"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/scope"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
)

// getHits shows that a snapshot was lost only once its breakpoint is armed again, since its user may send the request again at once.
func (c *coordinator) getHits(ctx context.Context, request api.HitsRequest) (api.HitList, error) {
	list, err := c.stacks.GetHits(ctx, request)
	if err != nil || !c.taking.SettleFlawed(ctx, list.Hits) {
		return list, err
	}
	c.breakpoints.AwaitGivenBack(ctx)
	return c.stacks.GetHits(ctx, request)
}

// keepSighting tells the snapshot of a hit that could not stop the fleet why that was, and opens a window for the next hit.
func (c *coordinator) keepSighting(ctx context.Context, verdict hostapi.SightingVerdict) (api.None, error) {
	if hit := verdict.Hit; hit != nil && hit.Missed {
		hit.Note = strings.Replace(hit.Note, hostapi.NotReadyNote, c.windows.Missed(hit.Breakpoint), 1)
	}
	return c.taking.KeepSighting(ctx, verdict)
}

func (c *coordinator) joinReader(ctx context.Context, request readerapi.JoinRequest) (api.None, error) {
	return api.None{}, c.readers.Join(ctx, request, access.CallerOf(ctx).From)
}

func (c *coordinator) readPasses(ctx context.Context, request hostapi.PassList) (hostapi.ReadingList, error) {
	defer c.costs.ChargeTests(request.Passes)()
	return c.stacks.ReadPasses(ctx, request)
}

// maxRequestBytes limits a user's request, and so every expression and name in it.
const maxRequestBytes = 64 << 10

func (c *coordinator) routes() http.Handler {
	mux := http.NewServeMux()
	const limit = maxRequestBytes
	c.tickets.Scopes = scope.Filters() // a ticket with groups is refused on any route that is not there

	look := c.userWith(api.RoleLook)
	api.GetStatus.Handle(mux, limit, look, c.status.GetStatus)
	api.WhoAmI.Handle(mux, limit, look, c.tickets.WhoAmI)
	api.Watch.Handle(mux, limit, look, c.pauses.Watch)
	api.Wait.Handle(mux, limit, look, access.UntilRevoked(c.tickets, c.pauses.Wait))
	api.GetBreakpoints.Handle(mux, limit, look, c.breakpoints.GetBreakpoints)
	api.GetHits.Handle(mux, limit, look, c.getHits)
	api.GetStack.Handle(mux, limit, c.atWork(look), access.UntilRevoked(c.tickets, c.stacks.GetStack))
	api.GetTree.Handle(mux, limit, c.atWork(look), c.stacks.GetTree)
	api.GetLocals.Handle(mux, limit, c.atWork(look), c.stacks.GetLocals)
	api.Eval.Handle(mux, limit, c.atWork(look), c.stacks.Eval)
	api.EvalGroup.Handle(mux, limit, c.atWork(c.stacks.OnceStopped(look)), c.stacks.EvalGroup)
	api.GetGoroutines.Handle(mux, limit, c.atWork(c.stacks.OnceStopped(look)), c.requests.GetGoroutines)
	api.GetCalls.Handle(mux, limit, c.atWork(look), c.requests.GetCalls)
	api.GetRequests.Handle(mux, limit, c.withFleet(c.atWork(look)), c.requests.GetRequests)
	api.GetSource.Handle(mux, limit, c.atWork(look), c.stacks.GetSource)
	api.GetSnapshots.Handle(mux, limit, look, c.taking.GetSnapshots)
	api.GetSteps.Handle(mux, limit, c.atWork(look), c.taking.GetSteps)
	api.GetSymbols.Handle(mux, limit, c.atWork(look), c.stacks.GetSymbols)
	api.GetClockHistory.Handle(mux, limit, look, c.status.GetClockHistory)
	api.Locate.Handle(mux, limit, c.atWork(look), c.breakpoints.Locate)
	api.GetTimeline.Handle(mux, limit, look, c.status.GetTimeline)
	api.GetMasks.Handle(mux, limit, look, c.masks.Get)
	api.Diagnose.Handle(mux, limit, look, c.status.Diagnose)
	api.Ready.Handle(mux, limit, c.withFleet(look), c.windows.Ready)
	api.EndSession.Handle(mux, limit, look, confirmed(c, c.pauses.EndSession))
	mux.Handle("GET /metrics", look.Protect(c.metrics.Handler()))

	api.Break.Handle(mux, limit, c.atWork(c.onceSure(look)), confirmed(c, c.breakpoints.SetBreakpoint)) // which asks for the role that its kind needs
	snapshot, debug := c.onceSure(c.userWith(api.RoleSnapshot)), c.onceSure(c.userWith(api.RoleDebug))
	api.Change.Handle(mux, limit, c.atWork(snapshot), confirmed(c, c.breakpoints.Change))
	api.Clear.Handle(mux, limit, c.atWork(snapshot), confirmed(c, c.breakpoints.Clear))
	api.StepCopy.Handle(mux, limit, c.atWork(snapshot), c.stacks.StepCopy)
	api.GetSaved.Handle(mux, limit, c.atWork(snapshot), c.taking.GetSaved)
	api.Discard.Handle(mux, limit, c.withFleet(c.atWork(snapshot)), confirmed(c, c.taking.Discard))
	api.TakeSnapshot.Handle(mux, limit, c.withFleet(c.atWork(snapshot)), confirmed(c, c.requests.TakeSnapshot))
	api.Pause.Handle(mux, limit, c.withFleet(c.atWork(debug)), confirmed(c, c.pauses.Pause))
	api.Continue.Handle(mux, limit, c.atWork(c.stacks.OnceStopped(debug)), confirmed(c, c.pauses.Resume))
	api.Step.Handle(mux, limit, c.atWork(c.stacks.OnceStopped(debug)), confirmed(c, c.steps.Step))
	api.Set.Handle(mux, limit, c.atWork(c.stacks.OnceStopped(debug)), c.stacks.Set)

	admin := c.userWith(api.RoleAdmin)
	api.Invite.Handle(mux, limit, c.onceSure(admin), c.admin.Invite)
	api.Revoke.Handle(mux, limit, c.onceSure(admin), c.admin.Revoke)
	api.Forget.Handle(mux, limit, c.unless(c.recoveries.RefuseInDoubt, admin), confirmed(c, c.admin.Forget))
	api.ReportOutside.Handle(mux, hostapi.MaxRequestBytes, admin, c.status.ReportOutside)
	api.CatchUp.Handle(mux, limit, c.onceSure(admin), c.admin.CatchUp)
	api.ChangeMasks.Handle(mux, limit, c.onceSure(admin), c.masks.Change)
	api.GetAudit.Handle(mux, limit, admin, c.importer.GetAudit)
	api.Backup.Handle(mux, limit, admin, c.saving.Read)
	api.Recover.Handle(mux, limit, admin, func(context.Context, api.None) (api.Recovery, error) {
		return api.Recovery{}, rpc.Errorf(rpc.Conflict, "there is nothing to recover: no host has shown that the coordinator's disk is old")
	})
	readerapi.Join.Handle(mux, limit, c.tickets.AsReader(admin), c.joinReader)
	readerapi.GetAgenda.Handle(mux, limit, c.tickets.AsReader(admin), c.readers.GetAgenda)
	readerapi.FindBuild.Handle(mux, limit, admin, c.readers.FindBuild)
	readerapi.GetSource.Handle(mux, limit, admin, c.sources.GetSource)
	readerapi.Locate.Handle(mux, limit, c.tickets.Needs(api.RoleAdmin), c.segments.Locate) // with no check of the lead, which takes a round trip: an old answer only fails a read
	readerapi.GetBlock.Handle(mux, limit, admin, c.taking.GetBlock)
	readerapi.GetBuild.Handle(mux, limit, admin, c.readers.GetBuild)

	host := c.tickets.Needs(api.RoleHost)
	hostapi.PlanLeg.Handle(mux, hostapi.MaxRequestBytes, host, c.steps.PlanLeg)
	hostapi.GetPlans.Handle(mux, hostapi.MaxRequestBytes, host, c.breakpoints.GetPlans)
	hostapi.Join.Handle(mux, hostapi.MaxRequestBytes, c.whileLeading(host), c.roster.Join)
	hostapi.AwaitCommit.Handle(mux, limit, host, c.roster.AwaitCommit)
	hostapi.Linger.Handle(mux, limit, host, c.roster.Linger)
	hostapi.Echo.Handle(mux, limit, host, func(_ context.Context, none api.None) (api.None, error) { return none, nil })
	hostapi.Leave.Handle(mux, limit, host, c.roster.Leave)
	hostapi.Report.Handle(mux, hostapi.MaxRequestBytes, host, c.roster.Report)
	hostapi.Ration.Handle(mux, hostapi.MaxRequestBytes, host, c.roster.Ration)
	hostapi.Count.Handle(mux, hostapi.MaxRequestBytes, host, c.breakpoints.Count)
	hostapi.CatchUp.Handle(mux, hostapi.MaxRequestBytes, host, c.roster.CatchUp)
	hostapi.PastCount.Handle(mux, hostapi.MaxRequestBytes, host, c.breakpoints.PastCount)
	hostapi.AwaitCertain.Handle(mux, hostapi.MaxRequestBytes, host, c.breakpoints.AwaitCertain)
	hostapi.AwaitRecall.Handle(mux, hostapi.MaxRequestBytes, host, c.breakpoints.AwaitRecall)
	hostapi.Announce.Handle(mux, limit, host, c.pauses.Announce)
	hostapi.NoteDelay.Handle(mux, limit, host, c.taking.NoteDelay)
	hostapi.Sight.Handle(mux, limit, host, c.taking.Sight)
	hostapi.KeepSighting.Handle(mux, limit, host, c.keepSighting)
	hostapi.AwaitSnapshot.Handle(mux, limit, host, c.taking.AwaitSnapshot)
	hostapi.AwaitStored.Handle(mux, limit, host, c.taking.AwaitStored)
	hostapi.FindOpenPeers.Handle(mux, hostapi.MaxRequestBytes, host, c.pauses.FindOpenPeers)
	hostapi.ReportCramped.Handle(mux, hostapi.MaxRequestBytes, host, c.pauses.ReportCramped)
	hostapi.Unclaim.Handle(mux, limit, host, c.pauses.Unclaim)
	hostapi.ReportStep.Handle(mux, limit, host, c.steps.ReportStep)
	hostapi.Callers.Handle(mux, hostapi.MaxRequestBytes, host, c.stacks.CopyCallers)
	hostapi.ReadPasses.Handle(mux, hostapi.MaxRequestBytes, host, c.readPasses)
	hostapi.GetOutline.Handle(mux, limit, host, c.checkpoints.GetOutline)
	hostapi.BeginSeries.Handle(mux, limit, host, c.checkpoints.BeginSeries)
	hostapi.LeaveSeries.Handle(mux, limit, host, c.checkpoints.LeaveSeries)
	hostapi.AskCheckpoint.Handle(mux, limit, host, c.checkpoints.AskCheckpoint)
	hostapi.PutCheckpoint.Handle(mux, hostapi.MaxRequestBytes, host, c.checkpoints.PutCheckpoint)
	hostapi.GetRoots.Handle(mux, limit, host, c.stacks.GetRoots)
	hostapi.Secure.Handle(mux, hostapi.MaxRequestBytes, host, c.secure)
	hostapi.HandOverSegments.Handle(mux, limit, host, c.handOverSegments)
	hostapi.Keep.Handle(mux, hostapi.MaxRequestBytes, host, c.roster.Keep)
	return mux
}

// confirmed makes a command wait for its entry in the audit log, if a group commits that. A lone coordinator goes on while its disk stalls.
func confirmed[Request, Reply any](c *coordinator, handle func(context.Context, Request) (Reply, error)) func(context.Context, Request) (Reply, error) {
	return func(ctx context.Context, request Request) (Reply, error) {
		c.member.noteCommand(ctx)
		reply, err := handle(ctx, request)
		if !c.member.IsAlone() {
			c.db.Settle()
		}
		return reply, err
	}
}

// whileLeading keeps a leader that has been cut off, and does not know it yet, from answering with an old state.
func (c *coordinator) whileLeading(guard rpc.Guard) rpc.Guard {
	return func(r *http.Request) (context.Context, error) {
		if c.term.Verify() != nil {
			return nil, errNotLeading
		}
		ctx, err := guard(r)
		if c.ctx.Err() != nil { // the term ended while the guard waited for the hosts
			return nil, errNotLeading
		}
		return ctx, err
	}
}

// userWith guards a user's call, which also shows that their session is alive. It has the reply masked, if that user's are.
func (c *coordinator) userWith(role api.Role) rpc.Guard {
	guard := c.whileLeading(c.tickets.Needs(role))
	return func(r *http.Request) (context.Context, error) {
		ctx, err := guard(r)
		if err == nil || ctx != nil && rpc.CodeOf(err) == rpc.Unavailable { // one that is told to wait is alive too
			c.pauses.Sessions.Touch(access.CallerOf(ctx).Holder())
			c.requests.NoteUser(access.CallerOf(ctx).Name)
			ctx = c.masks.Apply(ctx)
		}
		return ctx, err
	}
}

// atWork adds to a guard that the call shows its user at work, so that their hold is not idle.
// A client that repeats such a call by itself must say so in a header.
func (c *coordinator) atWork(guard rpc.Guard) rpc.Guard {
	return func(r *http.Request) (context.Context, error) {
		ctx, err := guard(r)
		if err == nil && r.Header.Get("Lull-Polling") == "" {
			c.pauses.NoteWork(access.CallerOf(ctx).Name)
		}
		return ctx, err
	}
}

// withFleet refuses a call under lull open. Its answer would be of an empty fleet, and its changes would not reach the file.
func (c *coordinator) withFleet(guard rpc.Guard) rpc.Guard {
	if !c.member.config.Saved {
		return guard
	}
	return func(*http.Request) (context.Context, error) {
		return nil, rpc.Errorf(rpc.Invalid, "a saved snapshot has no fleet, and cannot be changed: read it with stack, tree, goroutines or print")
	}
}
