package inspect

import (
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
)

// Each function, by its name and by its first line, and each statement is hit as often as it runs, or is refused.
func TestFoldedCallsMatchTheirRecord(t *testing.T) {
	t.Parallel()
	program := written("folded")
	record := must.Get(program.Record(t.TempDir()))
	runs := map[int]int{}
	for _, step := range record.Steps {
		runs[step.Site]++
	}
	for _, build := range []string{"default", "debug-main", "plain"} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			r := &trial{T: t, Record: record, build: build, dir: t.TempDir()}
			must.Succeed(t, program.Write(r.dir))
			r.compile()
			x, want, got := r.start(t), map[string]int{}, map[string]int{}
			var armed []string
			for i, site := range record.Sites {
				locations := []string{site.Location(r.dir)}
				if site.Kind == "func" {
					locations = append(locations, "main."+site.Function)
				}
				for _, location := range locations {
					if _, err := x.Resolve(location, ""); err == nil && site.Function != "main" && want[location] == 0 {
						x.arm(trap.Record, location, "")
						armed, want[location] = append(armed, location), runs[i]
					}
				}
			}
			x.send()
			for hit, ok := x.next(); ok; hit, ok = x.next() {
				got[armed[hit.Breakpoint-1]]++
			}
			for _, location := range armed {
				equal(t, "hits of "+location, got[location], want[location])
			}
			equal(t, "hits of a function that always calls", got["main.always"], 6)
			equal(t, "hits of a generic one", got["main.audited"], 9)
		})
	}
}
