package inspect

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
)

func TestAConditionInAnInlinedRangeBodyIsRefusedOrHasItsValues(t *testing.T) {
	t.Parallel()
	must.Succeed(t, acceptedInVain(t, "plain"))
}

// In this build, the bodies are functions of their own.
func TestAConditionInACalledRangeBodyIsNeverTakenForFalse(t *testing.T) {
	t.Parallel()
	must.Succeed(t, acceptedInVain(t, "default"))
}

// acceptedInVain returns an error for each condition that is accepted, and then lacks a value. The others must have their hits.
func acceptedInVain(t *testing.T, build string) (found error) {
	const outer, only = "at--", "sum += len(fmt.Sprint(i, n))"
	r := &trial{T: t, build: build, dir: t.TempDir()}
	must.Succeed(t, written("around").Write(r.dir))
	r.compile()
	lines := strings.Split(written("around").Files["main.go"], "\n")
	for _, c := range []struct {
		statement, condition string
		hits                 int
		mayBeLost            bool
	}{
		{outer, "seen == 2", 1, true},
		{outer, "want == 9", 3, build == "default"},
		{outer, "a == 1", 1, false},
		{only, "spent == 21", 3, build == "plain"},
		{only, "n == 7 && i > 0", 2, false},
	} {
		x := r.start(t)
		at := fmt.Sprint("main.go:", 1+slices.IndexFunc(lines, func(line string) bool { return strings.TrimSpace(line) == c.statement }))
		if _, err := x.Resolve(at, c.condition); c.mayBeLost && errors.Is(err, errOptimised) {
			continue
		}
		var got passCounts
		_, location := x.arm(trap.Stop, at, c.condition)
		r.run(x, func(_ int, hit trap.Hit) {
			if met, err := x.Test(location, hit); err != nil {
				got.noValue++
			} else if met {
				got.met++
			}
		})
		if c.mayBeLost && got.noValue > 0 {
			found = errors.Join(found, fmt.Errorf("%s was accepted, and had no value on %d passes", c.condition, got.noValue))
			if got.met > c.hits || got.met+got.noValue < c.hits {
				t.Errorf("%s has %d hits, but its passes were %+v", c.condition, c.hits, got)
			}
		} else {
			equal(t, "the passes of "+c.condition, got, passCounts{met: c.hits})
		}
	}
	return found
}
