package counts

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// A fleet has two hosts, and a breakpoint that is to fire once.
type fleet struct {
	*Counts
	t      *testing.T
	hosts  []string
	serial int64
}

func newFleet(t *testing.T) *fleet {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	t.Cleanup(func() { _ = db.Close() })
	f := &fleet{t: t, hosts: []string{"a", "b"}}
	f.Counts = New(db, Fleet{Hosts: func() []string { return f.hosts }, Stands: func(int) bool { return true }, Sharers: func(int) int { return 2 }})
	f.Begin(1)
	return f
}

// report asks for the verdict of a counter's first pass, if it has one, and returns whether that is a hit.
func (f *fleet) report(host string, epoch, passes uint64, caughtUp bool) bool {
	f.serial++
	request := hostapi.CountRequest{Breakpoint: 1, Times: 1, Serial: f.serial, CaughtUp: caughtUp, Report: hitcount.Report{Epoch: epoch, Wanted: passes}}
	verdict, _ := hitcount.Past{Met: must.Get(f.Report(f.t.Context(), host, request)).Spans}.Verdict(must.Get(hitcount.Parse("", 1)), 1)
	return verdict == hitcount.Met
}

func (f *fleet) list(epoch uint64) {
	log := hitlog.Log{Limits: hitlog.Limits{Hits: 10}, Run: hitlog.NewRun()}
	must.Succeed(f.t, f.db.Update(func(tx *store.Tx) {
		log.Add(tx, "a", hitlog.Record{Hit: api.Hit{ID: "hit", Breakpoint: 1}, Judgement: hitlog.Judgement{Verdict: hitlog.Met, Epoch: epoch}})
	}))
}

func TestOnlyAHitThatIsLostIsMadeUpFor(t *testing.T) {
	reboot := func(f *fleet) { f.report("a", 11, 0, true) }
	leave := func(f *fleet) { f.hosts = f.hosts[1:]; f.FollowRoster() }
	for name, c := range map[string]struct {
		then func(*fleet)
		want bool
	}{
		"it is on its way":        {func(f *fleet) { f.FollowRoster() }, false},
		"it may be on the disk":   {func(f *fleet) { f.report("a", 11, 0, false) }, false},
		"it was on the disk":      {func(f *fleet) { f.list(10); reboot(f) }, false},
		"it went with the boot":   {reboot, true},
		"its host left with it":   {leave, true},
		"its host left it behind": {func(f *fleet) { f.list(10); leave(f) }, false},
		"it is lost twice over":   {func(f *fleet) { reboot(f); reboot(f); leave(f) }, true},
	} {
		f := newFleet(t)
		if !f.report("a", 10, 1, true) {
			t.Fatal("the first pass is no hit")
		}
		c.then(f)
		if second, third := f.report("b", 20, 1, true), f.report("b", 21, 1, false); second != c.want || third {
			t.Errorf("%s: the next passes are hits: %v, %v", name, second, third)
		}
	}
}

func TestAForgottenHostThatReturnsGetsNoHitTwice(t *testing.T) {
	f := newFleet(t)
	f.report("a", 10, 1, true)
	f.hosts = []string{"b"}
	f.FollowRoster()
	f.hosts = []string{"a", "b"}
	if other, again := f.report("b", 20, 1, true), f.report("a", 10, 1, true); !other || again {
		t.Errorf("the other host's pass is a hit: %v, and its own: %v", other, again)
	}
}
