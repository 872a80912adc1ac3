package reader

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

func (r *reader) plans(ctx context.Context, about readerapi.About[[]hostapi.Goal]) ([]hostapi.Plan, error) {
	go r.prepareForHits(target.BuildID(about.Subject.Build))
	return unloaded(ctx, r, about.Subject, func(p *inspect.Process) ([]hostapi.Plan, error) { return plansOf(p, about.Request), nil })
}

func plansOf(p *inspect.Process, goals []hostapi.Goal) (plans []hostapi.Plan) {
	for _, goal := range goals {
		plans = append(plans, planOf(p, goal))
	}
	return plans
}

func planOf(p *inspect.Process, goal hostapi.Goal) hostapi.Plan {
	spec := api.BreakpointSpec{Location: goal.Location, InModule: goal.InModule, OwnCopy: goal.OwnCopy}
	if goal.AnyGroup {
		spec.Group = api.AnyGroup
	}
	found, err := p.ResolveLog(source.Pinned(spec, goal.Statement), goal.Condition, goal.Log)
	if err != nil {
		return hostapi.Plan{Problem: err.Error(), Lacks: errors.As(err, new(*source.NotFoundError))}
	}
	return hostapi.Plan{
		File: found.File, Line: found.Line, Function: found.Function, Warning: found.Warning, WhySlow: found.WhySlow, Statement: found.Statement,
		Places: found.Places, Depths: found.Depths, Functions: found.Functions, Lines: found.Lines, Ahead: found.Ahead,
		AgentTests: found.AgentTests, Tests: found.Tests, Sure: found.Sure, Needs: found.Needs,
	}
}

// PlanAlone is an agent's own reader, for when the fleet's cannot be asked. It answers one
// hostapi.PlanOrder about a binary, with a plan for each goal.
func PlanAlone(binary *os.File, in io.Reader, out io.Writer) error {
	var order hostapi.PlanOrder
	if err := json.NewDecoder(in).Decode(&order); err != nil {
		return errors.New("this command is only for `lull agent` to run")
	}
	build, err := inspect.NewCache(math.MaxInt32).Open(binary)
	if err != nil {
		return err
	}
	p := build.Unloaded(func(query target.SourceQuery) (string, error) { return query.Find(order.PID) })
	return json.NewEncoder(out).Encode(plansOf(p, order.Goals))
}
