package frontend

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/web"
	"lull.example/lull/internal/ticket"
)

func TestThePageShowsAHitToAColleague(t *testing.T) {
	s := startShop(t)
	b := openBrowser(t)
	s.Do("break", "pricing", quoteLocation)
	price := s.order(6)
	s.Do("wait")
	words := strings.Fields(s.Do("stack"))
	b.do(chromedp.Navigate(words[len(words)-1]))

	b.enter("#ticket", "nonsense")
	b.shows("form", "not a whole ticket")
	b.enter("#ticket", ticket.Ticket{Address: "a:1", Secret: "made-up"}.String())
	b.shows("form", "lull invite")
	rig.Until(t, "the made-up ticket is refused", func() bool { return b.count("form .warning") == 1 && !strings.Contains(b.text("form"), "not a whole") })
	b.enter("#ticket", strings.TrimSpace(s.Do("invite", "--user", "olga", "--role", "look")))

	b.shows("header", "Paused", "held by admin", " min ", "olga (look)")
	b.shows("#stack", "pricing-1", "main.quote", "called by checkout-1", "library frames", "untraced")
	b.shows("#source .current", "// QUOTE")
	b.shows(".tree", "checkout-1", "pricing-1")
	b.shows("#variables", "cents = 42")
	b.click("#variables summary", "squares")
	b.shows("#variables", "[9] = 81")
	shown := b.count(".variable")
	b.click("#variables button", "more")
	rig.Until(t, "the next page is shown", func() bool { return b.count(".variable") > shown })

	b.click(".frame", "main.checkout")
	b.shows("#source .current", "// CALL")
	b.enter("#expression", "o.Customer")
	b.shows("#result", "<img src=x>")
	equal(t, "the number of images that a value made", b.count("img"), 0)

	b.click("nav a", "Fleet")
	b.shows("#timeline", "h2", "local")
	b.click("#groups button", "pricing")
	b.shows("#group-processes", "pricing-1")
	s.Do("continue")
	equal(t, "the price", price(), "43")
	b.shows("header", "Running")
	b.click("#hits a", quoteLocation)
	b.shows("#hit", "A recording", "cents = 42")

	s.Do("clear", "--all")
	s.Do("break", "pricing", quoteLocation, "--record", "1")
	equal(t, "the price of a recorded order", s.order(2)(), "15")
	b.click("nav a", "Fleet")
	b.shows("#hits", "snapshot")
	b.do(chromedp.Navigate(strings.Split(words[len(words)-1], "#")[0] + "#/hit/" + rig.Ask[api.HitList](s.User, "hits", "--last", "1").Hits[0].ID))
	b.shows("#hit", "Step 0 of 1", "cents = 14")
	b.click("#steps a", "Forward")
	b.shows("#hit", "Step 1 of 1", "cents = 15")

	s.Do("revoke", "olga")
	b.shows("form", "revoked")
	equal(t, "whether any of the fleet is still shown", strings.Contains(b.text("body"), "pricing"), false)
}

// serveMadeUpFleet serves the page with a fleet that is too large to start in a test.
func serveMadeUpFleet(t *testing.T, processes, groups, hosts int) string {
	state := api.FleetState{Version: 1, State: api.Paused, Holds: []api.Hold{{Owner: "dana", Reason: "paused by hand", Expires: time.Now().Add(time.Hour)}}}
	status := api.Status{FleetState: state, Clock: api.Clock{Rate: 0.8, LagSeconds: 754, Brake: "host-3"}}
	var timeline api.Timeline
	for i := range hosts {
		name := fmt.Sprint("host-", i)
		status.Hosts = append(status.Hosts, api.Host{Name: name, Silent: i == 7})
		timeline.Hosts = append(timeline.Hosts, api.HostStop{Host: name, StopMS: 3 + 40/float64(1+i*7%hosts), OffsetMS: float64(i%9) / 4})
	}
	for i := range processes {
		group := fmt.Sprint("group-", i%groups)
		status.Processes = append(status.Processes, api.Process{Name: fmt.Sprint(group, "-", i/groups), Group: group, Host: fmt.Sprint("host-", i%hosts), PID: 1000 + i})
	}
	mux := http.NewServeMux()
	web.Register(mux)
	answer(mux, api.WhoAmI, api.User{Name: "olga", Role: api.RoleLook})
	answer(mux, api.Watch, state)
	answer(mux, api.GetStatus, status)
	answer(mux, api.GetTimeline, timeline)
	answer(mux, api.GetHits, api.HitList{})
	answer(mux, api.GetBreakpoints, api.BreakpointList{Breakpoints: []api.Breakpoint{}})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func answer[Request, Reply any](mux *http.ServeMux, method rpc.Method[Request, Reply], reply Reply) {
	anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
	method.Handle(mux, 1<<10, anyone, func(context.Context, Request) (Reply, error) { return reply, nil })
}

func TestThePageStaysSmallWithTenThousandProcesses(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	b.do(chromedp.Navigate(serveMadeUpFleet(t, 10_000, 200, 1000)))
	start := time.Now()
	b.enter("#ticket", ticket.Ticket{Address: "a:1", Secret: "s"}.String())
	b.shows("#summary", "10,000")
	t.Logf("from typing the ticket to the whole fleet: %v; %d elements", time.Since(start), b.count("*"))
	b.shows("#hosts", "host-7", "silent", "host-3", "slows")
	b.picture("10000")
	if n := b.count("*"); n > 3500 {
		t.Errorf("the page has %d elements", n)
	}
	b.enter("input[aria-label='Filter hosts']", "host-999")
	b.click("#hosts button", "host-999")
	b.shows("#host-processes", "group-199-4")
	equal(t, "the processes listed", b.count("#host-processes tbody tr"), 10)
}
