package frontend

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestEveryFrontEndMarksAnInferredValue(t *testing.T) {
	t.Parallel()
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	d := &depot{user: user{fleet.Admin, rig.Dir(t)}, fleet: fleet}
	rig.Must(fleet.Hosts[0].Launch("parcels", "parcels", rig.Program("go", "e2e/frontend/testdata/parcels"), filepath.Join(d.dir, "parcels")))
	rig.Until(t, "parcels joins", func() bool { return len(d.status().Processes) > 0 })
	e, b := shop{d.user}.openEditor(), openBrowser(t)
	e.attach(object{})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)

	d.Do("break", "parcels", parcelsAt("RESERVE"), "--log", "{grams} g")
	inOrder(t, d.Do("break", "parcels", parcelsAt("RESERVE"), "--if", "grams > 0", "--times", "1"), "its condition", "inferred", "--debug-main")
	d.ship()
	hit := d.Wait()
	await[*dap.StoppedEvent](e)

	inOrder(t, d.Do("locals"), "grams = 203  (inferred)")
	equal(t, "the mark in JSON", rig.Ask[api.Variable](d.User, "print", "grams + 1").Inferred, true)
	var note strings.Builder
	printing := d.command("print", "grams")
	printing.Stderr = &note
	equal(t, "what a script reads", string(rig.Must(printing.Output())), "203\n")
	inOrder(t, note.String(), "inferred")
	d.Refused("can only infer", "set", "grams = 1")

	for context, want := range map[string]string{"hover": "203  (inferred)", "clipboard": "203"} {
		equal(t, "for the "+context, request[*dap.EvaluateResponse](e, "evaluate", object{"expression": "grams", "context": context}).Body.Result, want)
	}
	b.do(chromedp.Navigate("https://" + d.status().Address + "/#/hit/" + hit.ID))
	b.enter("#ticket", strings.TrimSpace(d.Do("invite", "--user", "olga", "--role", "look")))
	b.shows("#hit", "grams = 203 (inferred)")

	d.Do("continue")
	rig.Until(t, "the message is marked", func() bool { return strings.Contains(d.Do("hits"), "203 g  (inferred)") })
}
