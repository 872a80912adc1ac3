package dap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

var errRunning = errors.New("the fleet is running")

// A stop is what the editor knows of the fleet while that is stopped for its user.
type stop struct {
	state      api.FleetState
	failure    *failure                         // nil unless the stop is at a panic or a fatal error
	record     *record                          // nil unless it is a snapshot
	frames     map[int][]protocol.StackFrame    // by thread, as they are asked for
	scopes     map[int]api.Scope                // by frame id; labels have none
	containers map[int]*container               // by variables reference
	console    struct{ editors, own api.Scope } // see consoleScope

	threads   []goroutineThread
	listing   chan listing // nil unless more of them are being read
	hasListed bool
}

// hitID is empty in a pause by hand. Readings name their hit, since the fleet may move to another before the editor hears.
func (s *stop) hitID() string {
	if s.state.Hit == nil {
		return ""
	}
	return s.state.Hit.ID
}

// basisMark follows the names of the thread and of its first frame, if the real request may not have come here.
func (s *stop) basisMark() string {
	if s.state.Hit == nil {
		return ""
	}
	return render.BasisMark(s.state.Hit.Basis)
}

func newStop(state api.FleetState) *stop {
	return &stop{state: state, frames: map[int][]protocol.StackFrame{}, scopes: map[int]api.Scope{}, containers: map[int]*container{}}
}

// followFleet tells the editor if the fleet has stopped for its user, or resumed.
func (a *adapter) followFleet(ctx context.Context) {
	state, err := a.session.State(ctx)
	if err != nil {
		a.sayf("The coordinator was lost, which ends any pause: %v", err)
	}
	if a.session.Holds(state) && state.LagWarning != a.lagWarning {
		if a.lagWarning = state.LagWarning; a.lagWarning != "" {
			a.sayf("Note: %s.", a.lagWarning)
		}
	}
	switch {
	case !a.session.Holds(state):
		a.heldStop = 0
		if a.stop != nil && !a.inSnapshot() {
			if hit := a.stop.state.Hit; hit != nil && hit.ID == state.Yielded {
				a.waiting = slices.Insert(a.waiting, 0, hit.ID)
			}
			a.stop = nil
			a.continued()
			if state.Notice != "" {
				a.sayf("%s", state.Notice)
			}
		}
		if len(state.Holds) > 0 && state.Stop != a.foreignStop {
			a.foreignStop = state.Stop
			a.sayf("The fleet is held by %s: %s", state.Holds[0].Owner, state.Holds[0].Reason)
		}
		a.openWaiting(ctx)
	case a.stop == nil || a.stop.state.Stop != state.Stop:
		a.stop, a.heldStop = newStop(state), state.Stop
		a.session.Shows(state.Hit)
		if a.stop.failure = a.failureAt(ctx, state.Hit); a.stop.failure != nil {
			a.sayf("%s: %s: %s", state.Hit.Process, a.stop.failure.kind, a.stop.failure.message)
		}
		if a.isShared && state.Hit != nil && state.Hit.Kind == api.HitStop {
			a.sayf("The whole fleet waits for you. Enter `:keep` to let it go on, and read this stop as a snapshot.")
		}
		a.event("stopped", a.stop.describe(a.armed()))
	}
}

func (a *adapter) continued() {
	a.event("continued", protocol.ContinuedEventBody{ThreadId: thread, AllThreadsContinued: true})
}

func (s *stop) describe(armed []*breakpoint) protocol.StoppedEventBody {
	state := s.state
	body := protocol.StoppedEventBody{Reason: "pause", ThreadId: thread, AllThreadsStopped: true}
	switch hit := state.Hit; {
	case hit == nil:
	case hit.Kind == api.HitStep:
		body.Reason, body.Description = "step", render.Escape(hit.Note)
		if len(hit.Returned) > 0 {
			body.Description = render.Escape(render.Returned(hit))
		}
		if hit.Basis != "" {
			body.Description = strings.TrimSpace(render.Escape(render.LineBasis(*hit)) + " " + body.Description)
		}
	default:
		body.Reason = "breakpoint"
		if state.Queued > 0 {
			body.Description = fmt.Sprintf("Paused on breakpoint; %s queued", render.Count(state.Queued, "more hit"))
		}
		if doubts := strings.Trim(hit.Warning+"; "+hit.Doubt, "; "); doubts != "" {
			body.Description = "Paused on breakpoint, but " + doubts
		}
		if i := slices.IndexFunc(armed, func(b *breakpoint) bool { return b.fleetID == hit.Breakpoint }); i >= 0 {
			body.HitBreakpointIds = []int{armed[i].view.Id}
		}
	}
	if s.failure != nil {
		body.Reason, body.Description, body.Text = "exception", "Paused on "+s.failure.kind, render.Escape(s.failure.message)
	}
	return body
}

// resume ends only a stop that the editor was shown.
func (a *adapter) resume(ctx context.Context, _ anything) (any, error) {
	if a.inSnapshot() {
		a.continueInSnapshot(ctx)
	} else if a.stepping != nil { // which then fails, and says why
		if _, err := api.Continue.Call(ctx, a.session.Client, api.ContinueRequest{Stop: a.stepping.from.Load()}); err != nil {
			return nil, err
		}
	} else if a.stop != nil {
		if _, err := api.Continue.Call(ctx, a.session.Client, api.ContinueRequest{Stop: a.stop.state.Stop}); err != nil {
			return nil, err
		}
		a.stop = nil
		a.afterwards(func() { a.followFleet(ctx) })
	}
	return protocol.ContinueResponseBody{AllThreadsContinued: true}, nil
}

func (a *adapter) pause(ctx context.Context, _ anything) (any, error) {
	if a.stepping != nil {
		a.stepping.cancel()
		if err := <-a.stepping.result; err != nil && !errors.Is(err, context.Canceled) {
			a.sayf("%v", err)
		}
		a.stepping = nil
	}
	a.warnOfPause(ctx)
	if _, err := api.Pause.Call(ctx, a.session.Client, api.PauseRequest{Reason: "paused from an editor"}); err != nil {
		return nil, err
	}
	a.stopAgain(ctx)
	return nil, nil
}

// stopAgain follows the response with a stopped event, even for a stop that the editor was shown.
// A pause is owed one, and nvim-dap takes a thread to run once it has asked for that, whatever the answer.
func (a *adapter) stopAgain(ctx context.Context) {
	a.afterwards(func() {
		shown := a.stop
		if a.followFleet(ctx); shown != nil && a.stop == shown {
			a.event("stopped", shown.describe(a.armed()))
		}
	})
}

func (a *adapter) warnOfPause(ctx context.Context) {
	a.tellCostOfStop(ctx)
	for _, finding := range client.PauseWarnings(ctx, a.session.Client) {
		a.sayf("Before you pause: %s", strings.TrimPrefix(finding.Host+": "+finding.Text, ": "))
	}
}
