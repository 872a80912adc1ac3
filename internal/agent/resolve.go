package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/inspect"
)

// resolve says where a breakpoint would go on this host.
func (a *agent) resolve(_ context.Context, spec api.BreakpointSpec) (hostapi.Resolution, error) {
	defer a.warmCallers()() // so that the first hit's stack is whole and quick
	candidates := slices.DeleteFunc(a.members.living(), func(m *member) bool { return !hostapi.Intent{BreakpointSpec: spec}.Covers(m.Group) })
	// The most telling problem comes first: a Go program's, before its wrapper's.
	slices.SortStableFunc(candidates, func(x, y *member) int { return x.opacity() - y.opacity() })
	var answer hostapi.Resolution
	for _, m := range candidates {
		location, err := m.resolve(spec)
		if err == nil {
			return hostapi.Resolution{File: location.File, Line: location.Line, Function: location.Function}, nil
		}
		if m.exited.Load() || errors.Is(err, inspect.ErrExited) {
			continue
		}
		if specific := !m.lacks(err); answer.Problem == "" || specific && !answer.Specific {
			answer = hostapi.Resolution{Problem: m.Name + ": " + err.Error(), Specific: specific}
		}
	}
	return answer, nil
}

func (m *member) resolve(spec api.BreakpointSpec) (*inspect.Location, error) {
	if m.reader == nil {
		return nil, errors.New(m.Note)
	}
	return m.reader.Resolve(spec.Location, spec.Condition)
}

// lacks reports whether a member simply is not a program with that location.
func (m *member) lacks(problem error) bool {
	_, notFound := errors.AsType[*inspect.NotFoundError](problem)
	return notFound || m.reader == nil
}

func (m *member) opacity() int {
	switch {
	case m.reader != nil:
		return 0
	case m.NotGo:
		return 2
	}
	return 1
}

// warmPatience is how long setting a breakpoint waits for the symbols of its possible callers.
const warmPatience = time.Second

// warmCallers starts to load symbols ahead of the hit, since any member may turn up
// in its stack. Its result waits for that, but only so long.
func (a *agent) warmCallers() (await func()) {
	ctx, cancel := context.WithTimeout(a.ctx, warmPatience)
	cold := slices.DeleteFunc(a.members.living(), func(m *member) bool { return m.warmed.Swap(true) })
	go func() {
		defer cancel()
		var warming errgroup.Group
		warming.SetLimit(proc.Cores)
		for _, m := range cold {
			if m.reader != nil {
				warming.Go(m.reader.Warm)
			}
		}
		_ = warming.Wait() // whoever needs the symbols gets the error
	}()
	return func() { <-ctx.Done() }
}
