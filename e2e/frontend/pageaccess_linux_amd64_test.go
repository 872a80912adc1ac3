package frontend

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/ticket"
)

func TestThePageOffersWhatARoleMayDo(t *testing.T) {
	s := startShop(t)
	b := openBrowser(t)
	s.Do("break", "pricing", quoteLocation, "--capture")
	b.logIn(s.user, "", "olga", "look")
	b.click("#breakpoints a", quoteLocation)
	b.pointAt(".line.marked", "// QUOTE")
	b.shows("#setting", "Your role is look")
	equal(t, "the number of ways to change the fleet", b.count("#setting input, #breakpoints button"), 0)

	b.click("button", "Log out")
	b.shows("#view", "Paste your ticket")
	b.enter("#ticket", strings.TrimSpace(s.Do("invite", "--user", "sam", "--role", "snapshot")))
	b.shows("#breakpoints", "admin")
	b.pointAt(".choices label", "capture")
	equal(t, "the number of ways to hold the fleet, or clear another's breakpoint", b.count("[value=record]:enabled, #breakpoints button"), 0)
	b.click("#setting button", "Set capture")
	b.shows("#outcome", "waits")
	equal(t, "the price", s.order(2)(), "15")
	b.click("#outcome a", "Open the hit")
	b.shows("#hit", "capture", "Breakpoint 2 of sam", "cents = 14")
}

// issueCertificate writes cert.pem and key.pem for loopback, and returns a client that trusts only that certificate.
func (u user) issueCertificate() *http.Client {
	key := rig.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	chain := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: rig.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))})
	u.write("cert.pem", string(chain))
	u.write("key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: rig.Must(x509.MarshalPKCS8PrivateKey(key))})))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(chain)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}, DisableKeepAlives: true}}
}

func TestBrowsersReachAnyCoordinatorWithTheOperatorsCertificate(t *testing.T) {
	operator := newUser(t)
	client := operator.issueCertificate()
	operator.fails([]string{"coordinator", "--tls-cert", operator.dir + "/cert.pem"}, "go together")
	operator.fails([]string{"coordinator", "--tls-cert", operator.dir + "/cert.pem", "--tls-key", operator.dir + "/cert.pem"}, "cannot use the certificate")
	d := startDepot(t, fleettest.Config{Hosts: 1, Coordinators: 3, CoordinatorArgs: []string{"--tls-cert", operator.dir + "/cert.pem", "--tls-key", operator.dir + "/key.pem"}})
	invitation := strings.TrimSpace(d.Do("invite", "--user", "olga"))
	breakFrom := func(site, address string) int {
		body := fmt.Sprintf(`{"group": "parcels", "location": %q, "capture": true}`, parcelsAt("RESERVE"))
		request := rig.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+"/api/break", strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+rig.Must(ticket.Parse(invitation)).Secret)
		request.Header.Set("Sec-Fetch-Site", site)
		response, err := client.Do(request)
		rig.Check(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	for _, coordinator := range d.fleet.Coordinators {
		client = operator.issueCertificate()
		equal(t, "the answer to the page", breakFrom("same-origin", coordinator.Address), http.StatusOK)
		operator.write("key.pem", "half of a renewal")
		equal(t, "the answer to another site", breakFrom("cross-site", coordinator.Address), http.StatusForbidden)
	}
	d.awaitBreakpoints(3)

	b := openBrowser(t)
	d.ship()
	b.do(chromedp.Navigate("https://" + d.fleet.Coordinator.Address + "/#/hits?owner=olga"))
	b.enter("#ticket", invitation)
	b.shows("#hits", parcelsAt("RESERVE"))
	d.fleet.Coordinator.Crash()
	b.shows("header", "No answer", d.fleet.Coordinators[1].Address)
	b.click("header a", d.fleet.Coordinators[2].Address)
	b.shows("#view", "Paste your ticket")
	b.enter("#ticket", invitation)
	b.shows("#hits", parcelsAt("RESERVE"))
	equal(t, "the filter", evaluate[string](b, "document.querySelector('[name=owner]').value"), "olga")
}
