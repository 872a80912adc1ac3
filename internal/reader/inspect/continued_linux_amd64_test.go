package inspect

import (
	"fmt"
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
	eachTrial(t, "default,debug-main,plain", program, record, nil, 1, func(r *trial) {
		x, got := r.start(r.T), map[int][]string{}
		for line := range want {
			site := slices.IndexFunc(r.Sites, func(s truth.Site) bool { return s.Line == line && s.Kind != "func" })
			if _, ok := r.arm(x, site, ""); !ok {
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
