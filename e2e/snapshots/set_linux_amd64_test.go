package snapshots

import (
	"fmt"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// `set` puts new values outside Go's heap, in memory that belongs to lull.
func TestCopiesHaveTheValuesThatSetMade(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	u.Do("break", "router", route, "--times", "1")
	answer := a.ask(7)
	stop := u.Wait().ID
	long := strings.Repeat("road", 1000)
	for _, assignment := range []string{
		`start.Name = "zed"`, `start.Miles[1] = 42`, `main.errLost = errors.New("closed")`, fmt.Sprintf("start.Next.Name = %q", long),
	} {
		u.Do("set", assignment)
	}
	u.Refused("a new object in the service's heap", "set", "start.Miles = []int{1, 2}")
	read := func(hit string, more ...string) (values []string) {
		for _, expr := range append([]string{"start.Name", "start.Miles[1]", "start.Next.Name[:8]"}, more...) {
			values = append(values, u.Print(expr, "--hit", hit))
		}
		return values
	}
	far := []string{"main.errLost.Error()", "start.Next.Name[3996:]"}
	want := `["zed" 42 "roadroad" "closed" "road"]`
	equal(t, "the live stop", fmt.Sprint(read(stop, far...)), want)
	rig.Ask[api.FleetState](u, "continue", "--keep")
	answer()
	equal(t, "the kept stop", fmt.Sprint(read(stop, far...)), want)

	later := func(kind string) string {
		b := rig.Ask[api.Breakpoint](u, "break", "router", route, kind, "--times", "1")
		has(t, a.ask(7)(), "zed")
		return awaitHits(u, b.ID)[0].ID
	}
	equal(t, "a later snapshot", fmt.Sprint(read(later("--snapshot"), far...)), want)
	equal(t, "a later capture", fmt.Sprint(read(later("--capture"))), `["zed" 42 "roadroad"]`)
}
