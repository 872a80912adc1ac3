package inspect

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/truth"
	recorded "lull.example/lull/internal/truth/recorder"
)

func TestGeneratedIdiomsMatchTheirRecord(t *testing.T) {
	t.Parallel()
	board := newScoreboard(t, map[string]float64{"debug-main: variables, top frame": 0.01, "debug-main: set": 0.6, "default: variables, callers": 0.01})
	for seed := *oracleSeed; seed < *oracleSeed+uint64(max(*oraclePrograms/2, 1)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			program := truth.GenerateIdioms(seed, *oracleFunctions)
			eachTrial(t, *oracleBuilds, program, must.Get(program.Record(t.TempDir())), board, seed, func(r *trial) {
				r.checkAll(*oracleSets)
				r.checkSuggestedSets(program)
			})
		})
	}
}

func (r *trial) checkSuggestedSets(program truth.Program) {
	for _, site := range r.exact {
		if target, source, ok := program.Suggestion(r.Sites[site]); ok {
			r.Run("set", func(t *testing.T) {
				r.checkSetAt(t, site, func([]recorded.Setting) recorded.Setting {
					return recorded.Setting{Step: r.stepsOf[site][0], Target: target, Source: source}
				})
			})
		}
	}
}
