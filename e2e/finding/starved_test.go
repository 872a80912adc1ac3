//go:build linux

package finding

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/proc"
)

// whileAgentIsStopped stands for an agent that gets no core.
func (f *fleet) whileAgentIsStopped(do func()) {
	agent := rig.Must(f.Hosts[0].AgentPID(f.t.Context()))
	watchdog := rig.Must(proc.ReadStat(agent)).Parent
	for _, pid := range []int{watchdog, agent} {
		rig.Halt(f.t, pid)
	}
	do()
	rig.Check(f.t, syscall.Kill(agent, syscall.SIGCONT))
	rig.Check(f.t, syscall.Kill(watchdog, syscall.SIGCONT))
}

func TestAQuietRunIsReadByAnAgentThatComesLate(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--log", "{name}")
	const passes = 40
	f.whileAgentIsStopped(func() { f.sendEach(slices.Repeat([]string{"a"}, passes)...) })
	var hits []api.Hit
	rig.Until(t, "all are listed", func() bool {
		hits = rig.Ask[api.HitList](f.Admin, "hits").Hits
		return len(hits) >= passes
	})
	var err error
	if unread := slices.DeleteFunc(hits, func(hit api.Hit) bool { return strings.Trim(hit.Message, `"`) == "a" }); len(unread) > 0 {
		err = fmt.Errorf("%d of %d hits have no message", len(unread), passes)
	}
	knownbug.Expect(t, "starved-agent-leaves-hits-unread", err)
}

func TestAConditionIsTestedByAnAgentThatComesLate(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--capture", "--if", `name+"." == "a."`)
	const passes = 40
	f.whileAgentIsStopped(func() { f.sendEach(slices.Repeat([]string{"a"}, passes)...) })
	var b api.Breakpoint
	rig.Until(t, "each pass is a hit or is counted", func() bool {
		b = rig.Ask[api.BreakpointList](f.Admin, "breakpoints").Breakpoints[0]
		return b.Hits+b.Skipped >= passes
	})
	var err error
	if b.Hits < passes {
		err = fmt.Errorf("%d of %d passes are hits", b.Hits, passes)
	}
	knownbug.Expect(t, "starved-agent-leaves-hits-unread", err)
}
