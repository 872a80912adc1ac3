package inspect

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
)

func TestAConditionFollowsASpentPointerIntoTheGrownStack(t *testing.T) {
	t.Parallel()
	program := written("grown")
	line := 1 + slices.Index(strings.Split(program.Files["main.go"], "\n"), "\t\tuse(1)")
	conditions := []string{`l.status == "sent"`, "l.grams >= 10", "marks[0] == l.grams && marks[0] > 1", `kept.status == "kept"`}
	for _, build := range []string{"default", "debug-main"} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			r := &trial{T: t, build: build, dir: t.TempDir()}
			must.Succeed(t, program.Write(r.dir))
			r.compile()
			x, hits := r.start(t), map[string]int{}
			for _, condition := range conditions {
				_, found := x.arm(trap.Record, fmt.Sprint("main.go:", line), condition)
				equal(t, condition+" needs a reader", found.AgentTests, false)
			}
			x.send()
			for hit, ok := x.next(); ok; hit, ok = x.next() {
				hits[conditions[hit.Breakpoint-1]]++
			}
			for _, condition := range conditions {
				equal(t, "hits of "+condition, hits[condition], 4)
			}
		})
	}
}

// Every order that these conditions name only ever had the id 1.
func TestAConditionDoesNotReadAFreedObject(t *testing.T) {
	t.Parallel()
	type outcome struct{ met, noValue int }
	cases := []struct {
		statement, condition string
		woven, plain         outcome
	}{
		{"use(1)", "o.id != 1", outcome{0, 2}, outcome{0, 3}},
		{"use(1)", "o.id == 1", outcome{2, 2}, outcome{1, 3}},
		{"use(1)", "o != nil", outcome{4, 0}, outcome{4, 0}},
		{"use(1)", "collections == 0 && o.id == 1", outcome{1, 0}, outcome{1, 0}},
		{"use(1)", "complex(float64(o.id), 0) != 1", outcome{0, 2}, outcome{0, 3}},
		{"use(2)", "o.id != 1", outcome{0, 1}, outcome{0, 1}},
		{"use(2)", "o.id == 1", outcome{1, 1}, outcome{1, 1}},
		{"use(3)", "pair[i].id != 1", outcome{0, 1}, outcome{0, 1}},
		{"use(4)", "o.id == 1", outcome{1, 0}, outcome{1, 0}},
	}
	program := written("reused")
	lines := strings.Split(program.Files["main.go"], "\n")
	for _, build := range []string{"default", "debug-main", "unoptimised"} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			r := &trial{T: t, build: build, dir: t.TempDir()}
			must.Succeed(t, program.Write(r.dir))
			r.compile()
			for _, c := range cases {
				x := r.start(t)
				id, found := x.arm(trap.Stop, fmt.Sprint("main.go:", 1+slices.Index(lines, "\t"+c.statement)), c.condition)
				var got outcome
				r.run(x, func(_ int, hit trap.Hit) {
					at := *found
					if hit.Marks&trap.Untested != 0 {
						equal(t, c.condition+" may give up", found.MayGiveUp, true)
						at.Tests = map[uint64]string{hit.PC: c.condition}
					}
					if met, err := x.copyHit(hit, copier.Options{Needs: found.Needs[hit.PC]}).process.Test(&at, trap.Hit{}); err != nil {
						got.noValue++
					} else if met {
						got.met++
					}
				})
				got.noValue += int(x.traps.Faults(id)[cond.BadAddress])
				want := c.woven
				if build == "unoptimised" {
					want = c.plain
				}
				equal(t, "the passes of "+c.statement+" if "+c.condition, got, want)
			}
		})
	}
}
