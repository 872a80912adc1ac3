package snapshots

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestTheRoleSnapshotCannotHoldTheFleet(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	earlier := a.Invite("sam", api.RoleDebug)
	stop := fmt.Sprint(rig.Ask[api.Breakpoint](earlier, "break", "router", route).ID)
	earlier.Do("disable", stop)
	sam := a.Invite("sam", api.RoleSnapshot)
	for _, args := range [][]string{
		{"break", "router", route}, {"break", "router", route, "--record", "2"}, {"break", "router", route, "--snapshot", "--record", "2"},
		{"break", "router", "panic"}, {"enable", stop}, {"pause"},
	} {
		sam.Refused(`needs "debug"`, args...)
	}
	sam.Do("clear", stop)

	equal(t, "a logpoint's message", a.take(sam, 1, "router", route, "--log", "{start.Name}", "--times", "1").Message, "c1")
	equal(t, "a capture's kind", a.take(sam, 2, "router", route, "--capture", "--times", "1").Kind, api.HitCapture)
	hit := a.take(sam, 3, "router", route, "--snapshot")
	equal(t, "a snapshot's city", sam.Print("start.Name", "--hit", hit.ID), `"c3"`)
	sam.Do("save", "--hit", hit.ID, filepath.Join(a.Dir, "bug.lull"))
	sam.Do("discard", "--hit", hit.ID)

	prompt := sam.Command(t.Context(), "debug")
	prompt.Stdin = strings.NewReader(fmt.Sprintf("snapshot router %s --if 'start.Miles[0] == 4'\ncontinue\nprint start.Name\n", route))
	printed := make(chan string, 1)
	go func() {
		text, _ := prompt.CombinedOutput() // which has any error
		printed <- string(text)
	}()
	rig.Until(t, "the prompt has ended", func() bool { a.ask(4)(); return len(printed) > 0 })
	has(t, <-printed, `"c4"`)

	a.Admin.Do("break", "router", route, "--times", "1")
	answer := a.ask(5)
	a.Admin.Wait()
	for _, args := range [][]string{{"next"}, {"set", "total = 1"}, {"continue"}, {"continue", "--keep"}} {
		sam.Refused(`needs "debug"`, args...)
	}
	a.Admin.Finish()
	has(t, answer(), "18c5")
}
