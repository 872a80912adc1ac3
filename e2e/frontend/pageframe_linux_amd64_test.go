package frontend

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// stackAt makes up the stack of hit "a", or of "b", which a step has taken two calls deeper.
func stackAt(id string) api.Stack {
	functions := []string{"main.leaf", "main.second", "main.third", "main.fourth", "main.outer"}
	stack := api.Stack{Hit: &api.Hit{ID: id, Kind: api.HitStop, Function: "main.at_" + id}}
	if id == "b" {
		functions, stack.Hit.Kind = slices.Concat([]string{"main.deepest", "main.deeper"}, functions), api.HitStep
	}
	for _, function := range functions {
		stack.Frames = append(stack.Frames, api.Frame{Process: "front-1", Function: function, File: "main.go", Line: 1})
	}
	return stack
}

// expectFrame waits for the stack of a hit, and checks which frame is picked in it.
func (b browser) expectFrame(hit, function string) {
	b.t.Helper()
	b.shows("#hit h1", "at_"+hit)
	inOrder(b.t, b.text("#stack .frame:has(:checked)"), function)
}

func (b browser) pickFrame(function string) {
	b.click("#stack .frame", function)
	b.shows("#stack .frame:has(:checked)", function)
}

func TestBackInARecordPicksTheSameCall(t *testing.T) {
	s := newStage(t)
	s.override(func(o stage) {
		answer(o.mux, api.GetSteps, api.StepList{Steps: []api.Hit{{ID: "a"}, {ID: "b"}}})
		answerWith(o.mux, api.GetStack, func(request api.StackRequest) api.Stack {
			stack := stackAt(request.Hit)
			stack.Snapshot = true
			return stack
		})
	})
	s.open("hit/a")
	s.pickFrame("third")
	s.click("#steps a", "Forward")
	s.expectFrame("b", "third")
	s.run("history.back()")
	s.expectFrame("a", "third")
	s.run("history.forward()")
	s.expectFrame("b", "third")
	s.do(chromedp.Reload())
	s.expectFrame("b", "third")
}

func TestTheAddressOfAStepShowsThatStepOrSaysThatItIsOver(t *testing.T) {
	s := newStage(t)
	var state atomic.Pointer[api.FleetState]
	state.Store(&api.FleetState{Version: 1, State: api.Running})
	s.override(func(o stage) {
		answerWith(o.mux, api.Watch, func(api.WatchRequest) api.FleetState { return *state.Load() })
		answerWith(o.mux, api.GetStack, func(request api.StackRequest) api.Stack { return stackAt(request.Hit) })
	})
	s.open("stop")
	state.Store(&api.FleetState{Version: 2, State: api.Paused, Hit: stackAt("a").Hit})
	s.pickFrame("second")
	s.pickFrame("third")
	state.Store(&api.FleetState{Version: 3, State: api.Paused, Hit: stackAt("b").Hit, SteppedFrom: "a"})
	s.expectFrame("b", "third")
	s.run("history.back()") // to an address from before the step
	s.shows("#stack .frame:has(:checked)", "second")
	s.expectFrame("b", "second")
	s.do(chromedp.Reload())
	s.expectFrame("b", "second")

	state.Store(&api.FleetState{Version: 4, State: api.Running})
	s.do(chromedp.Reload())
	s.expectFrame("a", "leaf")
	inOrder(t, s.text("#hit"), "later step, which is over")
}

func TestASecondClickOnClearClearsNoOtherBreakpoint(t *testing.T) {
	s := newStage(t)
	var mu sync.Mutex
	standing, listings := []int{1, 2}, 0
	s.override(func(o stage) {
		answer(o.mux, api.WhoAmI, api.User{Name: "olga", Role: api.RoleAdmin})
		answerWith(o.mux, api.GetBreakpoints, func(api.None) (list api.BreakpointList) {
			mu.Lock()
			defer mu.Unlock()
			listings++
			list.Breakpoints = []api.Breakpoint{}
			for _, id := range standing {
				list.Breakpoints = append(list.Breakpoints, api.Breakpoint{ID: id, Owner: fmt.Sprint("user", id)})
			}
			return list
		})
		answerWith(o.mux, api.Clear, func(request api.ClearRequest) api.BreakpointList {
			mu.Lock()
			defer mu.Unlock()
			standing, listings = slices.DeleteFunc(standing, func(id int) bool { return id == request.ID }), 0
			return api.BreakpointList{}
		})
	})
	awaitTwoListings := func() { // the page has drawn the first before it asks for the second
		rig.Until(t, "the page has drawn the list anew", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return len(standing) < 2 && listings >= 2
		})
	}
	s.open("")
	s.shows("#breakpoints", "user2")
	centre := evaluate[[]float64](s.browser, "(r => [r.x + r.width/2, r.y + r.height/2])(document.querySelector('#breakpoints button').getBoundingClientRect())")
	s.do(chromedp.MouseEvent("mouseMoved", centre[0], centre[1]), chromedp.MouseClickXY(centre[0], centre[1]))
	awaitTwoListings()
	s.do(chromedp.MouseClickXY(centre[0], centre[1]))
	equal(t, "what is under the pointer", evaluate[string](s.browser, fmt.Sprintf("document.elementFromPoint(%v, %v).ariaLabel", centre[0], centre[1])), "Breakpoint 1 is cleared")
	s.do(chromedp.MouseEvent("mouseMoved", 0, 0))
	rig.Until(t, "its row has gone", func() bool { return !strings.Contains(s.text("#breakpoints"), "user1") })
	inOrder(t, s.text("#breakpoints"), "user2")
}
