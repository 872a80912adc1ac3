package inspect

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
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

func TestAConditionThatMayHaveReadAFreedObjectIsLabelled(t *testing.T) {
	t.Parallel()
	program := written("reused")
	at := func(statement string) string {
		return fmt.Sprint("main.go:", 1+slices.Index(strings.Split(program.Files["main.go"], "\n"), "\t"+statement))
	}
	for _, build := range []string{"default", "debug-main"} {
		r := &trial{T: t, build: build, dir: t.TempDir()}
		must.Succeed(t, program.Write(r.dir))
		r.compile()
		x := r.start(t)
		cases := []struct {
			statement, condition string
			labels               uint64
		}{
			{"use(1)", "o.id != 1", 1}, {"use(1)", "o.id == 1", 1}, {"use(1)", "o != nil", 0},
			{"use(o.id)", "o.id == 1", 0}, {"runtime.GC()", "o.id == 1", 0}, {"runtime.GC()", "o.id != 1", 0},
		}
		for _, c := range cases {
			x.arm(trap.Record, at(c.statement), c.condition)
		}
		x.send()
		labels := make([]uint64, len(cases))
		for hit, ok := x.next(); ok; hit, ok = x.next() {
			if hit.Marks&trap.Unsure != 0 {
				labels[hit.Breakpoint-1]++
			}
		}
		for i, c := range cases {
			equal(t, fmt.Sprint(build, ": labels of ", c), labels[i]+x.traps.Faults(uint32(i + 1))[cond.MayBeFreed], c.labels)
		}
	}
}

// A plain build has no record of the stacks that a goroutine has left.
func TestAConditionThatMayHaveReadAnOldStackIsLabelled(t *testing.T) {
	t.Parallel()
	program := written("grown")
	r := &trial{T: t, build: "unoptimised", dir: t.TempDir()}
	must.Succeed(t, program.Write(r.dir))
	r.compile()
	x := r.start(t)
	x.arm(trap.Record, fmt.Sprint("main.go:", 1+slices.Index(strings.Split(program.Files["main.go"], "\n"), "\t\tuse(1)")), `l.status == "sent"`)
	x.send()
	var hits uint64
	for _, ok := x.next(); ok; _, ok = x.next() {
		hits++
	}
	faults := x.traps.Faults(1)
	equal(t, "hits and misses that are labelled", hits+faults[cond.MayBeFreed]+faults[cond.BadAddress]+faults[cond.NilPointer], 4)
}
