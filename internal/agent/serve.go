package agent

import (
	"context"
	"net/http"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

func (a *agent) routes() http.Handler {
	mux := http.NewServeMux()
	const limit = hostapi.MaxRequestBytes
	hostapi.Ping.Handle(mux, limit, a.session.guardReading, func(context.Context, api.None) (api.None, error) { return api.None{}, nil })
	hostapi.Apply.Handle(mux, limit, a.session.guard, a.arming.apply)
	hostapi.GetBuild.Handle(mux, limit, a.session.guard, a.arming.getBuild)
	hostapi.Look.Handle(mux, limit, a.session.guardReading, a.lending.look)
	hostapi.Read.Handle(mux, limit, a.session.guardReading, a.lending.read)
	hostapi.Threads.Handle(mux, limit, a.session.guardReading, a.lending.threads)
	hostapi.Original.Handle(mux, limit, a.session.guardReading, a.lending.original)
	hostapi.FindSource.Handle(mux, limit, a.session.guardReading, a.lending.findSource)
	hostapi.CopyCaller.Handle(mux, limit, a.session.guard, a.hits.copyCaller)
	hostapi.Related.Handle(mux, limit, a.session.guard, a.lending.related)
	hostapi.Serving.Handle(mux, limit, a.session.guard, a.lending.serving)
	hostapi.Links.Handle(mux, limit, a.session.guard, a.lending.links)
	hostapi.Set.Handle(mux, limit, a.session.guard, a.pausing.set)
	hostapi.BeginStep.Handle(mux, limit, a.session.guard, a.stepping.beginStep)
	hostapi.AwaitReturn.Handle(mux, limit, a.session.guard, a.stepping.awaitReturn)
	hostapi.FollowCalls.Handle(mux, limit, a.session.guard, a.stepping.followCalls)
	hostapi.CheckStep.Handle(mux, limit, a.session.guard, a.stepping.checkStep)
	hostapi.RunForStep.Handle(mux, limit, a.session.guard, a.stepping.runForStep)
	hostapi.EndStep.Handle(mux, limit, a.session.guard, a.stepping.endStep)
	hostapi.Survey.Handle(mux, limit, a.session.guard, a.keeping.survey)
	hostapi.Dump.Handle(mux, limit, a.session.guard, a.keeping.dump)
	hostapi.DropDump.Handle(mux, limit, a.session.guard, a.keeping.dropDump)
	hostapi.GetChunks.Handle(mux, limit, a.session.guardReading, a.keeping.getChunks)
	hostapi.Witness.Handle(mux, limit, a.session.guard, a.families.witness)
	hostapi.Examine.Handle(mux, limit, a.session.guard, a.families.examine)
	return mux
}
