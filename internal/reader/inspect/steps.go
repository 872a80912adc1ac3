package inspect

import (
	"errors"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/step"
	"lull.example/lull/internal/token"
)

// A Leg is a step.Leg, with the symbols that it refers to. It keeps those even if the cache lets them go.
type Leg struct {
	*step.Leg
	tables *tables
}

// PlanLeg makes one move of a step. It takes the leg for a move that goes on with one, and returns it
// for as long as it needs more. The hit is the one that a move is from, if it is from any.
func (p *Process) PlanLeg(leg *Leg, move hostapi.LegRequest, hit trap.Hit) (_ *Leg, plan hostapi.LegPlan, err error) {
	if leg == nil {
		leg = &Leg{}
		if leg.tables, err = p.tables(); err != nil {
			return nil, plan, err
		}
	}
	st := p.newStill(leg.tables)
	err = guard(st.mem, func() (err error) {
		stepped, err := st.forSteps()
		if err == nil {
			leg.Leg, plan, err = stepped.Move(leg.Leg, move, hit)
		}
		return err
	})
	if leg.Leg == nil || err != nil {
		return nil, plan, err
	}
	return leg, plan, nil
}

// forSteps returns the still's process as the planner reads it.
func (st *still) forSteps() (*step.Process, error) {
	p := st.process
	records, err := p.callRecords(st.mem)
	if err != nil && !errors.Is(err, token.ErrNotWoven) {
		return nil, err
	}
	stillOf := func(g *step.Goroutine) *still {
		of := *st
		of.at, of.id, of.owner, of.frames = g.Position, g.Owner.ID, g.Owner, g.Frames
		return &of
	}
	request := func(g *step.Goroutine, byContexts bool) (token.Chain, error) {
		of := stillOf(g)
		if byContexts {
			return of.trace(of.contexts)
		}
		return of.trace(nil)
	}
	return &step.Process{
		Build: st.steps, Finder: p.finder(st.tables).Sites(), Stacks: st.stacks, Records: records,
		Thread: p.target.Thread, ToProcess: p.ToProcess, Request: request, Results: st.returned, IsLineInferred: st.isShownLineInferred,
		Dictionary:  func(g *step.Goroutine, depth int) uint64 { return stillOf(g).dictionaryAt(depth) },
		Contextless: func(g *step.Goroutine, isOther requestTest) *cond.Expr { return stillOf(g).contextless(isOther) },
	}, nil
}
