package frontend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// ask fills in the form beside the step buttons.
func (b browser) ask(what, text string) {
	b.t.Helper()
	b.run(fmt.Sprintf("{ const s = document.querySelector('[name=ask]'); s.value = %q; s.dispatchEvent(new Event('change')); document.querySelector('[name=text]').value = '' }", what))
	b.enter("[name=text]", text)
	b.run("document.activeElement.blur()")
}

func TestThePageStepsAPrivateCopy(t *testing.T) {
	s := startShop(t)
	start, b := s.snapshotAtCents(s.user), openBrowser(t)
	b.logIn(s.user, "hits", "sam", "snapshot")
	b.pointAt("#hits a", centsLocation)
	b.shows("#source .current", "cents := 7")
	b.pointAt("#stepping button", "Back")
	b.shows("#stepping", "nothing before it was kept")
	b.keys(kb.F10)
	b.shows("#basis", "happened")
	b.shows("#source .current", "// QUOTE")
	b.shows("#variables", "cents = 42")
	b.enter("#expression", "len(role) + 0") // whose letters are no steps
	b.shows("#result", "= 7 (earlier)")
	b.enter("#expression", "terms")
	b.click("#result summary", "terms")
	b.shows("#result", "terms (earlier) =", "[0] (earlier) =")

	b.ask("set", "cents = 1000")
	b.shows("#basis", "what-if")
	b.keys("n")
	b.shows("#variables", "cents = 1001 (what-if)")
	b.keys("bbn") // none is lost, however quick
	b.shows("#variables", "cents = 43")
	b.shows("#basis", "happened")
	b.ask("changed", "cents")
	b.shows("#stepping", "which is 42 and becomes 43")
	b.do(chromedp.Reload())
	b.shows("#source .current", "// QUOTE")

	b.ask("until", fmt.Sprint("shop.go:", replyLine+1))
	b.shows("#basis", "predicted", "may differ from where it")
	b.shows("#variables", "quantity = 6 (predicted)")
	b.pointAt("#stepping button", "Next")
	b.shows("h1", "checkout-1")
	b.shows("#output", "pricing-1 would send", "200 OK")
	b.fits("private")
	b.do(chromedp.EmulateViewport(700, 860))
	b.fits("private")
	b.run("history.back()")
	b.shows("#hits", centsLocation)

	b.pointAt("#user button", "Log out")
	b.shows("#view", "Paste your ticket")
	b.logIn(s.user, "hit/"+start, "olga", "look")
	b.shows("#variables", "quantity = 6")
	equal(t, "the number of step buttons for the role look", b.count("#stepping"), 0)
}

// stopByPage sets a stop at the quote, sends an order, and opens the hit.
func (s shop) stopByPage(b browser) (price func() string) {
	b.click("nav a", "Code")
	b.click("#groups a", "pricing")
	b.click("#files a", "shop.go")
	b.pointAt(".line", "// QUOTE")
	b.pointAt(".choices label", "stop")
	b.pointAt("#setting button", "Set stop")
	b.shows("#outcome", "waits in 1 process")
	price = s.order(6)
	b.pointAt("#outcome a", "Open the hit")
	b.shows("#stepping", "The whole fleet waits for you")
	return price
}

func TestThePageStopsStepsAndContinues(t *testing.T) {
	s := startShop(t)
	b := openBrowser(t)
	b.logIn(s.user, "", "dana", "debug")
	price := s.stopByPage(b)
	b.pointAt("#stepping button", "Next")
	b.shows("#variables", "cents = 43")
	b.do(chromedp.Reload())
	b.shows("#stepping", "The whole fleet waits for you")
	b.keys("o")
	b.shows("#source .current", "fmt.Fprint(w, quote")
	b.fits("live")
	b.pointAt("#continue", "Continue")
	equal(t, "the price", price(), "43")

	b.do(chromedp.Navigate("https://" + s.status().Address))
	price = s.stopByPage(b)
	b.pointAt("#stepping button", "Keep as a snapshot")
	equal(t, "the price of a kept stop", price(), "43")
	b.shows("#stepping", "Back")
	b.keys("n")
	b.shows("#basis", "happened")

	// A colleague's hold is not the page's to end.
	s.Do("break", "pricing", quoteLocation, "--times", "1")
	price = s.order(1)
	s.Wait()
	b.pointAt("#state a", quoteLocation)
	b.shows("#variables", "cents = 7")
	equal(t, "the number of buttons at another's stop", b.count("#continue, #stepping"), 0)
	s.Do("continue")
	equal(t, "the colleague's price", price(), "8")
}

func TestATabThatVanishesLetsTheFleetGoAndItsStopIsKept(t *testing.T) {
	s := startShop(t)
	b := openBrowser(t)
	b.logIn(s.user, "", "dana", "debug")
	price := s.stopByPage(b)
	b.run("sessionStorage.clear()") // as closing the tab does
	b.do(chromedp.Navigate("about:blank"))
	equal(t, "the price", price(), "43")
	equal(t, "the fleet's state", s.status().State, api.Running)
	b.do(chromedp.Navigate("https://" + s.status().Address))
	b.pointAt("#state a", "Open the kept stop")
	b.shows("#variables", "cents = 42")
	b.pointAt("#stepping button", "Next")
	b.shows("#variables", "cents = 43")
}

func TestThePagesListKeepsItsPlaceAndShowsOnlyAppliedFilters(t *testing.T) {
	s := startShop(t)
	capture := func(count int) {
		for range count {
			id := rig.Ask[api.Breakpoint](s.User, "break", "pricing", quoteLocation, "--capture", "--times", "1").ID
			s.order(1)()
			rig.Until(t, "it is listed", func() bool { return len(rig.Ask[api.HitList](s.User, "hits", "--breakpoint", fmt.Sprint(id)).Hits) > 0 })
		}
	}
	capture(20)
	b := openBrowser(t)
	b.do(chromedp.EmulateViewport(1000, 400))
	b.logIn(s.user, "hits", "olga", "look")
	const row = "#hits tr:nth-child(15) a"
	b.pointAt(row, quoteLocation)
	b.shows("#variables", "cents = 7")
	opened := evaluate[string](b, "location.hash")
	capture(3)
	b.run("history.back()")
	b.shows("#view", "Show newer hits")
	equal(t, "the row that was opened", evaluate[string](b, fmt.Sprintf("document.querySelector(%q).hash", row)), opened)
	equal(t, "whether it has the focus, in sight", evaluate[bool](b, fmt.Sprintf("(a => a === document.activeElement && scrollY > 0 && a.getBoundingClientRect().bottom < innerHeight)(document.querySelector(%q))", row)), true)
	b.click("button", "Show newer hits")
	rig.Until(t, "all are listed", func() bool { return b.count("#hits tbody tr") == 23 })

	owner := func() string { return evaluate[string](b, "document.querySelector('[name=owner]').value") }
	b.do(chromedp.SendKeys(chromedp.CSS("[name=owner]"), "nobody"))
	b.shows("#filter", "Not applied yet")
	b.click("#filter a", "All")
	equal(t, "the owner after All", owner(), "")
	b.enter("[name=owner]", "nobody")
	b.shows("#hits", "No hits match")
	equal(t, "whether an applied filter is called otherwise", strings.Contains(b.text("#filter"), "Not applied"), false)
	b.do(chromedp.SendKeys(chromedp.CSS("[name=group]"), "typed"))
	b.run("history.back()")
	b.shows("#hits", quoteLocation)
	equal(t, "the filters after Back", owner()+evaluate[string](b, "document.querySelector('[name=group]').value"), "")
	b.run("location.hash = '#/requests?older=750'")
	rig.Until(t, "an age that only the address has is shown", func() bool {
		return evaluate[string](b, "document.querySelector('[name=older]')?.selectedOptions[0]?.text ?? ''") == "over 750 ms"
	})
}
