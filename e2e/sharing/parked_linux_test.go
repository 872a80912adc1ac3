package sharing

import (
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
)

// The agent that dies has finished with the line's other hits, and the next must still let the thread go.
func TestThreadOfSeveralHitsGoesOnAfterItsAgentIsKilled(t *testing.T) {
	c := startCounters(t)
	host := c.Hosts[0]
	c.Admin.Do("break", "counter", "main.serve", "--log", rig.SlowString("word"))
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	c.Admin.Do("break", "counter", "main.serve")
	reply := c.send(0, "parked", "")
	c.Admin.Do("wait")
	awaitHits(c.Admin, 3)

	old := rig.Must(host.AgentPID(t.Context()))
	rig.Check(t, syscall.Kill(old, syscall.SIGKILL))
	rig.Until(t, "the next agent has joined", func() bool { pid, err := host.AgentPID(t.Context()); return err == nil && pid != old })
	c.Admin.Do("clear", "3")
	c.Admin.Do("break", "counter", "main.serve", "--if", `word == "never"`) // keeps the hold from running out
	c.Admin.Do("continue")
	select {
	case <-reply:
	case <-time.After(time.Minute):
		t.Fatal("the thread is still parked")
	}
	if hits := awaitHits(c.Admin, 3); len(hits) != 3 {
		t.Errorf("the hits are %+v", hits)
	}
}
