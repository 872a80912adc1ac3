package reader

import (
	"context"
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/logformat"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

func (r *reader) roots(ctx context.Context, about readerapi.About[api.None]) (image.Roots, error) {
	build, err := r.shelf.get(ctx, target.BuildID(about.Subject.Build))
	if err != nil {
		return image.Roots{}, err
	}
	return build.Roots()
}

func (r *reader) listSources(ctx context.Context, about readerapi.About[api.None]) (readerapi.SourceList, error) {
	return unloaded(ctx, r, about.Subject, func(p *inspect.Process) (list readerapi.SourceList, err error) {
		list.Own, list.Libraries, err = p.NeededSources()
		return list, err
	})
}

// copiedSource asks for the coordinator's copy of a plain build's file.
func (r *reader) copiedSource(ctx context.Context, build string, query target.SourceQuery) (string, error) {
	return readerapi.GetSource.Call(ctx, r.shelf.coordinator, readerapi.KeptSource{Build: target.BuildID(build), File: query.File})
}

// inImage returns the handler of a call that reads an image.
func inImage[Request, Reply any](r *reader, read func(*inspect.Process, *image.Image, Request) (Reply, error)) func(context.Context, readerapi.InImage[Request]) (Reply, error) {
	return func(ctx context.Context, in readerapi.InImage[Request]) (reply Reply, err error) {
		build, err := r.shelf.get(ctx, target.BuildID(in.Part.Build))
		if err != nil {
			return reply, err
		}
		m, err := in.Part.Image.Unpack()
		if err != nil {
			return reply, err
		}
		return read(build.Open(&target.Copy{Image: m, Incarnation: in.Part.Incarnation, FindSource: func(query target.SourceQuery) (string, error) {
			if text, err := r.copiedSource(ctx, in.Part.Build, query); err == nil {
				return text, nil
			}
			if in.Twin == nil {
				return "", target.ErrNotAsked
			}
			agent, _ := r.agents.get(in.Twin.Agent)
			return findSource(ctx, agent, in.Twin.Incarnation, query)
		}}), m, in.Request)
	}
}

func imageLocals(p *inspect.Process, _ *image.Image, place api.Place) (api.VariableList, error) {
	variables, err := p.Locals(place)
	return api.VariableList{Variables: variables}, err
}

func imageEval(p *inspect.Process, _ *image.Image, request readerapi.EvalRequest) (api.Variable, error) {
	return p.Eval(request.Place, request.Expr, request.Page)
}

var errUnproven = errors.New("nothing proves whose work it was: a goroutine of the request had dropped its context, or had another request's; pass the context on, or use --if")

func imagePass(p *inspect.Process, m *image.Image, request readerapi.PassRequest) (reading hostapi.Reading, err error) {
	proven := true
	if selects := request.For != (token.Selector{}); selects || m.GuessesTrace() {
		switch chain, err := p.ChainOf(m); {
		case err != nil && selects:
			return hostapi.Reading{Problem: err.Error()}, nil
		case err != nil:
		case !chain.MayBeFor(request.For):
			return reading, nil
		default:
			reading.Trace, proven = chain.ProvenTrace(), chain.IsFor(request.For)
		}
	}
	if reading.Met = true; request.Test != "" && m.Thread != nil {
		at := &inspect.Location{Tests: map[uint64]string{m.Thread.PC: request.Test}, Depths: map[uint64]int{m.Thread.PC: m.Thread.Depth}}
		reading.Met, err = p.Test(at, trap.Hit{})
	}
	if reading.Met && !proven {
		reading.Met, err = false, errUnproven
	}
	if err == nil && reading.Met && request.Log != "" {
		var message logformat.Message
		message, err = p.Log(trap.Hit{}, request.Log)
		reading.Message, reading.Fills, reading.Inferred = message.Text(), message.Fills, message.Inferred
	}
	if err != nil {
		reading.Problem = err.Error()
	}
	reading.Lacked = p.Lacked()
	return reading, nil
}
