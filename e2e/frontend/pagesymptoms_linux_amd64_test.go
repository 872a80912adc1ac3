package frontend

import (
	"net"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"lull.example/lull/e2e/rig"
)

func TestThePageStartsFromASymptom(t *testing.T) {
	s := startShop(t)
	b := openBrowser(t)
	b.do(chromedp.EmulateViewport(700, 860))
	deaf := rig.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer deaf.Close()
	s.write("pricing.address", deaf.Addr().String())
	stuck := s.order(4)
	b.logIn(s.user, "requests?older=100", "sam", "snapshot")
	b.shows("#requests", "GET /", "main.checkout", "checkout-1")
	b.fits("requests")
	b.pointAt("#requests button", "Snapshot")
	b.shows("#source .current", "// CALL")
	b.shows("#variables", "Quantity: 4")
	if heading := b.text(".heading"); strings.Contains(heading, "moved on") {
		t.Errorf("the request is still stuck, but the page says %q", heading)
	}
	rig.Check(t, deaf.Close())
	stuck()

	b.run("location.hash = '#/code/checkout'")
	b.do(chromedp.SendKeys(chromedp.CSS("[name=location]"), "error"), chromedp.SendKeys(chromedp.CSS("[name=requests]"), "bb"))
	b.enter("[name=pair]", "quantity=6")
	b.shows("#outcome", "at error waits")
	b.shows("#breakpoints", "query quantity=6")
	s.order(5)()
	s.order(6)()
	b.pointAt("#outcome a", "Open the hit")
	b.shows(".heading", "502")
	b.pointAt(".tabs a", "Calls")
	b.pointAt("#calls summary", "GET")
	b.shows("#calls [open]", "checkout-1 called", "refused")
	if row := b.text("#calls summary code"); !strings.HasPrefix(row, "GET /") {
		t.Errorf("a call's row is %q, so a narrow window cuts off its path", row)
	}
	b.fits("calls")

	s.Do("pause", "--reason", "a long look")
	b.pointAt("nav a", "Fleet")
	b.shows("#costs", "admin", "a hold, a long look")
	b.shows("#rate", "from 0.00×")
	b.fits("clock")
	s.Do("continue")
	b.click("#groups button", "pricing")
	b.click("button", "Snapshot it now")
	b.shows("#stack", "pricing-1", "main.main")
}

func TestThePageFindsAnErrorInAnyGroup(t *testing.T) {
	s := startShop(t)
	s.awaitMembers()
	b := openBrowser(t)
	s.write("pricing.address", "127.0.0.1:0") // nothing listens there, so checkout fails
	b.logIn(s.user, "code/pricing", "sam", "snapshot")
	b.pointAt("#setting label", "in every group")
	b.enter("[name=location]", "error")
	b.shows("#outcome", "at error waits in 2 processes")
	s.order(6)()
	b.pointAt("#outcome a", "Open the hit")
	b.shows(".heading", "An error in checkout-1")
	b.shows("#source .current", "http.StatusBadGateway")
	b.pointAt("#stack .frame", "lullHandlerError")
	b.shows("#variables", "502")
	b.shows("#hit", "This frame is lull's own")
}
