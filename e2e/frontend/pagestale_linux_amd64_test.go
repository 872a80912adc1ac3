package frontend

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/web"
	"lull.example/lull/internal/ticket"
)

func TestThePageFollowsAnOpenStop(t *testing.T) {
	s := startShop(t)
	b := openBrowser(t)
	s.Do("break", "pricing", quoteLocation, "--times", "1")
	price := s.order(6)
	hit := s.Wait()
	page := "https://" + s.status().Address + "/#/"
	b.do(chromedp.Navigate(page + "hit/" + hit.ID))
	b.enter("#ticket", strings.TrimSpace(s.Do("invite", "--user", "olga", "--role", "look")))
	b.shows("#hit", "stopped here", "cents = 42")
	s.Do("set", "cents = 50")
	b.shows("#hit", "cents = 50")
	s.Do("next")
	b.shows("#hit", "A recording")
	b.click("header a", "shop.go")
	b.shows("#hit", "stopped here", "cents = 51")
	s.Do("continue")
	equal(t, "the price", price(), "51")
	rig.Until(t, "the stop is no longer shown", func() bool { return !strings.Contains(b.text("#hit"), "stopped here") })
}

// A stage is the page in a browser, with a coordinator whose answers a test chooses.
type stage struct {
	browser
	mux *http.ServeMux
	url string
	// trouble, if it is set, handles every call.
	trouble *atomic.Pointer[http.HandlerFunc]
}

var madeUpFrames = []api.Frame{{Process: "front-1", Function: "main.order", File: "main.go", Line: 1}}

// newStage answers what the header and a hit's view ask, but for expressions.
func newStage(t *testing.T) stage {
	t.Parallel()
	s := stage{browser: openBrowser(t), mux: http.NewServeMux(), trouble: new(atomic.Pointer[http.HandlerFunc])}
	web.Register(s.mux)
	answer(s.mux, api.WhoAmI, api.User{Name: "olga", Role: api.RoleLook})
	answer(s.mux, api.Watch, api.FleetState{Version: 1, State: api.Running})
	answer(s.mux, api.GetStack, api.Stack{Frames: madeUpFrames, Lacks: []string{"back-1 was not copied"}})
	answer(s.mux, api.GetTree, api.Call{Frames: madeUpFrames, Calls: []api.Call{{Frames: madeUpFrames, Tie: api.StartedBy}}})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if trouble := s.trouble.Load(); trouble != nil {
			(*trouble)(w, r)
		} else {
			s.mux.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s stage) open(view string) {
	s.do(chromedp.Navigate(s.url + "/#/" + view))
	s.enter("#ticket", ticket.Ticket{Address: "a:1", Secret: "s"}.String())
	s.shows("header", "Running")
}

func answerWith[Request, Reply any](mux *http.ServeMux, method rpc.Method[Request, Reply], reply func(Request) Reply) {
	anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
	method.Handle(mux, 1<<10, anyone, func(_ context.Context, request Request) (Reply, error) { return reply(request), nil })
}

func TestThePageMarksACallThatWasOnlyStarted(t *testing.T) {
	s := newStage(t)
	s.open("hit/a")
	s.shows(".tree li li", "only started by the request above")
	equal(t, "the number of marks", s.count(".tree .warning"), 1)
}

func TestThePageSaysWhatIsLacking(t *testing.T) {
	s := newStage(t)
	answer(s.mux, api.GetStatus, api.Status{Processes: []api.Process{{Name: "front-1", Group: "front", Warning: "it may notice a pause"}}})
	answer(s.mux, api.GetTimeline, api.Timeline{})
	answer(s.mux, api.GetBreakpoints, api.BreakpointList{Breakpoints: []api.Breakpoint{{
		BreakpointSpec: api.BreakpointSpec{HitCondition: ">= 5"},
		Unarmed:        []api.Unarmed{{Process: "front-2", Reason: "stripped"}}, Warning: "hits are captured",
	}}})
	s.open("hit/a")
	s.shows("#hit", "back-1 was not copied")
	s.click("nav a", "Fleet")
	s.shows("#overview", "not armed in front-2: stripped", "hits are captured", ">= 5")
	s.click("#groups button", "front")
	s.shows("#group-processes", "it may notice a pause")
}

func TestThePageSaysThatTheCoordinatorHangs(t *testing.T) {
	s := newStage(t)
	s.open("hit/a")
	s.trouble.Store(new(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })))
	s.shows("header", "No answer")
}

func TestThePageRecoversFromAnOutage(t *testing.T) {
	s := newStage(t)
	s.open("")
	s.trouble.Store(new(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })))
	s.shows("header", "No answer")
	s.run("location.hash = '#/hit/a'")
	s.shows("#hit", "does not answer")
	s.trouble.Store(nil)
	s.shows("#hit", "main.order")
}

func TestThePageSaysWhyAHoldEnded(t *testing.T) {
	s := newStage(t)
	s.open("")
	become := func(state api.FleetState) {
		mux := http.NewServeMux()
		answer(mux, api.Watch, state)
		s.trouble.Store(new(http.HandlerFunc(mux.ServeHTTP)))
	}
	held := api.FleetState{State: api.Paused, Holds: []api.Hold{{Owner: "dana"}}}
	become(held)
	s.shows("header", "held by dana")
	s.trouble.Store(new(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })))
	s.shows("header", "No answer")
	s.trouble.Store(nil)
	s.shows("header", "Running", "No pause outlasts its coordinator")

	become(held)
	s.shows("header", "held by dana")
	become(api.FleetState{State: api.Running, Notice: "the hold ended: it expired"})
	s.shows("header", "it expired")
	become(api.FleetState{State: api.Paused}) // for a colleague's snapshot, which clears the notice
	s.shows("header", "Paused", "it expired")
}

func TestThePageNamesASlowAnswerAsItWasAsked(t *testing.T) {
	s := newStage(t)
	typed := make(chan struct{})
	answerWith(s.mux, api.Eval, func(api.EvalRequest) api.Variable {
		select {
		case <-typed:
		case <-t.Context().Done():
		}
		return api.Variable{Value: "7"}
	})
	s.open("hit/a")
	s.enter("#expression", "total")
	s.run("document.querySelector('#expression').value = 'other'")
	close(typed)
	s.shows("#result", "= 7")
	equal(t, "the answer", s.text("#result"), "total = 7")
}

func TestThePageEndsInEveryTabAtARevocation(t *testing.T) {
	s := newStage(t)
	s.open("hit/a")
	s.shows("#hit", "main.order")
	ctx, cancel := chromedp.NewContext(s.ctx)
	defer cancel()
	other := browser{t, ctx}
	other.do(chromedp.Navigate(s.url + "/#/hit/a"))
	other.shows("#hit", "main.order")
	s.trouble.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })))
	for _, tab := range []browser{other, s.browser} {
		tab.shows("#view", "Paste your ticket")
	}
}

func TestThePageKeepsAHitUnderThePointer(t *testing.T) {
	s := newStage(t)
	var asked atomic.Int64
	answerWith(s.mux, api.GetHits, func(api.HitsRequest) (list api.HitList) {
		i := asked.Add(1) // each answer has a new hit, which goes on top
		list.Hits = []api.Hit{{ID: fmt.Sprint(i), Kind: api.HitCapture, File: "main.go", Line: int(i), Time: time.Unix(i, 0)}}
		return list
	})
	s.open("")
	s.shows("#hits a", "main.go")
	centre := rig.Must(chromedp.Run(s.ctx, chromedp.Evaluate[[]float64]("(r => [r.x + r.width/2, r.y + r.height/2])(document.querySelector('#hits a').getBoundingClientRect())")))
	s.do(chromedp.MouseEvent("mouseMoved", centre[0], centre[1]))
	rig.Until(t, "the pointer is on a hit", func() bool { return s.count("#hits a:hover") == 1 })
	aimed, before := s.text("#hits a:hover"), asked.Load()
	rig.Until(t, "more hits have come", func() bool { return asked.Load() >= before+2 })
	s.do(chromedp.MouseClickXY(centre[0], centre[1]))
	s.shows("#hit", "main.order")
	equal(t, "the hit that was opened", "main.go:"+rig.Must(chromedp.Run(s.ctx, chromedp.Evaluate[string]("location.hash.split('/')[2]"))), aimed)

	s.do(chromedp.MouseEvent("mouseMoved", 0, 0))
	s.click("nav a", "Fleet")
	s.shows("#hits", fmt.Sprint("main.go:", asked.Load()+2))
}
