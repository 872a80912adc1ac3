package frontend

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestThePageOpensWhatItHasFoldedAndBackFindsItSo(t *testing.T) {
	s := newStage(t)
	requests, members := api.RequestList{Cycles: [][]string{}, Unlisted: []api.Unlisted{}}, api.GoroutineIDs{Process: "front-1"}
	for id := range int64(22) {
		members.IDs = append(members.IDs, 100+id)
		requests.Requests = append(requests.Requests, api.Request{ID: fmt.Sprint("r", id), Through: []string{"front"}})
	}
	answer(s.mux, api.GetRequests, requests)
	answer(s.mux, api.GetGoroutines, api.GoroutineList{Stacks: []api.GoroutineStack{{Frames: madeUpFrames, Count: 22, Members: []api.GoroutineIDs{members}}}})
	s.open("requests")
	s.click("#requests summary", "and 21 more")
	s.shows("#requests", "r21")

	s.run(`location.hash = "#/hit/a?tab=goroutines"`)
	s.click(".ids summary", "and 2 more")
	s.run(`document.querySelector(".goroutine > details").addEventListener("toggle", () => { window.hasToggled = true })`)
	s.click(".goroutine summary", "main.order")
	rig.Until(t, "the row has opened", func() bool { return evaluate[bool](s.browser, "Boolean(window.hasToggled)") })
	s.click(".ids a", "121")
	s.shows("#stack", "main.order")
	s.run("history.back()")
	s.shows(".goroutine > details[open]", "main.order")
}

func TestArrowKeysInAStackAddNothingToTheHistory(t *testing.T) {
	s := newStage(t)
	s.override(func(o stage) {
		answer(o.mux, api.GetStack, api.Stack{Frames: []api.Frame{madeUpFrames[0], {Process: "front-1", Function: "main.serve", File: "main.go", Line: 9}}})
	})
	s.open("hit/a")
	s.shows("#stack", "main.serve")
	before := evaluate[int](s.browser, "history.length")
	s.run(`document.querySelector("#stack :checked").focus()`)
	s.keys(kb.ArrowDown)
	rig.Until(t, "the address names the frame", func() bool { return strings.Contains(evaluate[string](s.browser, "location.hash"), "frame=1") })
	equal(t, "the length of the history", evaluate[int](s.browser, "history.length"), before)
}

func TestTheWordOnAnEndedHoldGoesWhenItsUserMovesOn(t *testing.T) {
	s := newStage(t)
	var state atomic.Pointer[api.FleetState]
	running := &api.FleetState{Version: 1, State: api.Running}
	state.Store(running)
	s.override(func(o stage) {
		answerWith(o.mux, api.Watch, func(api.WatchRequest) api.FleetState { return *state.Load() })
	})
	s.open("hit/a")
	state.Store(&api.FleetState{Version: 2, State: api.Paused, Holds: []api.Hold{{Owner: "dana"}}})
	s.shows("header", "held by dana")
	state.Store(running)
	s.shows("header", "dana continued")
	s.click("header nav a", "Hits")
	s.shows("#filter", "Owner")
	equal(t, "the state", s.text("#state"), "Running")
}

// override puts some answers in front of the stage's own.
func (s stage) override(add func(stage)) {
	front := http.NewServeMux()
	front.Handle("/", s.mux)
	add(stage{mux: front})
	s.trouble.Store(new(http.HandlerFunc(front.ServeHTTP)))
}
