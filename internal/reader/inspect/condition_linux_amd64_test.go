package inspect

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/expr"
)

// matching returns the numbers of the orders, out of 12, that meet a condition,
// and how many hits the stub let through.
func (x *subject) matching(condition string) (met []int, hits int, found *Location) {
	id, found := x.arm(trap.Stop, mark("price"), condition)
	defer func() { must.Succeed(x.t, x.traps.Disarm(id)) }()
	x.send("orders", 12)
	for hit, ok := x.next(); ok; hit, ok = x.next() {
		hits++
		passes, err := x.Test(found, hit)
		if !errors.As(err, new(*expr.Panic)) {
			must.Succeed(x.t, err)
		}
		if passes {
			var n int
			must.Get(fmt.Sscan(variable(x.frames(hit)[0].Locals, "n").Value, &n))
			met = append(met, n)
		}
		x.release(hit)
	}
	return met, hits, found
}

func TestConditions(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		for _, c := range []struct {
			condition string
			want      []int
			agentSees int // hits that the agent must test
		}{
			{"n == 3", []int{3}, 0},
			{`sku == "sku-1" && !rush`, []int{1, 5, 9}, 0},
			{"small < -50", []int{0, 5, 6, 10, 11}, 0},
			{`order.To.City == "Bern"`, []int{1, 5, 7, 11}, 0},
			{"order.To == nil || order.To.Zip > 9000", []int{0, 3, 6, 9, 10, 11}, 0},
			{`order.Author == "kim" && n < 3`, []int{1, 2}, 0},
			{"order.Err != nil", []int{0, 5, 10}, 0},
			{"order.Status == Shipped && n > limit", []int{9, 11}, 0},
			{"order.Count == maxCount", []int{5}, 0},
			{"order.Items[1] == 5 && len(order.Items) == 2", []int{2, 6, 10}, 0},
			{"order.Items[2] == 6", []int{3, 7, 11}, 0},
			{"n%5 == 1 && rush == true", []int{6}, 0},
			{"order.Weight > 4.6", []int{10, 11}, 0},
			{`n > 8 && order.Tags["n"] == 10`, []int{10}, 0},
			{`order.Tags["none"] == 1`, nil, 0},
			{`order.Tags["none"] == 0 && n < 2`, []int{0, 1}, 0},
			{`order.Err.s == "late"`, []int{0, 5, 10}, 12},
			{`order.Err != nil && order.Err.s == "late"`, []int{0, 5, 10}, 3},
			{`order.Err.s == "late" && n > 8`, []int{10}, 3},
			{`!(order.Err == nil || order.Err.s != "late")`, []int{0, 5, 10}, 3},
			{"order.To.Zip/1000 == 4", []int{4}, 0},
			{"order.Err != nil || order.Weight == 1 || n/2 == limit-2", []int{0, 2, 5, 10, 11}, 0},
			{"!(order.Weight > 1) && order.Status == main.Pending", []int{0, 2}, 0},
			{"int(order.Count) == 6 || rush == true && order.Weight == 0", []int{0, 6}, 0},
			{`strings.HasSuffix(sku, "-1") && runtime.curg.goid > 0`, []int{1, 5, 9}, 0},
		} {
			met, hits, found := x.matching(c.condition)
			if !slices.Equal(met, c.want) || found.AgentTests != (c.agentSees > 0) || found.AgentTests && hits != c.agentSees {
				t.Errorf("%s: got %v from %d hits with AgentTests %v, want %v", c.condition, met, hits, found.AgentTests, c.want)
			}
		}
	}, optimised, unoptimised, pie)
}

func TestBadConditionsAreRefusedWhenSet(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	for condition, want := range map[string]string{
		"n ==":                          "not a Go expression",
		"n = 3":                         "not a Go expression",
		"skew == 1":                     `did you mean "sku"`,
		"order.Weight > 1 && ordr.ID>1": `did you mean "order"`,
		"order.To.Cty == 1":             `did you mean "City"`,
		"order.Weight > 1 || nope":      "no variable nope",
		"n":                             "not true or false",
		"order.Weight":                  "not true or false",
		`n == "3"`:                      "mismatched types",
		"small == 200":                  "overflows",
		"n == nil":                      "mismatched types",
		"n == sku":                      "mismatched types",
		`order.Weight == "x"`:           "mismatched types",
		"pass(n, n) == 1":               "no instance that fits",
		"strings.Repeat(sku) == sku":    "strings.Repeat",
		"order.Err == 5":                "does not implement",
	} {
		_, err := x.Resolve(mark("price"), condition)
		wantError(t, err, want)
	}
	_, err := x.Resolve(fmt.Sprint("values.go:", lineOf("splitEnd")), "both.a == 1")
	wantError(t, err, "optimised away", "--debug-main")
}

func TestConditionInARangeBody(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		_, found := x.arm(trap.Stop, mark("loop"), `sum == 30 && outer == "outer"`)
		x.send("loop", 5)
		var met []string
		for hit, ok := x.next(); ok; hit, ok = x.next() {
			if must.Get(x.Test(found, hit)) {
				met = append(met, variable(x.frames(hit)[0].Locals, "i").Value)
			}
			x.release(hit)
		}
		equal(t, "values of i", fmt.Sprint(met), "[3]")
	}, woven, unoptimised)
}

// The iterator is given a closure that escapes, and a plain optimised build has no record of which call made that.
func TestAConditionOnAVariableOfAnUnknownCallIsUndecided(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	_, found := x.arm(trap.Stop, mark("loop"), `outer == "outer"`)
	x.send("loop", 5)
	passes := 0
	var undecided error
	for hit, ok := x.next(); ok; hit, ok = x.next() {
		_, err := x.Test(found, hit)
		wantError(t, err, "outer is optimised away")
		undecided = err
		x.expectShown(x.frames(hit)[0].Place, map[string]string{"i": fmt.Sprint(passes), "sum": fmt.Sprint(5 * passes * (passes - 1))})
		passes++
		x.release(hit)
	}
	equal(t, "passes", passes, 5)
	knownbug.Expect(t, "valueless-condition-accepted", undecided) // it should have been refused
}
