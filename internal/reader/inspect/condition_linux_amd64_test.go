package inspect

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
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
		must.Succeed(x.t, err)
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
			{"order.Weight > 4.6", []int{10, 11}, 12},
			{`n > 8 && order.Tags["n"] == 10`, []int{10}, 3},
			{`order.Tags["none"] == 1`, nil, 12},
			{`order.Err.s == "late"`, []int{0, 5, 10}, 12},
			{"order.To.Zip/1000 == 4", []int{4}, 12},
			{"order.Err != nil || order.Weight == 1 || n/2 == limit-2", []int{0, 2, 5, 10, 11}, 12},
			{"!(order.Weight > 1) && order.Status == main.Pending", []int{0, 2}, 6},
			{"int(order.Count) == 6 || rush == true && order.Weight == 0", []int{0, 6}, 12},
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
		`n == "3"`:                      "not a value of type int",
		"small == 200":                  "not a value of type int8",
		"n == nil":                      "cannot be nil",
		"n == sku":                      "mismatched types",
		`order.Weight == "x"`:           "not a value of type float64",
		"order.Err.Error() == sku":      "calls no functions",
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
	}, optimised, unoptimised)
}

// randomCondition writes a well-typed condition over the arguments of price.
func randomCondition(r *rand.Rand, depth int) string {
	pick := func(choices ...string) string { return choices[r.IntN(len(choices))] }
	var number func(terms []string, depth int) string
	number = func(terms []string, depth int) string {
		if depth == 0 || r.IntN(2) == 0 {
			return pick(terms...)
		}
		right := pick(fmt.Sprint(1+r.IntN(6)), number(terms, depth-1))
		if r.IntN(5) == 0 {
			return fmt.Sprintf("(%s %s %d)", number(terms, depth-1), pick("<<", ">>"), r.IntN(9))
		}
		return fmt.Sprintf("(%s %s %s)", number(terms, depth-1), pick("+", "-", "*", "%", "&", "|", "^"), right)
	}
	comparison := pick("==", "!=", "<", "<=", ">", ">=")
	switch kind := r.IntN(8); {
	case kind < 3 && depth > 0:
		return fmt.Sprintf("%s(%s %s %s)", pick("", "!"), randomCondition(r, depth-1), pick("&&", "||"), randomCondition(r, depth-1))
	case kind == 3:
		texts := []string{"sku", "order.SKU", "order.To.City", "order.Author", "region"}
		return fmt.Sprint(pick(texts...), comparison, pick(append(texts, `"sku-2"`, `"Oslo"`, `""`, `"sku"`)...))
	case kind == 4:
		return pick("rush", "!order.Rush", "rush == order.Rush", "order.To != nil", "order.Err == nil", "order.Items == nil", "order == current")
	}
	terms := [][]string{
		{"n", "order.ID", "limit", "len(sku)", "len(order.Items)", "order.Items[0]", "order.Items[n&3]"},
		{"small", "order.Small"}, {"order.Count"}, {"order.To.Zip"}, {"sku[4]"},
	}[r.IntN(5)]
	return fmt.Sprint(number(terms, 2), comparison, pick(fmt.Sprint(r.IntN(8)), number(terms, 1)))
}

// agree checks the compiled form of a condition against Delve at a parked hit. It
// reports whether the stub would test all of it.
func (x *subject) agree(t *testing.T, hit trap.Hit, place api.Place, condition string) bool {
	found, err := x.Resolve(mark("price"), condition)
	if err != nil || found.AgentTests {
		return false
	}
	machine := cond.Machine{Memory: x.file}
	copy(machine.Registers[:], new(must.Get(x.traps.Thread(hit)).General)[:])
	word, fault := machine.Eval(found.Places[0].Condition)
	v, err := x.Eval(place, condition, api.Page{})
	if err != nil && !isFault(err.Error()) {
		return false // Delve is stricter about types than the stub needs to be
	}
	if got, want := fault == nil && word != 0, err == nil && v.Value == "true"; got != want || fault != nil && !errors.As(fault, new(cond.Fault)) {
		t.Errorf("%s: the stub says %v (%v), and Delve %q (%v)", condition, got, fault, v.Value, err)
	}
	return true
}

func TestCompiledConditionsAgreeWithDelve(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		const orders, each = 8, 60
		r := rand.New(rand.NewPCG(1, uint64(len(x.how))))
		x.arm(trap.Stop, mark("price"), "")
		x.send("orders", orders)
		for hit, ok := x.next(); ok; hit, ok = x.next() {
			place := x.frames(hit)[0].Place
			for range each {
				if condition := randomCondition(r, 2); !x.agree(t, hit, place, condition) {
					_, err := x.Eval(place, condition, api.Page{})
					t.Errorf("%s was not compared: %v", condition, err)
				}
			}
			x.release(hit)
		}
	}, optimised, unoptimised)
}

func FuzzCondition(f *testing.F) {
	x := start(f, optimised)
	x.arm(trap.Stop, mark("price"), "n == 7")
	x.send("orders", 8)
	hit, _ := x.next()
	place := x.frames(hit)[0].Place
	r := rand.New(rand.NewPCG(2, 2))
	for range 30 {
		f.Add(randomCondition(r, 2))
	}
	for _, seed := range []string{"-small > 1<<3", "*order == *order", "order.Items[1:][0] == 5", "[]byte(sku)[0] == 's'", "(*int)(n) != nil"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, condition string) {
		if _, err := x.Resolve(mark("price"), condition); errors.Is(err, errPanicked) {
			t.Fatal(err)
		}
		if condition = strings.TrimSpace(condition); condition != "" {
			x.agree(t, hit, place, condition)
		}
	})
}
