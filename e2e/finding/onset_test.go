//go:build linux

package finding

import (
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestAFloodLeavesAQuietLogpointItsCopy(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.drip", "--log", rig.SlowString(`"drip"`))
	quiet := set(f.Admin, "main.leaf", "--log", rig.SlowString("name"))
	f.whileAgentIsStopped(func() {
		f.sendEach("quiet")
		f.send("/flood/a")
	})
	var hits []api.Hit
	rig.Until(t, "the quiet pass is listed", func() bool {
		hits = rig.Ask[api.HitList](f.Admin, "hits", "--breakpoint", quiet).Hits
		return len(hits) > 0
	})
	if len(hits) != 1 || strings.Trim(hits[0].Message, `"`) != "quiet" {
		t.Errorf("the hits are %+v", hits)
	}
}
