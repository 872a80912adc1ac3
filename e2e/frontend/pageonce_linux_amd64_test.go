package frontend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"lull.example/lull/internal/api"
)

// clickAgain is the second click of a double click. It returns how many calls of some method the page has made for it.
func (b browser) clickAgain(selector, method string) int {
	return evaluate[int](b, fmt.Sprintf(`(() => {
		const fetched = [], original = fetch;
		window.fetch = (url, options) => (fetched.push(url), original(url, options));
		document.querySelector(%q).dispatchEvent(new MouseEvent("click", {bubbles: true, cancelable: true, detail: 2}));
		window.fetch = original;
		return fetched.filter(url => url === "api/%s").length;
	})()`, selector, method))
}

func TestThePageSaysWhatCameOfEachAction(t *testing.T) {
	s := startShop(t)
	tab := openBrowser(t)
	tab.logIn(s.user, "code/pricing", "olga", "admin")
	const where, set = "[name=location]", "#setting button.primary"
	try := func(name, view string, test func(b browser, s shop)) {
		t.Run(name, func(t *testing.T) {
			b, s := browser{t, tab.ctx}, s
			s.T = t
			b.run(`location.hash = "#/hits"`)
			b.shows("#filter", "Owner")
			b.run(fmt.Sprintf("location.hash = %q", "#/"+view))
			test(b, s)
		})
	}
	try("a coordinator that has seen no pause", "", func(b browser, _ shop) { b.shows("#view", "since this coordinator") })
	try("a double click", "code/pricing", func(b browser, s shop) {
		b.enter(where, quoteLocation)
		b.shows("#breakpoints", "Clear")
		equal(b.t, "the calls for a second click on Set", b.clickAgain(set, "break"), 0)
		equal(b.t, "the calls for a second click on Clear", b.clickAgain("#breakpoints button", "clear"), 0)
		b.click("#breakpoints button", "Clear")
		s.awaitBreakpoints(0)
	})
	try("a refusal in a low window", "code/pricing?file=lull.example/lull/"+shopFolder+"/shop.go&set=1&line="+fmt.Sprint(quoteLine), func(b browser, _ shop) {
		b.do(chromedp.SendKeys(chromedp.CSS("[name=condition]"), "kilo > 3"))
		b.run(`document.querySelector("#setting").scrollIntoView({block: "end"})`)
		b.click(set, "Set")
		b.shows("#setting [role=alert]", "kilo")
		const isInSight = `(e => (box => e.contains(document.elementFromPoint(box.x + 5, box.bottom - 3)))(e.getBoundingClientRect()))(document.querySelector("#setting [role=alert]"))`
		equal(b.t, "whether the refusal is in sight", evaluate[bool](b, isInSight), true)
	})
	try("a reply that is lost", "code/checkout", func(b browser, _ shop) {
		b.run(`{ const original = fetch; window.fetch = (url, options) => original(url, options).then(r => url === "api/break" ? Promise.reject(new Error()) : r) }`)
		b.click("[name=everywhere]", "")
		b.enter(where, quoteLocation)
		b.shows("#setting", "may have been set")
	})
	try("a hit in another group", "code/checkout", func(b browser, s shop) {
		s.order(1)()
		b.shows("#hits", "pricing-1")
	})
	var hit *api.Hit
	var address string
	try("a step that is over", "stop", func(b browser, s shop) {
		s.Do("break", "pricing", quoteLocation, "--times", "1")
		s.order(2)
		hit = s.Wait()
		b.shows("#variables", "cents = 14")
		s.Do("next")
		b.shows("#variables", "cents = 15")
		address = evaluate[string](b, "location.href")
		s.Do("continue")
		b.shows("#hit", "last seen")
		b.click("#stack .frame", "checkout")
		b.shows("#hit", "the end of a step is not stored")
	})
	try("a stop's address", "", func(b browser, _ shop) {
		inOrder(b.t, address, hit.ID)
		b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(address))
		b.shows("#variables", "cents = 14")
	})
	try("a revoked user's expressions", "hit/"+hit.ID, func(b browser, s shop) {
		b.enter("#expression", "cents + 1000")
		b.shows("#result", "1014")
		s.Do("revoke", "olga")
		b.enter("#ticket", strings.TrimSpace(s.Do("invite", "--user", "sam")))
		b.shows("#user", "sam")
		b.shows("#variables", "cents = 14")
		equal(b.t, "the expressions", b.text("#result"), "")
	})
}
