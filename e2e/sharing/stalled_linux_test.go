package sharing

import (
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// The host that is cut off keeps its datagrams, so stops stay on.
func TestStalledCountNamesItsHostAndHoldsNobody(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	for _, host := range c.Hosts {
		_, address := c.launch(host, "counter-"+host.Name, counterProgram())
		c.addresses = append(c.addresses, address)
	}
	const passes = 200
	c.Admin.Do("break", "counter", "main.serve", "--hit-count", "> 199")
	<-c.send(1, "first", "")
	c.awaitPasses(1)
	c.Network.CutCalls(c.Hosts[1].Name)
	done := make(chan struct{})
	go func() { // each would hold the fleet for seconds
		defer close(done)
		for range passes - 1 {
			<-c.send(0, "word", "")
		}
	}()
	rig.Until(t, "all are answered", func() bool {
		select {
		case <-done:
			return true
		default:
			return false
		}
	})
	rig.Until(t, "the host is named", func() bool {
		return strings.Contains(c.breakpoint().Warning, "counted until host "+c.Hosts[1].Name)
	})
	c.Network.Heal()
	c.awaitPasses(passes)
	if hits := awaitHits(c.Admin, 1); len(hits) != 1 || hits[0].Kind != api.HitCapture {
		t.Errorf("the hits are %+v", hits)
	}
}
