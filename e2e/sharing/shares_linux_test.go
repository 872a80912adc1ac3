package sharing

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func (c counters) breakpoints() []api.Breakpoint {
	return rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints
}

// awaitPasses waits until every breakpoint has counted so many passes.
func (c counters) awaitPasses(want int) {
	c.T.Helper()
	rig.Until(c.T, "the passes are counted", func() bool {
		return !slices.ContainsFunc(c.breakpoints(), func(b api.Breakpoint) bool {
			if b.Passes > want {
				c.T.Fatalf("breakpoint %d has counted %d passes of %d", b.ID, b.Passes, want)
			}
			return b.Passes < want
		})
	})
}

func TestLoneHostPicksTheVeryPass(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	_, second := c.launch(c.Hosts[0], "second", counterProgram())
	c.addresses = append(c.addresses, second)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "% 250")
	for n := 1; n <= 1000; n++ {
		<-c.send(n%2, strconv.Itoa(n), "")
	}
	var words []string
	var newest int
	for _, hit := range awaitHits(c.Admin, 4) {
		words = append(words, strings.Trim(hit.Message, `"`))
		newest = max(newest, rig.Must(strconv.Atoi(hit.ID[len("0123456789ab-"):])))
	}
	if !slices.Equal(words, []string{"250", "500", "750", "1000"}) || newest > 100 {
		t.Errorf("the hits are %v, and %d passes left one process", words, newest)
	}
	c.awaitPasses(1000)
}

func TestSharesOutliveMembersAgentsAndTheCoordinator(t *testing.T) {
	c := startThree(t)
	doomed, address := c.launch(c.Hosts[1], "doomed", counterProgram())
	c.addresses = append(c.addresses, address)
	const round = 600
	want := map[string]int{"% 400": 9, "% 7": 514, "3000": 1, "> 3590": 10, "< 100": 99, "1000000000": 0}
	for test := range want {
		c.Admin.Do("break", "counter", "main.serve", "--log", "passed", "--hit-count", test)
	}
	load := func(members int) {
		var senders sync.WaitGroup
		for member := range members {
			senders.Go(func() {
				for range round / members {
					<-c.send(member, "word", "")
				}
			})
		}
		senders.Wait()
	}
	load(3)
	crashAgent(t, c.Hosts[1])
	load(3)
	rig.Check(t, doomed.Kill())
	rig.Check(t, c.Hosts[1].Restart())
	load(2)
	c.Coordinator.Crash()
	load(2)
	rig.Check(t, c.Coordinator.Restart())
	load(2)
	rig.Must(c.Until(t.Context(), func(api.Status) bool { return true }))
	c.awaitPasses(5 * round)
	c.Coordinator.Crash()
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.Restart())
	load(2)
	rig.Must(c.Until(t.Context(), func(api.Status) bool { return true }))
	c.awaitPasses(6 * round)
	awaitHits(c.Admin, 9+514+1+10+99)
	for _, b := range c.breakpoints() {
		if b.Hits != want[b.HitCondition] {
			t.Errorf("%q has %d hits in %d passes", b.HitCondition, b.Hits, b.Passes)
		}
	}
}

func TestTimesClearsABreakpoint(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--times", "3")
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "% 4", "--times", "2")
	var replies []<-chan string
	for n := range 20 {
		replies = append(replies, c.send(n%2, "word", ""))
	}
	for range 3 {
		c.Admin.Wait()
		c.Admin.Do("continue")
	}
	for _, reply := range replies {
		<-reply
	}
	rig.Until(t, "both are cleared", func() bool { return len(c.breakpoints()) == 0 })
	kinds := map[api.HitKind]int{}
	for _, hit := range awaitHits(c.Admin, 5) {
		kinds[hit.Kind]++
	}
	if len(kinds) != 2 || kinds[api.HitStop] != 3 || kinds[api.HitLog] != 2 {
		t.Errorf("the hits are %v", kinds)
	}
}
