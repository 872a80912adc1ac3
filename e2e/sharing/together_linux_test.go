package sharing

import (
	"fmt"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestHitsOfHostsThatLeaveTogetherOutliveTheDatabase(t *testing.T) {
	c := startThree(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	<-c.send(0, "first", "")
	<-c.send(1, "second", "")
	awaitHits(c.Admin, 2)
	for _, host := range c.Hosts {
		c.killMembers(host)
	}
	c.awaitProcesses(0)
	var leaving sync.WaitGroup
	for _, host := range c.Hosts {
		leaving.Go(func() { fleettest.Stop(host.Process) })
	}
	leaving.Wait()
	c.loseDisk()
	back, away := c.Hosts[0], c.Hosts[1]
	rig.Check(t, back.Restart())
	c.awaitHost(back.Name)
	_, _ = c.Run(t.Context(), "forget", away.Name) // it may be off the roster already
	var showed error
	if hits := wholeList[api.HitList](c, "hits").Hits; len(hits) < 2 {
		showed = fmt.Errorf("%d of 2 hits are left", len(hits))
	}
	rig.Check(t, showed)
}
