package coordinator

import (
	"context"
	"net/http"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/web"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
)

// maxRequestBytes limits a user's request, and so every expression and name in it.
const maxRequestBytes = 64 << 10

func (c *coordinator) routes() http.Handler {
	mux := http.NewServeMux()
	web.Register(mux)
	const limit = maxRequestBytes

	look := c.userWith(api.RoleLook)
	api.GetStatus.Handle(mux, limit, look, c.status.getStatus)
	api.WhoAmI.Handle(mux, limit, look, c.tickets.whoAmI)
	api.Watch.Handle(mux, limit, look, c.pauses.watch)
	api.Wait.Handle(mux, limit, look, untilRevoked(c.tickets, c.pauses.wait))
	api.GetBreakpoints.Handle(mux, limit, look, c.breakpoints.getBreakpoints)
	api.GetHits.Handle(mux, limit, look, c.reading.getHits)
	api.GetStack.Handle(mux, limit, look, untilRevoked(c.tickets, c.reading.getStack))
	api.GetTree.Handle(mux, limit, look, c.reading.getTree)
	api.GetLocals.Handle(mux, limit, look, c.reading.getLocals)
	api.Eval.Handle(mux, limit, look, c.reading.eval)
	api.EvalGroup.Handle(mux, limit, c.onceStopped(look), c.reading.evalGroup)
	api.GetGoroutines.Handle(mux, limit, c.onceStopped(look), c.reading.getGoroutines)
	api.GetSource.Handle(mux, limit, look, c.reading.getSource)
	api.GetSnapshots.Handle(mux, limit, look, c.keeping.getSnapshots)
	api.GetSteps.Handle(mux, limit, look, c.keeping.getSteps)
	api.GetSymbols.Handle(mux, limit, look, c.reading.getSymbols)
	api.GetTimeline.Handle(mux, limit, look, c.status.getTimeline)
	api.Diagnose.Handle(mux, limit, look, c.status.diagnose)
	api.EndSession.Handle(mux, limit, look, c.pauses.endSession)
	mux.Handle("GET /metrics", look.Protect(c.metrics.handler()))

	debug := c.userWith(api.RoleDebug)
	api.Break.Handle(mux, limit, debug, c.breakpoints.setBreakpoint)
	api.Change.Handle(mux, limit, debug, c.breakpoints.change)
	api.Recount.Handle(mux, limit, debug, c.breakpoints.recount)
	api.Clear.Handle(mux, limit, debug, c.breakpoints.clear)
	api.GetSaved.Handle(mux, limit, debug, c.keeping.getSaved)
	api.Discard.Handle(mux, limit, debug, c.keeping.discard)
	api.Pause.Handle(mux, limit, debug, c.pauses.pause)
	api.Continue.Handle(mux, limit, c.onceStopped(debug), c.pauses.resume)
	api.Step.Handle(mux, limit, c.onceStopped(debug), c.pauses.step)
	api.Set.Handle(mux, limit, c.onceStopped(debug), c.reading.set)

	admin := c.userWith(api.RoleAdmin)
	api.Invite.Handle(mux, limit, admin, c.admin.invite)
	api.Revoke.Handle(mux, limit, admin, c.admin.revoke)
	api.Forget.Handle(mux, limit, admin, c.roster.Forget)
	api.CatchUp.Handle(mux, limit, admin, c.admin.catchUp)
	api.GetAudit.Handle(mux, limit, admin, c.copier.getAudit)
	readerapi.Join.Handle(mux, limit, c.tickets.asReader(admin), c.reading.joinReader)
	readerapi.GetAgenda.Handle(mux, limit, c.tickets.asReader(admin), c.readers.GetAgenda)
	readerapi.FindBuild.Handle(mux, limit, admin, c.readers.FindBuild)
	readerapi.GetSource.Handle(mux, limit, admin, c.sources.getSource)
	readerapi.GetBlock.Handle(mux, limit, admin, c.keeping.getBlock)
	readerapi.GetBuild.Handle(mux, limit, admin, c.readers.GetBuild)

	host := c.tickets.needs(api.RoleHost)
	hostapi.PlanLeg.Handle(mux, limit, host, c.pauses.planLeg)
	hostapi.GetPlans.Handle(mux, hostapi.MaxRequestBytes, host, c.breakpoints.getPlans)
	hostapi.Join.Handle(mux, hostapi.MaxRequestBytes, host, c.roster.Join)
	hostapi.Linger.Handle(mux, limit, host, c.roster.Linger)
	hostapi.Leave.Handle(mux, limit, host, c.roster.Leave)
	hostapi.Report.Handle(mux, hostapi.MaxRequestBytes, host, c.roster.Report)
	hostapi.Count.Handle(mux, hostapi.MaxRequestBytes, host, c.breakpoints.count)
	hostapi.CatchUp.Handle(mux, hostapi.MaxRequestBytes, host, c.roster.CatchUp)
	hostapi.PastCount.Handle(mux, hostapi.MaxRequestBytes, host, c.breakpoints.pastCount)
	hostapi.AwaitRecall.Handle(mux, hostapi.MaxRequestBytes, host, c.breakpoints.awaitRecall)
	hostapi.Announce.Handle(mux, limit, host, c.pauses.announce)
	hostapi.AwaitSnapshot.Handle(mux, limit, host, c.keeping.awaitSnapshot)
	hostapi.Unclaim.Handle(mux, limit, host, c.pauses.unclaim)
	hostapi.ReportStep.Handle(mux, limit, host, c.pauses.reportStep)
	hostapi.Callers.Handle(mux, hostapi.MaxRequestBytes, host, c.images.copyCallers)
	hostapi.ReadPasses.Handle(mux, hostapi.MaxRequestBytes, host, c.images.readPasses)
	hostapi.GetRoots.Handle(mux, limit, host, c.images.getRoots)
	hostapi.Keep.Handle(mux, hostapi.MaxRequestBytes, host, c.roster.Keep)
	return mux
}

// userWith guards a user's call, which also shows that their session is alive.
func (c *coordinator) userWith(role api.Role) rpc.Guard {
	guard := c.tickets.needs(role)
	return func(r *http.Request) (context.Context, error) {
		ctx, err := guard(r)
		if err == nil || ctx != nil && rpc.CodeOf(err) == rpc.Unavailable { // one that is told to wait is alive too
			c.sessions.touch(callerOf(ctx).holder())
		}
		return ctx, err
	}
}
