package agent

import (
	"context"
	"crypto/subtle"
	"errors"
	"net/http"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

func (a *agent) routes() http.Handler {
	mux := http.NewServeMux()
	const limit = hostapi.MaxRequestBytes
	hostapi.Ping.Handle(mux, limit, a.guardReading, func(context.Context, api.None) (api.None, error) { return api.None{}, nil })
	hostapi.Apply.Handle(mux, limit, a.guard, a.apply)
	hostapi.GetBuild.Handle(mux, limit, a.guard, a.getBuild)
	hostapi.Look.Handle(mux, limit, a.guardReading, a.look)
	hostapi.Read.Handle(mux, limit, a.guardReading, a.read)
	hostapi.Threads.Handle(mux, limit, a.guardReading, a.threads)
	hostapi.Original.Handle(mux, limit, a.guardReading, a.original)
	hostapi.FindSource.Handle(mux, limit, a.guardReading, a.findSource)
	hostapi.CopyCaller.Handle(mux, limit, a.guard, a.copyCaller)
	hostapi.Related.Handle(mux, limit, a.guard, a.related)
	hostapi.Serving.Handle(mux, limit, a.guard, a.serving)
	hostapi.Links.Handle(mux, limit, a.guard, a.links)
	hostapi.Set.Handle(mux, limit, a.guard, a.set)
	hostapi.BeginStep.Handle(mux, limit, a.guard, a.beginStep)
	hostapi.AwaitReturn.Handle(mux, limit, a.guard, a.awaitReturn)
	hostapi.RunForStep.Handle(mux, limit, a.guard, a.runForStep)
	hostapi.EndStep.Handle(mux, limit, a.guard, a.endStep)
	hostapi.Examine.Handle(mux, limit, a.guard, a.examine)
	return mux
}

// guard admits only the coordinator of the latest session. Its first call may
// overtake its welcome, and then waits for that.
func (a *agent) guard(r *http.Request) (context.Context, error) { return a.admit(r, false) }

// guardReading admits that coordinator's readers too.
func (a *agent) guardReading(r *http.Request) (context.Context, error) { return a.admit(r, true) }

func (a *agent) admit(r *http.Request, readers bool) (context.Context, error) {
	offered, _ := rpc.Credentials(r)
	is := func(secret string) bool { return subtle.ConstantTimeCompare([]byte(offered), []byte(secret)) == 1 }
	matches := func(secret string) bool {
		return secret != "" && (is(secret) || readers && is(hostapi.ReadSecret(secret)))
	}
	var admitted bool
	err := a.uplink.await(r.Context(), func() bool {
		admitted = matches(a.uplink.secret)
		return admitted || !matches(a.uplink.joining)
	})
	if err != nil || !admitted {
		return nil, rpc.Errorf(rpc.Unauthenticated, "this agent answers only its coordinator")
	}
	return r.Context(), nil
}

// reading runs read on a member that can be read.
func reading[Reply any](a *agent, incarnation uint64, read func(*member) (Reply, error)) (reply Reply, err error) {
	m := a.members.find(func(m *member) bool { return m.Incarnation == incarnation })
	if m == nil {
		return reply, rpc.Errorf(rpc.NotFound, "the process has exited")
	}
	if m.local == nil {
		return reply, rpc.Errorf(rpc.Failed, "%s: %s", m.Name, m.Note)
	}
	reply, err = read(m)
	if errors.Is(err, target.ErrExited) || err != nil && !m.ID.Alive() {
		err = rpc.Errorf(rpc.NotFound, "process %s has exited", m.Name)
	}
	return reply, err
}

// links answers for one step of a walk up a request's callers.
func (a *agent) links(_ context.Context, link token.Link) (hostapi.Origin, error) {
	return reading(a, uint64(link.Incarnation), func(m *member) (hostapi.Origin, error) {
		records, err := m.local.CallRecords(m.local)
		if err != nil {
			return hostapi.Origin{}, err
		}
		chain, err := records.Resolve(link)
		return hostapi.Origin{Caller: chain.Token.Caller, Above: chain.Token.Above}, err
	})
}

func (a *agent) set(_ context.Context, request hostapi.SetRequest) (api.None, error) {
	return reading(a, request.Incarnation, func(m *member) (api.None, error) {
		a.freezing.Lock()
		defer a.freezing.Unlock()
		if now, frozen := m.local.Moment(); !a.frozen || !frozen {
			return api.None{}, errMomentOver
		} else if now != request.Number {
			return api.None{}, rpc.Errorf(rpc.Conflict, "%s changed while the assignment was worked out: try it again", m.Name)
		}
		defer m.local.Changed()
		return api.None{}, m.local.Apply(request.Change)
	})
}
