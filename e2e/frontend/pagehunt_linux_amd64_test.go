package frontend

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/hitlog"
)

// logIn opens a view of a fleet's page as a new user.
func (b browser) logIn(admin user, view, name, role string) {
	b.t.Helper()
	b.do(chromedp.Navigate("https://" + admin.status().Address + "/#/" + view))
	b.enter("#ticket", strings.TrimSpace(admin.Do("invite", "--user", name, "--role", role)))
	b.shows("#user", name)
}

// hands are one way to work the page.
type hands struct {
	press   func(selector, text string)       // a link or a button
	focus   func(selector string)             // a box to type in
	pick    func(list, selector, text string) // a line, a frame or a kind
	confirm func()                            // a line that was picked
}

func (b browser) mouse() hands {
	return hands{
		press:   b.pointAt,
		focus:   func(selector string) { b.pointAt(selector, "") },
		pick:    func(_, selector, text string) { b.pointAt(selector, text) },
		confirm: func() {},
	}
}

func (b browser) keyboard() hands {
	return hands{
		press: func(selector, text string) { b.pressUntil(kb.Tab, selector, text); b.keys(kb.Enter) },
		focus: func(selector string) { b.pressUntil(kb.Tab, selector, "") },
		pick: func(list, selector, text string) {
			b.pressUntil(kb.Tab, list, "")
			b.pressUntil(kb.ArrowDown, selector, text)
		},
		confirm: func() { b.keys(kb.Enter) },
	}
}

func TestThePageAloneFindsAValueInACaller(t *testing.T) {
	s := startShop(t)
	s.Do("break", "checkout", fmt.Sprint("shop.go:", callLine), "--log", "{o.Quantity} ordered")
	// A goroutine that is on a core at a fork has no stack. So both connections are made now, and main accepts none during a snapshot.
	s.order(1)()
	theirs := new(http.Transport)
	var customers sync.WaitGroup
	t.Cleanup(customers.Wait)
	customers.Go(func() {
		for ; t.Context().Err() == nil; notify.Sleep(t.Context(), 50*time.Millisecond) {
			s.orderBy(theirs, 1)()
		}
	})
	b := openBrowser(t)
	for _, width := range []int64{1400, 700} {
		for name, with := range map[string]hands{"mouse": b.mouse(), "keyboard": b.keyboard()} {
			t.Log("by", name, "at", width)
			b.do(chromedp.EmulateViewport(width, 860))
			b.logIn(s.user, "", fmt.Sprint(name, width), "snapshot")
			s.hunt(b, with)
			with.press("#user button", "Log out")
			b.shows("#view", "Paste your ticket")
		}
	}
}

func (s shop) hunt(b browser, with hands) {
	b.shows("#hits", "1 ordered")
	b.fits("fleet")
	with.press("nav a", "Code")
	with.press("#groups a", "pricing")
	with.press("#files a", "shop.go")
	with.pick("#source button", ".line", "// QUOTE")
	with.confirm()
	with.pick(".choices", ".choices label", "snapshot")
	with.focus("[name=condition]")
	b.fits("code")
	b.keys("quantity == 6\r")
	b.shows("#outcome", quoteLocation+" waits in 1 process")
	equal(b.t, "the price", s.order(6)(), "43")
	with.press("#outcome a", "Open the hit")
	b.shows("#variables", "cents = 42")
	with.pick("#stack input", ".frame", "main.checkout")
	b.shows("#source .current", "// CALL")
	with.press("#variables summary", "main.order")
	b.shows("#variables", "Quantity = 6")
	b.fits("hit")

	with.press(".tabs a", "Globals")
	b.shows("#globals", `main.role = "pricing"`)
	equal(b.t, "whether libraries' globals are listed", strings.Contains(b.text("#globals"), "bufio."), false)
	with.press("#processes a", "checkout-1")
	b.shows("#globals", `main.role = "checkout"`)
	with.press(".tabs a", "Goroutines")
	with.focus("[aria-label='Filter goroutines']")
	b.run("document.activeElement.select()")
	b.keys("main.main")
	b.shows("#goroutines", "1 goroutine with 1 stack")
	b.fits("goroutines")
	with.press(".ids a", "")
	b.shows("#source .current", "http.Serve")

	with.press("nav a", "Code")
	b.shows("#outcome", "was hit")
	with.pick("#source button", ".line", "return cents")
	with.confirm()
	with.pick(".choices", ".choices label", "logpoint")
	with.focus("[name=log]")
	b.keys("{cents\r")
	b.shows("#setting [role=alert]", "{")
	b.keys("} <b>cents\r")
	b.shows("#hits", "8 <b>cents")
	b.shows("#outcome", "List the messages")
	with.press("#breakpoints button", "Clear")
	b.shows("#breakpoints", "None.")
}

func TestThePageKeepsTheUsersPlace(t *testing.T) { keepPlace(t, func(browser) {}, func(browser) {}) }

func TestThePageKeepsVariablesThatItWasReadingAgain(t *testing.T) {
	const hold = `{ const send = fetch, held = new Promise(go => { window.release = go });
		window.fetch = async (url, options) => { if (/locals|eval|expand/.test(url)) await held; return send(url, options) } } 0`
	keepPlace(t, func(b browser) { b.run(hold) }, func(b browser) { b.run("release()") })
}

func keepPlace(t *testing.T, beforeStep, afterCrash func(browser)) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	b := openBrowser(t)
	s := d.openShop()
	s.Do("break", "pricing", quoteLocation, "--times", "1")
	price := s.order(6)
	hit := s.Wait()
	b.logIn(s.user, "hit/"+hit.ID, "olga", "look")
	b.click(".frame", "main.checkout")
	b.click("#variables summary", "main.order")
	b.enter("#expression", "o.Quantity * 2")
	b.shows("#result", "= 12")
	b.click("a", "Follow admin's steps")
	b.shows("#hit", "This view follows", "= 12", "// CALL", "Quantity = 6") // the box below them is then in its place
	b.pointAt("#expression", "")
	b.keys("o.Cust")
	frame := func() string { return evaluate[string](b, "location.hash.split('frame=')[1]") }
	isInPlace := func(quantity int) {
		t.Helper()
		b.shows("#variables", fmt.Sprint("Quantity = ", quantity), fmt.Sprint("o.Quantity * 2 = ", 2*quantity))
		b.shows(".frame:has(:checked)", frame()+"\nmain.checkout")
		equal(t, "what has the focus", evaluate[string](b, "document.activeElement.value ?? 'nothing'"), "o.Cust")
	}

	first := frame()
	s.Do("set", "o.Quantity = 7", "--frame", first)
	isInPlace(7)
	beforeStep(b)
	s.Do("stepout")
	b.shows("h1", "main.price")
	isInPlace(7)
	equal(t, "whether the frame has kept its number", frame() == first, false)

	d.fleet.Coordinator.Crash()
	afterCrash(b)
	b.shows("header", "No answer")
	rig.Check(t, d.fleet.Coordinator.Restart())
	b.shows("header", "Running", " ended", "its coordinator") // in the page's words until the host has reported the stop that it kept
	b.shows("#hit", "how it was last seen", "Dimmed values were read earlier")
	isInPlace(7)
	equal(t, "the price", price(), "43")

	b.run("history.back()")
	b.shows("#hit", "A recording")
	b.do(chromedp.Reload())
	b.shows(".frame:has(:checked)", first+"\nmain.checkout")

	b.run("Date.now = () => 0")
	s.Do("pause", "--for", "10m")
	b.shows("header time", "9 min")
	s.Do("continue")
	b.shows("header", "admin continued")
}

// openShop starts the shop's services on the depot's first host.
func (d *depot) openShop() shop {
	program := rig.Program(rig.Lull(), shopFolder, "--debug-main", "-trimpath")
	for _, group := range []string{"pricing", "checkout"} {
		rig.Must(d.fleet.Hosts[0].Launch(group, group, program, group, d.dir))
		rig.Until(d.T, group+" listens", func() bool { return d.read(group+".address") != "" })
	}
	return shop{d.user}
}

func TestThePageOpensALongString(t *testing.T) {
	s := startShop(t)
	b := openBrowser(t)
	s.Do("break", "pricing", quoteLocation)
	s.order(6)
	b.logIn(s.user, "hit/"+s.Wait().ID, "olga", "look")
	b.enter("#expression", "terms")
	b.click("#result summary", "terms")
	b.click("#result details details summary", "more")
	b.shows("#result .whole", strings.Repeat("No refunds. ", 500)+"The end.")
}

func TestThePageSearchesEveryHit(t *testing.T) {
	s := newStage(t)
	tx, log := store.Memory{}.Tx(), hitlog.Log{Limits: hitlog.Limits{Hits: 1 << 20}, Run: 1}
	var lock sync.Mutex
	add := func(hit api.Hit) {
		lock.Lock()
		defer lock.Unlock()
		hit.ID, hit.File = fmt.Sprint(hit.Line), "main.go"
		log.Add(tx, "", hitlog.Record{Hit: hit})
	}
	rare := api.Hit{Line: 1, Kind: api.HitCapture, Breakpoint: 7, Owner: "olga", Group: "back", Process: "back-1", Trace: "4bf9"}
	add(rare)
	for line := 2; line <= 6000; line++ {
		add(api.Hit{Line: line, Kind: api.HitLog, Breakpoint: 8, Owner: "dana", Group: "front", Process: "front-1"})
	}
	answerWith(s.mux, api.GetHits, func(r api.HitsRequest) api.HitList {
		lock.Lock()
		defer lock.Unlock()
		filter := hitlog.Filter{Owner: r.Owner, Breakpoint: r.Breakpoint, Trace: r.Trace, Group: r.Group, Process: r.Process, Kind: r.Kind}
		return filter.PageBack(tx, r.After, r.Before, r.Latest)
	})
	s.open("hits")
	for name, value := range map[string]string{"breakpoint": "7\r", "owner": "olga\r", "group": "back\r", "process": "back-1\r", "trace": "4bf9\r", "kind": "c"} {
		s.shows("#hits tbody tr", "main.go:6000")
		s.do(chromedp.SendKeys(chromedp.CSS("[name="+name+"]"), value))
		s.shows("#hits tbody tr", "back-1")
		equal(t, "the number of hits by "+name, s.count("#hits tbody tr"), 1)
		s.run("history.back()")
	}
	s.shows("#hits tbody tr", "main.go:6000")
	rare.Line = 6001
	add(rare)
	s.shows("#hits tbody tr", "main.go:6001")
	s.shows("#hits tbody tr:last-child", "main.go:5952")
	s.click("a", "Older")
	s.shows("#hits tbody tr", "main.go:5951")
	s.click("a", "Only mine")
	s.shows("#hits tbody tr:nth-child(2)", "back-1")
	s.run("location.hash = '#/hits?breakpoint=x'")
	s.shows("#view", "breakpoint must be a whole number")
}
