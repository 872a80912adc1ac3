package reader

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

func (r *reader) routes() http.Handler {
	mux := http.NewServeMux()
	const limit = hostapi.MaxRequestBytes
	readerapi.Ping.Handle(mux, limit, r.guard, func(context.Context, api.None) (api.None, error) { return api.None{}, nil })
	readerapi.Prepare.Handle(mux, limit, r.guard, r.prepare)
	readerapi.Plans.Handle(mux, limit, r.guard, r.plans)
	readerapi.Segment.Handle(mux, limit, r.guard, r.segment)
	readerapi.Locals.Handle(mux, limit, r.guard, r.locals)
	readerapi.Eval.Handle(mux, limit, r.guard, r.eval)
	readerapi.PlanSet.Handle(mux, limit, r.guard, r.planSet)
	readerapi.Goroutines.Handle(mux, limit, r.guard, r.goroutines)
	readerapi.Source.Handle(mux, limit, r.guard, r.source)
	readerapi.Symbols.Handle(mux, limit, r.guard, r.symbols)
	readerapi.Serves.Handle(mux, limit, r.guard, r.serves)
	readerapi.InFlight.Handle(mux, limit, r.guard, r.inFlight)
	readerapi.Workers.Handle(mux, limit, r.guard, r.workers)
	readerapi.PlanLeg.Handle(mux, limit, r.guard, r.planLeg)
	readerapi.StepCopy.Handle(mux, limit, r.guard, r.stepCopy)
	readerapi.Outline.Handle(mux, limit, r.guard, r.outline)
	readerapi.Roots.Handle(mux, limit, r.guard, r.roots)
	readerapi.ListSources.Handle(mux, limit, r.guard, r.listSources)
	readerapi.ImageSegment.Handle(mux, limit, r.guard, inImage(r, (*inspect.Process).AtCopy))
	readerapi.ImageLocals.Handle(mux, limit, r.guard, inImage(r, imageLocals))
	readerapi.ImageEval.Handle(mux, limit, r.guard, inImage(r, imageEval))
	readerapi.ImagePass.Handle(mux, limit, r.guard, inImage(r, imagePass))
	readerapi.Related.Handle(mux, limit, r.guard, activities(r, related))
	readerapi.Serving.Handle(mux, limit, r.guard, activities(r, serving))
	return mux
}

// reading runs read on a frozen process. The agent sends ahead what look names.
func reading[Reply any](ctx context.Context, r *reader, subject readerapi.Subject, look hostapi.LookRequest, read func(*inspect.Process, hostapi.View) (Reply, error)) (reply Reply, err error) {
	if subject.Position != nil {
		return readingPrivate(ctx, r, subject, read)
	}
	if subject.Kept != nil {
		return readingKept(ctx, r, subject, read)
	}
	_, err = r.shelf.get(ctx, target.BuildID(subject.Build)) // first, since that may take long
	if err != nil {
		return reply, err
	}
	agent, _ := r.agents.get(subject.Agent)
	look.Incarnation, look.Follow = subject.Incarnation, look.Follow*agent.follow()
	view, err := call(ctx, agent, hostapi.Look, look)
	if err != nil {
		return reply, err
	}
	return readingView(ctx, r, subject, view, read)
}

func readingView[Reply any](ctx context.Context, r *reader, subject readerapi.Subject, view hostapi.View, read func(*inspect.Process, hostapi.View) (Reply, error)) (reply Reply, err error) {
	build, err := r.shelf.get(ctx, target.BuildID(subject.Build))
	if err != nil {
		return reply, err
	}
	agent, _ := r.agents.get(subject.Agent)
	process := r.newRemote(ctx, agent, subject.Incarnation, view)
	if reply, err = read(build.Open(process), process.view); process.lost != nil {
		return reply, process.lost
	}
	return reply, err
}

// unloaded runs read on a process's build, with its host to ask for source.
func unloaded[Reply any](ctx context.Context, r *reader, subject readerapi.Subject, read func(*inspect.Process) (Reply, error)) (reply Reply, err error) {
	if subject.Kept != nil {
		return readingKept(ctx, r, subject, func(p *inspect.Process, _ hostapi.View) (Reply, error) { return read(p) })
	}
	build, err := r.shelf.get(ctx, target.BuildID(subject.Build))
	if err != nil {
		return reply, err
	}
	agent, _ := r.agents.get(subject.Agent)
	var lost error
	reply, err = read(build.Unloaded(func(query target.SourceQuery) (string, error) {
		text, err := findSource(ctx, agent, subject.Incarnation, query)
		if errors.Is(err, target.ErrNotAsked) {
			lost = errors.Unwrap(err)
		}
		return text, err
	}))
	if lost != nil {
		return reply, lost
	}
	return reply, err
}

// label says where frames were read.
func label(frames []api.Frame, process api.Process) {
	for i := range frames {
		if frames[i].Gap == "" {
			frames[i].Process, frames[i].Group, frames[i].Host = process.Name, process.Group, process.Host
		}
	}
}

// A stack's variables reach further than one value does.
const stackFollow = 8

func (r *reader) segment(ctx context.Context, about readerapi.About[hostapi.SegmentRequest]) (api.Segment, error) {
	request, look := about.Request, hostapi.LookRequest{Start: about.Request.Start}
	if request.Frozen != nil {
		return r.frozenCaller(ctx, about.Subject, *request.Frozen, request.Detail)
	}
	if request.Locals {
		look.Follow = stackFollow
	}
	return reading(ctx, r, about.Subject, look, func(p *inspect.Process, view hostapi.View) (segment api.Segment, err error) {
		switch {
		case request.Hit != 0 && view.Hit == nil:
			return segment, rpc.Errorf(rpc.NotFound, "the hit's thread has gone on")
		case request.Hit != 0:
			segment, err = p.AtHit(view.Hit.Hit, request.Detail)
		case request.Goroutine != 0:
			segment, err = p.AtGoroutine(request.Goroutine, request.Detail)
		default:
			segment, err = p.AtLink(request.Link, request.Detail)
		}
		label(segment.Frames, about.Subject.Process)
		return segment, err
	})
}

// frozenCaller reads a caller from its image. Unlike a stored one, it asks the host for whatever the image lacks.
func (r *reader) frozenCaller(ctx context.Context, subject readerapi.Subject, frozen hostapi.FrozenCaller, detail api.Detail) (api.Segment, error) {
	m, err := frozen.Image.Unpack()
	if err != nil {
		return api.Segment{}, err
	}
	frozen.View.Objects = &m.Memory
	return readingView(ctx, r, subject, frozen.View, func(p *inspect.Process, _ hostapi.View) (api.Segment, error) {
		segment, err := p.AtChain(m.Chain, detail)
		label(segment.Frames, subject.Process)
		return segment, err
	})
}

func (r *reader) locals(ctx context.Context, about readerapi.About[api.Place]) (api.VariableList, error) {
	return reading(ctx, r, about.Subject, hostapi.LookRequest{}, func(p *inspect.Process, _ hostapi.View) (api.VariableList, error) {
		variables, err := p.Locals(about.Request)
		return api.VariableList{Variables: variables}, err
	})
}

func (r *reader) eval(ctx context.Context, about readerapi.About[readerapi.EvalRequest]) (api.Variable, error) {
	return reading(ctx, r, about.Subject, hostapi.LookRequest{}, func(p *inspect.Process, _ hostapi.View) (api.Variable, error) {
		return p.Eval(about.Request.Place, about.Request.Expr, about.Request.Page)
	})
}

func (r *reader) planSet(ctx context.Context, about readerapi.About[readerapi.SetRequest]) (hostapi.SetRequest, error) {
	return reading(ctx, r, about.Subject, hostapi.LookRequest{}, func(p *inspect.Process, view hostapi.View) (hostapi.SetRequest, error) {
		change, err := p.PlanSet(about.Request.Place, about.Request.Target, about.Request.Value)
		return hostapi.SetRequest{Moment: hostapi.Moment{Incarnation: about.Subject.Incarnation, Number: view.Moment}, Change: change}, err
	})
}

// A listKey names a process, or its copy in a snapshot's file.
type listKey struct {
	incarnation uint64
	kept        string
}

// goroutines lets users who ask at once share a list, since one of a large process takes much memory.
func (r *reader) goroutines(ctx context.Context, about readerapi.About[api.None]) (api.GoroutineList, error) {
	kept, err := json.Marshal([]any{about.Subject.Kept, about.Subject.Position})
	if err != nil {
		return api.GoroutineList{}, err
	}
	return r.lists.Do(ctx, listKey{about.Subject.Incarnation, string(kept)}, func() (api.GoroutineList, error) { return r.readGoroutines(ctx, about) })
}

func (r *reader) readGoroutines(ctx context.Context, about readerapi.About[api.None]) (api.GoroutineList, error) {
	return reading(ctx, r, about.Subject, hostapi.LookRequest{}, func(p *inspect.Process, _ hostapi.View) (api.GoroutineList, error) {
		stacks, err := p.Goroutines()
		for _, stack := range stacks {
			stack.Members[0].Process = about.Subject.Name
		}
		return api.GoroutineList{Stacks: stacks}, err
	})
}

func (r *reader) source(ctx context.Context, about readerapi.About[api.SourceRequest]) (api.Source, error) {
	return unloaded(ctx, r, about.Subject, func(p *inspect.Process) (api.Source, error) { return p.Source(about.Request) })
}

func (r *reader) symbols(ctx context.Context, about readerapi.About[api.SymbolsRequest]) (api.SymbolList, error) {
	return unloaded(ctx, r, about.Subject, func(p *inspect.Process) (api.SymbolList, error) { return p.Symbols(about.Request) })
}

// inFlight says nothing of where the workers are.
func (r *reader) inFlight(ctx context.Context, about readerapi.About[api.None]) ([]hostapi.Flight, error) {
	return reading(ctx, r, about.Subject, hostapi.LookRequest{}, func(p *inspect.Process, _ hostapi.View) (flights []hostapi.Flight, _ error) {
		records, err := p.CallRecords()
		if err != nil {
			return nil, err
		}
		requests, _, err := records.InFlight()
		for _, work := range requests {
			flights = append(flights, hostapi.FlightOf(work))
		}
		return flights, err
	})
}

func (r *reader) serves(ctx context.Context, about readerapi.About[token.RequestID]) (bool, error) {
	return reading(ctx, r, about.Subject, hostapi.LookRequest{}, func(p *inspect.Process, _ hostapi.View) (bool, error) {
		records, err := p.CallRecords()
		return err == nil && records.Serves(about.Request), err
	})
}

func (r *reader) workers(ctx context.Context, about readerapi.About[readerapi.WorkersRequest]) ([]stitch.Worker, error) {
	var look hostapi.LookRequest
	for _, activity := range about.Request.Activities {
		look.Goroutines = append(look.Goroutines, activity.Goroutine.Addr)
	}
	return reading(ctx, r, about.Subject, look, func(p *inspect.Process, _ hostapi.View) (workers []stitch.Worker, _ error) {
		for _, activity := range about.Request.Activities {
			frames, err := p.Frames(activity.Goroutine, about.Request.Detail)
			if err != nil {
				frames = []api.Frame{{Gap: api.GapNotRead}}
			}
			label(frames, about.Subject.Process)
			workers = append(workers, stitch.Worker{Frames: frames, Call: activity.Call, Serves: activity.Serves, Unproven: activity.Unproven, Via: activity.Via})
		}
		return workers, nil
	})
}
