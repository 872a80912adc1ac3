//go:build linux

package finding

import (
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// undecidedPasses adds up the passes that a list's undecided entries stand for.
func (l listing) undecidedPasses() (passes int) {
	for _, entry := range l.Undecided {
		passes += max(1, entry.Passes)
	}
	return passes
}

func TestEveryFaultOfAFloodIsListedOnceThoughItsAgentIsKilled(t *testing.T) {
	const flood = 30_000
	f := start(t)
	id := set(f.Admin, "main.drip", "--capture", "--if", "1/(reached.v-reached.v) == 1")
	f.send("/flood/a")
	rig.Until(t, "the first flood is listed", func() bool { return f.breakpoints()[0].Undecided == flood })
	f.send("/flood/b")
	rig.Check(t, syscall.Kill(rig.Must(f.Hosts[0].AgentPID(t.Context())), syscall.SIGKILL))
	f.send("/flood/c")
	rig.Until(t, "three floods are listed", func() bool { return f.breakpoints()[0].Undecided >= 3*flood })
	f.send("/flood/d")
	f.Admin.Do("clear", id) // at once, so that the last passes are counted only after it
	list := rig.Ask[listing](f.Admin, "hits")
	if list.undecidedPasses() != 4*flood || len(list.Undecided) > 110 || len(list.Hits) > 0 {
		t.Fatalf("%d entries stand for %d passes, beside %d hits", len(list.Undecided), list.undecidedPasses(), len(list.Hits))
	}
	run := list.Undecided[len(list.Undecided)-1]
	if run.Process == "" || run.Line == 0 || run.Until.Before(run.Time) || run.Time.Before(list.Undecided[0].Time) {
		t.Errorf("the last run is %+v", run)
	}
	if text := f.Admin.Do("hits", "--last", "1"); !strings.Contains(text, " passes up to ") || !strings.Contains(text, "divide by zero") {
		t.Errorf("the text is %s", text)
	}
}

func TestPassesWithNoKnownOwnerAreListed(t *testing.T) {
	f := start(t)
	ada := f.Invite("ada", api.RoleDebug)
	set(ada, "main.job.run", "--mine", "--log", "passed")
	for range 3 {
		f.send("/pool/a", "Lull-Tag", "ada")
	}
	var list listing
	rig.Until(t, "each pass is listed", func() bool {
		list = rig.Ask[listing](ada, "hits", "--mine")
		return list.undecidedPasses() == 3
	})
	if len(list.Undecided) != 1 || list.Undecided[0].Note != api.NoKnownOwner {
		t.Errorf("the list is %+v", list)
	}
}
