package prompt

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
)

// show makes a call and shows its reply.
func show[Request, Reply any](ctx context.Context, p *prompt, method rpc.Method[Request, Reply], request Request, view func(Reply)) error {
	reply, err := method.Call(ctx, p.rpc, request)
	if err == nil {
		view(reply)
	}
	return err
}

// isNews reports whether a state differs from the one that the user last saw.
func (p *prompt) isNews(state api.FleetState) bool {
	return state.State != p.shown.State || state.State == api.Paused && (state.Stop != p.shown.Stop || p.session.Holds(state) != p.session.Holds(p.shown))
}

// catchUp shows the fleet's state if it is news.
func (p *prompt) catchUp(ctx context.Context) {
	state, err := p.session.State(ctx)
	switch {
	case err != nil && ctx.Err() == nil:
		p.errs.Error("The coordinator was lost, which ends any pause: ", err)
	case err == nil && p.isNews(state):
		p.arrive(ctx, state)
	case err == nil && state.LagWarning != p.shown.LagWarning && p.session.Holds(state):
		p.shown.LagWarning = state.LagWarning
		p.out.LagWarning(state)
	}
}

// arrive shows a state, and selects its innermost frame unless the user is reading a recording.
func (p *prompt) arrive(ctx context.Context, state api.FleetState) {
	own := p.session.Holds(state)
	if own { // a colleague's step may have taken in a stop of this user's, who must still hear of it
		p.session.Shows(state.Hit)
	}
	if p.shown = state; own || p.scope.Hit == "" {
		p.choose(api.Scope{})
	}
	p.out.State(state)
	if !own || state.Hit == nil {
		p.out.Holds(state.Holds)
		return
	}
	// A file that cannot be found is reported by `list`, not at every step.
	_ = p.source(ctx, api.Frame{Process: state.Hit.Process, File: state.Hit.File, Line: state.Hit.Line})
	_ = p.showDisplays(ctx, 0) // only the loss of the stop fails it, and that is shown next
}

// continueAndWait is Delve's continue. The fleet may have stopped since the
// user last looked; that stop is shown, not skipped.
func (p *prompt) continueAndWait(ctx context.Context, _ string) error {
	state, err := p.session.State(ctx)
	if err != nil {
		return err
	}
	if p.session.Holds(state) && !p.isNews(state) {
		if state, err = api.Continue.Call(ctx, p.rpc, api.ContinueRequest{Stop: state.Stop}); err != nil {
			return err
		}
	}
	if !p.session.Holds(state) {
		more, err := p.moreMayCome(ctx)
		if err != nil {
			return err
		}
		if more {
			p.arrive(ctx, state)
			return p.awaitStop(ctx, true)
		}
	}
	p.arrive(ctx, state)
	return nil
}

func (p *prompt) resumeOnly(ctx context.Context, _ string) error {
	return show(ctx, p, api.Continue, api.ContinueRequest{Stop: p.shown.Stop}, func(state api.FleetState) { p.arrive(ctx, state) })
}

// wait returns when the fleet is stopped for the user. It outlasts a coordinator's restart.
func (p *prompt) wait(ctx context.Context, _ string) error { return p.awaitStop(ctx, false) }

// tell shows a hit that did not stop the fleet for the user, and reports whether it was one.
func (p *prompt) tell(hit api.Hit) bool {
	news := p.session.Tells(hit)
	if news {
		p.out.Hit(hit)
	}
	return news
}

// moreMayCome reports whether the user has a stop or a snapshot to wait for.
func (p *prompt) moreMayCome(ctx context.Context) (bool, error) {
	own, err := p.ownBreakpoints(ctx)
	isAwaited := func(b api.Breakpoint) bool { return b.CanStop() || b.Keeps() && !b.Disabled }
	if err != nil || len(p.unopened) > 0 || slices.ContainsFunc(own, isAwaited) {
		return true, err
	}
	return p.session.Owes(ctx) // last, since a hit is listed before its breakpoint finishes
}

func (p *prompt) nothingCanStop(ctx context.Context) bool {
	more, err := p.moreMayCome(ctx)
	return err == nil && !more
}

var errNothingToAwait = errors.New("no breakpoint is left to wait for")

// awaitStop is wait. If that is for the user's breakpoints, it also ends with the last of them.
func (p *prompt) awaitStop(ctx context.Context, forBreakpoints bool) error {
	if len(p.unopened) > 0 {
		return p.hit(ctx, p.unopened[0])
	}
	var review <-chan time.Time // no event says that a breakpoint has expired, or was cleared elsewhere
	if forBreakpoints {
		review = time.Tick(client.FaultPeriod)
	}
	for {
		state, err := p.session.State(ctx)
		switch {
		case err != nil && rpc.CodeOf(err) != rpc.Unavailable:
			return err
		case err == nil && (p.session.Holds(state) || p.isNews(state)):
			p.arrive(ctx, state)
			if p.session.Holds(state) {
				return nil
			}
		}
		select {
		case <-p.session.Changed:
		case <-p.recheck:
			p.reportFaults(ctx)
		case <-p.session.Rejoined:
			if p.reportLost(ctx) && p.nothingCanStop(ctx) {
				return errNothingToAwait
			}
		case <-review:
			if p.nothingCanStop(ctx) {
				p.reportLost(ctx)
				return errNothingToAwait
			}
		case hit := <-p.session.Hits:
			switch news := p.tell(hit); {
			case news && client.IsAskedFor(hit):
				return p.hit(ctx, hit.ID)
			case hit.Kind != api.HitLog && hit.Kind != api.HitUndecided && forBreakpoints && p.nothingCanStop(ctx):
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p *prompt) step(ctx context.Context, kind api.StepKind, args string) error {
	request, flags, into := api.StepRequest{Kind: kind}, newFlags(), &client.Into{}
	if client.StepFlags(flags, &request); kind == api.StepInto {
		into = client.IntoFlags(flags)
	}
	words, err := parse(flags, args, 1)
	if err != nil {
		return err
	}
	inCopy, err := p.isInCopy(ctx)
	if err != nil {
		return err
	}
	if !inCopy && !into.Remote && p.scope.Hit != "" && !p.session.Holds(p.shown) {
		if kind == api.StepOut {
			return p.stepOutInRecord(ctx, strings.Join(words, ""))
		}
		return p.forward(ctx, strings.Join(words, ""))
	}
	var group string
	if into.Remote {
		group, words = strings.Join(words, ""), nil
	}
	if err := into.Apply(&request, group); err != nil {
		return err
	}
	count, err := number(strings.Join(words, ""), 1)
	if err != nil || count == 0 {
		return err
	}
	if inCopy {
		return p.stepCopy(ctx, request.InCopy(p.scope.Hit), count)
	}
	return p.takeSteps(ctx, request, count)
}

func (p *prompt) until(ctx context.Context, args string) error {
	if found := changesOptions().FindStringSubmatch(args); found != nil {
		return p.untilChanges(ctx, found[2], found[1]+found[3] != "")
	}
	if _, condition := cutCondition(args); condition != "" {
		return errors.New("`until` takes no condition; give the same place and condition to `break`, and then `continue`")
	}
	var request api.StepRequest
	var spec api.BreakpointSpec
	flags := newFlags()
	client.StepFlags(flags, &request)
	words, err := parse(flags, args, 2)
	if err == nil {
		err = p.place(ctx, words, &spec)
	}
	if err != nil {
		return err
	}
	request.Until(spec)
	if isCopy, err := p.readsSnapshot(ctx); err != nil {
		return err
	} else if isCopy {
		return p.stepCopy(ctx, request.InCopy(p.scope.Hit), 1)
	}
	return p.takeSteps(ctx, request, 1)
}

func (p *prompt) takeSteps(ctx context.Context, request api.StepRequest, count int) error {
	if p.driver != nil {
		return p.driver.Step(ctx, request, count)
	}
	request.Stop = p.shown.Stop
	failure := client.Step(ctx, p.rpc, request, count, func(state api.FleetState) { p.arrive(ctx, state) })
	if failure != nil && !p.input.interactive() {
		// A step that does not finish leaves a pause at no hit, of which its error tells the script.
		if state, err := p.session.State(ctx); err == nil && state.Hit == nil {
			p.shown = state
			p.choose(api.Scope{})
		}
	}
	return failure
}

func (p *prompt) hold(ctx context.Context, args string) error {
	request := api.PauseRequest{Reason: args}
	word, rest := cutWord(args)
	if limit, err := time.ParseDuration(word); err == nil {
		request = api.PauseRequest{For: limit, Reason: rest}
	}
	p.out.Findings(client.PauseWarnings(ctx, p.rpc))
	return show(ctx, p, api.Pause, request, func(state api.FleetState) {
		news := p.isNews(state)
		if news {
			p.arrive(ctx, state)
		}
		if !news || state.Hit != nil {
			p.out.Holds(state.Holds)
		}
	})
}

func (p *prompt) status(ctx context.Context, args string) error {
	flags := newFlags()
	all := flags.Bool("all", false, "")
	if _, err := parse(flags, args, 0); err != nil {
		return err
	}
	return show(ctx, p, api.GetStatus, api.None{}, func(status api.Status) { p.out.Status(status, *all) })
}

func (p *prompt) hits(ctx context.Context, args string) error {
	const usual = 20
	count, err := number(args, usual)
	if err != nil {
		return err
	}
	var hits []api.Hit
	failure := client.Hits(ctx, p.rpc, api.HitsRequest{Latest: max(1, count), Undecided: true}, func(hit api.Hit) { hits = append(hits, hit) })
	if failure == nil || len(hits) > 0 {
		p.out.Hits(hits)
	}
	return failure
}
