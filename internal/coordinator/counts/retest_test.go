package counts

import (
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

// revise gives the breakpoint its next revision. The hosts do not have that yet.
func (f *fleet) revise(spec api.BreakpointSpec, uncounted uint64) {
	last, _ := f.fleet.Intent(1)
	spec.Numbered = true
	f.fleet.Intent = func(int) (hostapi.Intent, bool) {
		return hostapi.Intent{BreakpointSpec: spec, Revision: last.Revision + 1, Uncounted: uncounted}, true
	}
}

func TestANewTestGoesOnFromTheCount(t *testing.T) {
	f := newFleet(t, "== 100", 0)
	f.hosts, f.sharers = []string{"a"}, 1
	f.report("a", hitcount.Report{Epoch: 10})
	f.revise(api.BreakpointSpec{HitCondition: "% 4"}, 1)
	givenBack := hitcount.Report{Epoch: 10, Decided: 4, Limit: 4, Wanted: 4}
	if reply := f.report("a", givenBack); len(reply.Spans) > 0 {
		t.Errorf("a host with the old test is given %+v", reply.Spans)
	}
	f.revise(api.BreakpointSpec{HitCondition: "% 4"}, 2)
	givenBack.Wanted = 6
	f.report("a", givenBack, passAt(5, 5), passAt(6, 6))
	if hits := f.listed(); len(hits) != 1 || hits[0].ID != "6" || hits[0].Number != 4 {
		t.Errorf("the hits are %+v", hits)
	}
}
