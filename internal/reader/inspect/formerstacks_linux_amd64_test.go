package inspect

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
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

func TestAConditionDoesNotReadAFreedObject(t *testing.T) {
	t.Parallel()
	program := written("reused")
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	must.Succeed(t, program.Write(r.dir))
	r.compile()
	x := r.start(t)
	x.arm(trap.Record, fmt.Sprint("main.go:", 1+slices.Index(strings.Split(program.Files["main.go"], "\n"), "\tuse(1)")), "o.id != 1")
	x.send()
	var showed error
	for _, ok := x.next(); ok; _, ok = x.next() {
		showed = errors.New("o.id != 1 held for an order whose id was only ever 1")
	}
	knownbug.Expect(t, "condition-reads-freed-object", showed)
}
