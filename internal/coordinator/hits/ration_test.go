package hits

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// A watcher is a breakpoint that has so many hits in each second, on each of the first hosts.
type watcher struct {
	owner       string
	kind        api.HitKind
	hosts, hits int
}

// report gives a ration each host's report of each second. The watchers' breakpoints count from 1.
func report(r *ration, from, seconds int64, watchers ...watcher) (paces hostapi.Paces) {
	for second := from; second < from+seconds; second++ {
		now := time.Unix(1e9+second, 0)
		for i, w := range watchers {
			for host := range w.hosts {
				r.note(fmt.Sprint("h", host), []hostapi.Demand{{Breakpoint: 1 + i, Owner: w.owner, Logs: w.kind == api.HitLog, Hits: w.hits}}, now)
			}
		}
		paces = r.share(now)
	}
	return paces
}

func TestBusyBreakpointsShareTheFleetsBudget(t *testing.T) {
	hot, hotLog := watcher{"ada", api.HitCapture, 20, 50}, watcher{"ada", api.HitLog, 20, 50}
	for name, c := range map[string]struct {
		watchers []watcher
		want     hostapi.Paces
	}{
		"a few hosts have only their own budgets": {[]watcher{{"ada", api.HitCapture, fewHosts, 100}}, nil},
		"a breakpoint within the budget is free":  {[]watcher{{"ada", api.HitLog, 50, 7}}, nil},
		"one hot capture gets all of it":          {[]watcher{hot}, hostapi.Paces{1: 200 * time.Millisecond}},
		"a quiet one is free, and takes no part":  {[]watcher{hot, {"bob", api.HitCapture, 10, 1}}, hostapi.Paces{1: 200 * time.Millisecond}},
		"users get equal parts": {
			[]watcher{hot, hotLog, {"bob", api.HitCapture, 20, 5}},
			hostapi.Paces{1: 800 * time.Millisecond, 2: 200 * time.Millisecond, 3: 400 * time.Millisecond},
		},
	} {
		if got := report(new(ration), 0, 20, c.watchers...); !maps.Equal(got, c.want) {
			t.Errorf("%s: the paces are %v, want %v", name, got, c.want)
		}
	}
}

func TestManyUsersShareTheBudgetOfASmallFleetToo(t *testing.T) {
	var watchers []watcher
	for user := range fewUsers + 1 {
		watchers = append(watchers, watcher{fmt.Sprint("user", user), api.HitCapture, 2, 50})
	}
	few, many := report(new(ration), 0, 20, watchers[1:]...), report(new(ration), 0, 20, watchers...)
	if len(few) != 0 || len(many) != len(watchers) || many[1] != 100*time.Millisecond {
		t.Errorf("the paces are %v, and with one more user %v", few, many)
	}
}

func TestARationEndsSoonAfterItsFlood(t *testing.T) {
	r := new(ration)
	if paces := report(r, 0, 1, watcher{"ada", api.HitCapture, 20, 1000}); len(paces) != 1 {
		t.Fatalf("after its first second, the paces are %v", paces)
	}
	if paces := report(r, 1, 3, watcher{"ada", api.HitCapture, 1, 1}); len(paces) != 0 {
		t.Errorf("three seconds later, they are %v", paces)
	}
	report(r, 60, 1)
	if len(r.demands) != 0 {
		t.Error("the breakpoint is never forgotten")
	}
}
