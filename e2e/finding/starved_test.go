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

// A process keeps this many copies for an agent that is away. A pass beyond them has no values.
const keptCopies = 16

func TestAQuietRunIsReadByAnAgentThatComesLate(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--log", rig.SlowString("name"))
	const passes = 40
	f.whileAgentIsStopped(func() { f.sendEach(slices.Repeat([]string{"a"}, passes)...) })
	hits := f.awaitListed(passes).Hits
	unread := slices.DeleteFunc(slices.Clone(hits), func(hit api.Hit) bool { return strings.Trim(hit.Message, `"`) == "a" })
	if len(hits) != passes || len(hits)-len(unread) < keptCopies {
		t.Errorf("of %d passes, %d are hits, and %d of those have no message", passes, len(hits), len(unread))
	}
	for _, hit := range unread {
		if !strings.HasPrefix(hit.Note, "not read") {
			t.Errorf("nothing says why this hit has no message: %+v", hit)
		}
	}
	knownbug.Expect(t, "late-agent-finds-few-copies", unlessZero(len(unread), "hits have no message"))
}

func TestAConditionIsTestedByAnAgentThatComesLate(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--capture", "--if", `name+"." == "a."`)
	const passes = 40
	f.whileAgentIsStopped(func() { f.sendEach(slices.Repeat([]string{"a"}, passes)...) })
	list := f.awaitListed(passes)
	if len(list.Hits) < keptCopies || len(list.Hits)+len(list.Undecided) != passes {
		t.Errorf("of %d passes, %d are hits and %d undecided", passes, len(list.Hits), len(list.Undecided))
	}
	for _, pass := range list.Undecided {
		if pass.Note == "" {
			t.Errorf("nothing says why this pass is undecided: %+v", pass)
		}
	}
	knownbug.Expect(t, "late-agent-finds-few-copies", unlessZero(passes-len(list.Hits), "true hits are only undecided"))
}

func unlessZero(count int, what string) error {
	if count == 0 {
		return nil
	}
	return fmt.Errorf("%d %s", count, what)
}

func TestAQuietCaptureIsListedWithItsStackAheadOfAFlood(t *testing.T) {
	const flood = 30_000
	f := start(t)
	set(f.Admin, "main.drip", "--capture")
	quiet := set(f.Admin, "main.leaf", "--capture")
	f.whileAgentIsStopped(func() {
		f.send("/flood/a")
		f.sendEach("quiet")
	})
	rig.Until(t, "every pass is a hit", func() bool { b := f.breakpoints(); return b[0].Hits+b[1].Hits == flood+1 })
	f.expect("quiet", "--breakpoint", quiet)
	for _, hit := range rig.Ask[api.HitList](f.Admin, "hits", "--last", "1000").Hits {
		if hit.Function == "main.leaf" {
			t.Error("the quiet breakpoint's hit waited for the flood")
		}
	}
}
