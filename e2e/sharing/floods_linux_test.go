package sharing

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/segment"
)

func TestAFloodsListedHitsOutliveTheirHostAndAreInABackup(t *testing.T) {
	t.Parallel()
	const logpoints, passes = 40, 150
	c := threeOn(t, 2)
	c.breakMany(logpoints, api.BreakpointSpec{Log: "{word} has {len(word)}"})
	var want []string
	for pass := range passes {
		word := fmt.Sprintf("secret=s%x", uint64(pass+1)*0x9E37_79B9_7F4A_7C15)
		<-c.send(0, word, "")
		want = append(want, slices.Repeat([]string{fmt.Sprint(word, " has ", len(word))}, logpoints)...)
	}
	check := func(when string) {
		t.Helper()
		var got []string
		for _, hit := range rig.Ask[api.HitList](c.Admin, "hits").Hits {
			got = append(got, hit.Message)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%s, %d hits of %d are listed, or some differ", when, len(got), len(want))
		}
	}
	last := awaitHits(c.Admin, len(want))[len(want)-1]
	if check("at first"); len(c.Hosts[0].Segments(segment.Hits))+len(c.Hosts[0].Segments(segment.Floods)) == 0 {
		t.Fatal("none of them is in a segment")
	}
	c.Admin.Refused("logpoint", "stack", "--hit", last.ID)
	if got := c.Invite("sam", api.RoleSnapshot).Do("hits", "--last", "1"); !strings.Contains(got, "secret=(masked) has") {
		t.Errorf("a user who has masks is shown %s", got)
	}
	outsider := c.Invite("olga", api.RoleDebug)
	outsider.Do("login", strings.TrimSpace(c.Admin.Do("invite", "--user", "oscar", "--groups", "other")))
	if got := outsider.Do("hits", "--json"); strings.Contains(got, "secret") || !strings.Contains(got, last.ID) {
		t.Errorf("a user of another group is shown %.1000s", got)
	}

	backup := c.saveBackup()
	c.destroy(c.Hosts[0])
	c.awaitStatus("the host is silent", func(s api.Status) bool { return s.Hosts[0].Silent })
	c.Admin.Do("forget", c.Hosts[0].Name)
	rig.Check(t, c.Coordinator.Restart())
	for _, d := range c.Coordinators[1:] { // so that the next leader has none of them in its memory
		rig.Check(t, c.AwaitCoordinators(t.Context()))
		rig.Check(t, d.Restart())
	}
	c.awaitNote("host h1 was lost")
	check("once their host is destroyed")

	c.destroy(c.Hosts[1])
	for _, d := range c.Coordinators {
		rig.Check(t, d.LoseDisk())
	}
	rig.Check(t, c.Coordinator.RestartInPlaceOfTicket("--restore", backup))
	c.awaitStatus("it knows of both hosts", func(s api.Status) bool { return len(s.Hosts) == 2 })
	for _, host := range c.Hosts { // or else it waits for their later hits
		c.Admin.Do("forget", host.Name)
	}
	c.awaitNote("was lost")
	check("after a restore")
}
