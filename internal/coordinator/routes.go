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
	api.GetStatus.Handle(mux, limit, look, c.getStatus)
	api.WhoAmI.Handle(mux, limit, look, c.whoAmI)
	api.Watch.Handle(mux, limit, look, c.watch)
	api.Wait.Handle(mux, limit, look, c.wait)
	api.GetBreakpoints.Handle(mux, limit, look, c.getBreakpoints)
	api.GetHits.Handle(mux, limit, look, c.getHits)
	api.GetStack.Handle(mux, limit, look, c.getStack)
	api.GetTree.Handle(mux, limit, look, c.getTree)
	api.GetLocals.Handle(mux, limit, look, c.getLocals)
	api.Eval.Handle(mux, limit, look, c.eval)
	api.EvalGroup.Handle(mux, limit, look, c.evalGroup)
	api.GetGoroutines.Handle(mux, limit, look, c.getGoroutines)
	api.GetSource.Handle(mux, limit, look, c.getSource)
	api.GetTimeline.Handle(mux, limit, look, c.getTimeline)
	api.Diagnose.Handle(mux, limit, look, c.diagnose)
	api.EndSession.Handle(mux, limit, look, c.endSession)
	mux.Handle("GET /metrics", look.Protect(c.metrics.handler()))

	debug := c.userWith(api.RoleDebug)
	api.Break.Handle(mux, limit, debug, c.setBreakpoint)
	api.Clear.Handle(mux, limit, debug, c.clear)
	api.Pause.Handle(mux, limit, debug, c.pause)
	api.Continue.Handle(mux, limit, debug, c.resume)
	api.Step.Handle(mux, limit, debug, c.step)
	api.Set.Handle(mux, limit, debug, c.set)

	admin := c.userWith(api.RoleAdmin)
	api.Invite.Handle(mux, limit, admin, c.invite)
	api.Revoke.Handle(mux, limit, admin, c.revoke)
	api.Forget.Handle(mux, limit, admin, c.forget)
	api.CatchUp.Handle(mux, limit, admin, c.catchUp)
	api.GetAudit.Handle(mux, limit, admin, c.getAudit)
	readerapi.Join.Handle(mux, limit, admin, c.joinReader)
	readerapi.GetAgenda.Handle(mux, limit, admin, c.readers.GetAgenda)
	readerapi.FindBuild.Handle(mux, limit, admin, c.readers.FindBuild)
	readerapi.GetBuild.Handle(mux, limit, admin, c.readers.GetBuild)

	host := c.needs(api.RoleHost)
	hostapi.PlanLeg.Handle(mux, limit, host, c.planLeg)
	hostapi.GetPlan.Handle(mux, limit, host, c.getPlan)
	hostapi.Join.Handle(mux, hostapi.MaxRequestBytes, host, c.join)
	hostapi.Linger.Handle(mux, limit, host, c.linger)
	hostapi.Leave.Handle(mux, limit, host, c.leave)
	hostapi.Report.Handle(mux, hostapi.MaxRequestBytes, host, c.report)
	hostapi.Count.Handle(mux, hostapi.MaxRequestBytes, host, c.count)
	hostapi.AwaitRecall.Handle(mux, hostapi.MaxRequestBytes, host, c.awaitRecall)
	hostapi.Announce.Handle(mux, limit, host, c.announce)
	hostapi.ReportStep.Handle(mux, limit, host, c.reportStep)
	hostapi.Callers.Handle(mux, hostapi.MaxRequestBytes, host, c.copyCallers)
	hostapi.ReadPasses.Handle(mux, hostapi.MaxRequestBytes, host, c.readPasses)
	hostapi.GetRoots.Handle(mux, limit, host, c.getRoots)
	hostapi.Keep.Handle(mux, hostapi.MaxRequestBytes, host, c.keep)
	return mux
}

// userWith guards a user's call, which also shows that their session is alive.
func (c *coordinator) userWith(role api.Role) rpc.Guard {
	guard := c.needs(role)
	return func(r *http.Request) (context.Context, error) {
		ctx, err := guard(r)
		if err == nil {
			c.sessions.touch(callerOf(ctx).holder())
		}
		return ctx, err
	}
}
