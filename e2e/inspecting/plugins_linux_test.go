package inspecting

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestPlugins(t *testing.T) {
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip("plugins need a C compiler")
	}
	t.Parallel()
	const folder = "e2e/inspecting/testdata/"
	at := func(file, name string) string {
		lines := strings.Split(string(rig.Must(os.ReadFile(filepath.Join("testdata", file)))), "\n")
		return fmt.Sprint(file, ":", 1+slices.IndexFunc(lines, func(line string) bool { return strings.HasSuffix(line, "// @"+name) }))
	}
	host := rig.Program(rig.Lull(), folder+"host")
	command := []string{host, rig.Program(rig.Lull(), folder+"audit", "-buildmode=plugin"), rig.Program(rig.Lull(), folder+"rule", "-buildmode=plugin")}
	fleet := rig.Start(t, fleettest.Config{Hosts: 2})
	u := fleet.Admin
	equal := func(what, got, want string) {
		t.Helper()
		if !strings.Contains(got, want) {
			t.Errorf("%s is %q, want %q", what, got, want)
		}
	}
	stopAt := func(location string, flags ...string) {
		u.Do(append([]string{"break", "host", location}, flags...)...)
		u.Wait()
		u.Do("clear", "--all")
	}
	rig.Must(fleet.Hosts[0].Launch("host", "first", command...))
	rig.Until(t, "the plugin takes a breakpoint", func() bool {
		return u.Command(t.Context(), "break", "host", at("rule/rule.go", "count"), "--new-group", "--log", "{n} {calls}").Run() == nil &&
			len(rig.Ask[api.HitList](u, "hits").Hits) > 0
	})
	u.Do("clear", "--all")

	stopAt(at("rule/rule.go", "doubled"), "--if", "n%3 == 0 && calls > 1")
	equal("a local", u.Print("doubled == 2*n && n%3 == 0"), "true")
	equal("a global", u.Print("title"), `"RULE"`)
	equal("a call", u.Print(`strings.Repeat((&Outcome{}).Label(2), 2)`), `"RULERULERULERULE"`)
	equal("the step", u.Do("step"), "main.report")
	equal("the stack", u.Do("stack"), "rule.Apply")
	equal("the step out", u.Do("stepout"), "rule.Apply")
	u.Finish()

	stopAt(at("host/main.go", "applied"))
	first := u.Print("result")
	u.Do("break", "host", at("host/main.go", "applied"))
	u.Do("continue")
	u.Wait()
	both := first + u.Print("result")
	equal("one plugin's type", both, "rule.Outcome) *{Doubled: ")
	equal("the other's", both, `audit.Finding) {Text: "none"}`)
	u.Finish()

	// A later member's plugin is armed before its init runs.
	id := rig.Ask[api.Breakpoint](u, "break", "host", at("rule/rule.go", "init"), "--capture").ID
	rig.Must(fleet.Hosts[1].Launch("host", "second", command...))
	var hit api.Hit
	rig.Until(t, "init is captured", func() bool {
		hits := rig.Ask[api.HitList](u, "hits", "--last", "1").Hits
		hit = hits[0]
		return hit.Breakpoint == id
	})
	equal("the capture", u.Do("stack", "--hit", hit.ID), "rule.init")
}
