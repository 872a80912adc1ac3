package sharing

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// costOf returns the first cost of a kind that a user has caused.
func (c counters) costOf(user string, kind api.CauseKind) api.Cost {
	costs := rig.Must(c.Status(c.T.Context())).Costs
	if i := slices.IndexFunc(costs, func(cost api.Cost) bool { return cost.User == user && cost.Kind == kind }); i >= 0 {
		return costs[i]
	}
	return api.Cost{}
}

func TestStatusNamesWhoseWorkCostsTheFleetTime(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1") // so that the host has no room
	c := countersOn(t, 1)
	ada, bob := c.Invite("ada", api.RoleDebug), c.Invite("bob", api.RoleSnapshot)
	ada.Do("pause", "--reason", "lunch")
	rig.Until(t, "the hold has cost a second", func() bool { return c.costOf("ada", api.CauseHold).LostSeconds > 1 })
	ada.Do("continue")
	if text := bob.Do("status"); !strings.Contains(text, "ada: a hold, lunch (ended)") {
		t.Errorf("the status is %s", text)
	}

	for range 100 {
		rig.Must(api.Break.Call(t.Context(), bob.API(), api.BreakpointSpec{Group: "counter", Location: "main.serve", Log: rig.SlowString("word"), HitCondition: ">= 1"}))
	}
	ada.Do("break", "counter", "main.serve", "--capture", "--if", `word == "never"`)
	rig.Until(t, "the flood is charged to its owner", func() bool {
		for range 10 {
			<-c.send(0, "word", "")
		}
		cost := c.costOf("bob", api.CauseBrake)
		return cost.Host == "h1" && strings.Contains(cost.Reason, "hits")
	})
	status, sum := rig.Must(c.Status(t.Context())), 0.0
	for _, cost := range status.Costs {
		sum += cost.LostSeconds
	}
	if lag := rig.Must(c.Status(t.Context())).Clock.LagSeconds; sum > 1.1*lag || sum < status.Clock.LagSeconds/2 {
		t.Errorf("the clock is %.2f s behind, and the costs are %+v", lag, status.Costs)
	}
}

func TestAPauseForASlowReaderIsChargedToItsBreakpoint(t *testing.T) {
	c := startCounters(t)
	c.Invite("ada", api.RoleDebug).Do("break", "counter", "main.serve", "--if", `word+"." == "never."`)
	reader := rig.Must(c.Status(t.Context())).Readers[0].PID
	rig.Halt(t, reader)
	reply := c.send(0, "word", "")
	rig.Until(t, "the pause is charged", func() bool { return c.costOf("ada", api.CauseHold).Breakpoint == 1 })
	_ = syscall.Kill(reader, syscall.SIGCONT) // unless the coordinator has ended it
	<-reply
}
