package sharing

import (
	"strconv"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// The hits come in rounds that the agent has time to list, and are more in all than a ring holds.
func TestRecordHoldsUpNoOtherHit(t *testing.T) {
	const rounds, each = 5, 30_000
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	_, address := c.launch(c.Hosts[0], "packer", rig.Program(rig.Lull(), "e2e/sharing/testdata/packer", "--debug-main"))
	c.Admin.Do("break", "counter", "main.pack", "--log", "packed")
	c.Admin.Do("break", "counter", "packer/main.go:21", "--record", "200")
	c.awaitStatus("the record is under way", func(s api.Status) bool { return len(s.Jobs) > 0 })
	for round := 1; round <= rounds; round++ {
		<-sendTo(address+"/", strconv.Itoa(each), "")
		rig.Until(t, "every pass so far is listed", func() bool { return c.breakpoint().Hits == round*each })
	}
}
