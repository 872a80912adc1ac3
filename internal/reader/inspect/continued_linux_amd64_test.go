package inspect

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/truth"
	recorded "lull.example/lull/internal/truth/recorder"
)

func TestAStatementOfSeveralLinesStopsBeforeItsOperands(t *testing.T) {
	t.Parallel()
	program := written("continued")
	record, lines := must.Get(program.Record(t.TempDir())), strings.Split(program.Files["main.go"], "\n")
	want := map[int][]string{}
	for _, step := range record.Steps {
		if line := record.Sites[step.Site].Line; record.Sites[step.Site].Kind != "func" && strings.HasSuffix(lines[line-1], "// first") {
			values := step.Frames[0].Values
			want[line] = append(want[line], values[slices.IndexFunc(values, func(v recorded.Value) bool { return v.Expr == "s.left" })].Text)
		}
	}
	equal(t, "recorded lines", len(want), strings.Count(program.Files["main.go"], "// first"))
	eachTrial(t, "default,debug-main,plain,unoptimised,sourceless,sourceless-unoptimised", program, record, nil, 1, func(r *trial) {
		x, got := r.start(r.T), map[int][]string{}
		want := maps.Clone(want)
		for line := range want {
			site := slices.IndexFunc(r.Sites, func(s truth.Site) bool { return s.Line == line && s.Kind != "func" })
			if found, err := x.Resolve(r.Sites[site].Location(r.dir), ""); strings.HasPrefix(r.build, "sourceless") && (err != nil || strings.Contains(found.Warning, lateWarning)) {
				delete(want, line) // only the source shows where a statement ends
			} else if _, ok := r.arm(x, site, ""); !ok {
				r.Errorf("line %d takes no breakpoint", line)
			}
		}
		r.run(x, func(_ int, hit trap.Hit) {
			top := must.Get(x.AtHit(hit, api.Detail{})).Frames[0]
			got[top.Line] = append(got[top.Line], x.eval(top, "main.shelf.left").Value)
		})
		equal(r.T, "what is left, by line", fmt.Sprint(got), fmt.Sprint(want))
	})
}

func TestAStatementWhoseOperandPanicsIsHitOrWarnsThatItMayNotBe(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"default", "sourceless", "sourceless-unoptimised"} {
		x := startWritten(t, "faulting", build)
		unwarned := map[uint32]string{}
		for _, mark := range []string{"index", "field", "quotient", "single"} {
			id, found := x.arm(trap.Record, markIn("faulting", mark), "")
			if !strings.Contains(found.Warning, lateWarning) {
				unwarned[id] = mark
			} else if build == "default" || mark == "single" {
				t.Errorf("%s: %s has a needless warning", build, mark)
			}
		}
		x.run()
		for _, hit := range x.fresh() {
			delete(unwarned, hit.Breakpoint)
		}
		for _, mark := range unwarned {
			t.Errorf("%s: %s ran with no hit and no warning", build, mark)
		}
	}
}
