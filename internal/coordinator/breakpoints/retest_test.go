package breakpoints

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

func TestUnshownHitsAreTestedAgainstTheirBreakpointAsItIsNow(t *testing.T) {
	// Each hit is named after the value of the new condition at it.
	evaluate := func(hit api.Hit) (api.Variable, error) {
		if hit.ID == "error" {
			return api.Variable{}, errors.New("no reader answered")
		}
		return api.Variable{Value: hit.ID}, nil
	}
	for _, c := range []struct {
		name, hitCondition string
		hits               []api.Hit
		want               string
	}{
		{"later hits move up", "", []api.Hit{{ID: "true", Number: 5}, {ID: "false", Number: 4}}, "true:4 ruled out:1 uncounted:1"},
		{"and meet the count by their new numbers", "== 5", []api.Hit{{ID: "false", Number: 4}, {ID: "true", Number: 5}}, "ruled out:2 uncounted:1"},
		{"one that met this condition is not tested again", "", []api.Hit{{ID: "false", Number: 1, Condition: "new"}}, "false:1 ruled out:0 uncounted:0"},
		{"an error is no miss", "", []api.Hit{{ID: "error", Number: 1}}, "error:1(warned) ruled out:0 uncounted:0"},
		{"one from before the count takes nothing off it", "== 5", []api.Hit{{ID: "false"}, {ID: "true"}}, "true:0 ruled out:1 uncounted:0"},
	} {
		intent := hostapi.Intent{BreakpointSpec: api.BreakpointSpec{Condition: "new", HitCondition: c.hitCondition, Numbered: true}}
		kept, ruledOut, uncounted := sortOut(intent, c.hits, evaluate)
		var got strings.Builder
		for _, hit := range kept {
			fmt.Fprintf(&got, "%s:%d%s ", hit.ID, hit.Number, map[bool]string{true: "(warned)"}[hit.Warning != ""])
		}
		if fmt.Fprintf(&got, "ruled out:%d uncounted:%d", len(ruledOut), uncounted); got.String() != c.want {
			t.Errorf("%s: got %q, want %q", c.name, &got, c.want)
		}
	}
}

// A stop that is announced after its breakpoint's queued stops were tested again must not be shown untested.
func TestALateStopOfAnOldConditionIsUnwanted(t *testing.T) {
	intent := hostapi.Intent{BreakpointSpec: api.BreakpointSpec{Condition: "new"}}
	if intent.WhyUnwanted(api.Hit{Condition: "old"}) == "" || intent.WhyUnwanted(api.Hit{Condition: "new"}) != "" {
		t.Error("a stop is not told by the condition that it met")
	}
}
