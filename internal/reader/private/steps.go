package private

import (
	"cmp"
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/token"
)

// step makes a move by a statement. The runner does for package step what an agent does at a live stop, so the two kinds of step end alike.
func (r *runner) step(kind api.StepKind) (*position, error) {
	if r.end != "" {
		return nil, cannotGoOn(r.end)
	}
	leg, plan, err := r.view().PlanLeg(nil, hostapi.LegRequest{Move: hostapi.FromHit, Kind: kind}, Hit)
	if err != nil {
		return nil, err
	}
	return r.followLeg(leg, plan, kind)
}

// followLeg runs the copy from one of a leg's places to the next, until the leg ends. The kind is empty once the step has left the frame where it began.
func (r *runner) followLeg(leg *inspect.Leg, plan hostapi.LegPlan, kind api.StepKind) (_ *position, err error) {
	var left *position // where the handler returned, if it has. A router may still run another.
	for {
		r.depth, r.line, r.returned = plan.Depth, plan.Line, plan.Returned
		switch hasLeft := plan.Note == api.LeftOwnCode; {
		case plan.Progress == hostapi.Arrived && plan.Note == "":
			return r.stop(nil)
		case plan.Progress == hostapi.Arrived && (left == nil || !hasLeft):
			return r.finish(plan.Note)
		case left == nil && (plan.Progress == hostapi.Leaving || hasLeft):
			left = r.clone(r.position)
		}
		waits := whileWaiting
		if left != nil {
			waits = whileServing
		}
		isThere := false
		if r.follows = plan.Goroutine.Addr; leg != nil {
			isThere, err = r.runToPlaces(plan.Places, waits)
		}
		switch {
		case !isThere && left != nil && (err == nil || r.checkpoint != 0 || r.returnTo(r.caller) != nil):
			r.position = left
			return r.leave()
		case !isThere && left == nil:
			return r.goOn(leg, plan, kind, err)
		case err != nil:
			return nil, err
		}
		r.depth, r.line = 0, 0
		if leg, plan, err = r.view().PlanLeg(leg, hostapi.LegRequest{Move: hostapi.Advance}, Hit); err != nil {
			return nil, err
		}
	}
}

// leave goes on in the caller of a handler that has returned. If it cannot, the steps end here.
func (r *runner) leave() (*position, error) {
	r.follows = 0
	if to, err := r.unforeseen(); !errors.Is(err, errNoOwnCode) {
		return to, err
	}
	if r.caller.IsZero() {
		return r.finish(api.LeftOwnCode)
	}
	if r.stays {
		return r.finish("the handler has returned, and the ticket that took this step leaves out the group of its caller")
	}
	if back := r.returnTo(r.caller); back != nil {
		_ = r.runOut() // it is run only for what it writes
		return r.resume(back, func(caller *runner) (*position, error) { return caller.stepAfresh("") })
	}
	if err := r.mayBePending(); err != nil {
		return nil, err
	}
	here, written := r.clone(r.position), r.written
	to, err := r.goUp(stepInCaller(r.caller))
	if why, isCutOff := errors.AsType[cutOff](err); isCutOff {
		r.position, r.written = here, written
		return r.finish(string(why))
	}
	return to, err
}

// stepInCaller returns what ends a step in the caller that waits on a link, at its innermost frame of the program's own.
func stepInCaller(link token.Link) func(*runner) (*position, error) {
	return func(caller *runner) (*position, error) {
		leg, plan, err := caller.snapshot.PlanLeg(nil, hostapi.LegRequest{Move: hostapi.ToCaller, Start: hostapi.Start{Link: link}}, Hit)
		switch {
		case err != nil:
			return nil, err
		case plan.Progress == hostapi.NoOwnCaller: // as a proxy has not
			return caller.goUp(stepInCaller(caller.caller))
		}
		return caller.followLeg(leg, plan, "")
	}
}

// finish ends the steps where the copy is. Their output is then all that the process would go on to write for the request.
func (r *runner) finish(why string) (*position, error) {
	if why == api.LeftOwnCode && r.isServed() {
		why = "the request has no more of the program's own code to run"
	}
	r.collect()
	r.follows = 0
	here := r.position
	r.position = r.clone(here)
	if err := r.runOut(); err != nil {
		if r.turn.ctx.Err() != nil {
			return nil, err
		}
		why = join(why, "beyond that, "+err.Error())
	}
	r.collect()
	here.output, here.end = r.output, why
	r.position = here
	r.written = len(here.copy.Output)
	return r.stop(nil)
}

// set makes a what-if.
func (w *walker) set(moves []move, at *position, step api.CopyStepRequest, place api.Place) (*arrival, error) {
	to, err := w.arrive(moves, move{kind: api.StepSet, goroutine: place.Goroutine, depth: place.Depth, line: place.Line, expr: step.Expr, value: step.Value})
	if err != nil {
		return nil, err
	}
	valueAt := func(at *position) (v *api.Variable) {
		_ = w.look(at, func(p *inspect.Process) error { // the assignment may have changed what its own target means
			value, err := p.Eval(place, step.Expr, api.Page{})
			if err == nil {
				value.Children, v = nil, &value
			}
			return err
		})
		return v
	}
	to.was, to.now = valueAt(at), valueAt(to.position)
	return to, nil
}

func (r *runner) assign(m move) (*position, error) {
	place := api.Place{Incarnation: r.Incarnation, Goroutine: m.goroutine, Depth: m.depth, Line: m.line}
	if m.goroutine == r.frame.Place.Goroutine {
		place.G = r.frame.Place.G
	}
	change, err := r.view().PlanSet(place, m.expr, m.value)
	if err == nil {
		err = r.copy.Apply(change)
	}
	if err = cmp.Or(err, r.charge(lookWork)); err != nil {
		return nil, err
	}
	r.basis = api.WhatIf
	return r.stop(&change)
}
