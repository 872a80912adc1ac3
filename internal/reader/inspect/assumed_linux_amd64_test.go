package inspect

import (
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	recorded "lull.example/lull/internal/truth/recorder"
)

func TestSetsAgainstWhatTheCompilerAssumedAreRightOrRefused(t *testing.T) {
	t.Parallel()
	program := written("assumed")
	record, lines := must.Get(program.Record(t.TempDir())), strings.Split(program.Files["main.go"], "\n")
	board := newScoreboard(t, map[string]float64{"default: set": 0.5, "debug-main: set": 0.1, "unoptimised: set": 0.7})
	eachTrial(t, "default,debug-main,plain,unoptimised", program, record, board, 1, func(r *trial) {
		r.checkValues()
		for _, site := range r.exact {
			_, assignment, _ := strings.Cut(lines[r.Sites[site].Line-1], "// set ")
			assignment, isNeeded := strings.CutSuffix(assignment, ", which must be allowed")
			if target, source, ok := strings.Cut(assignment, " = "); ok {
				r.Run("set", func(t *testing.T) {
					refused := board.scores[r.build+": set"].refused
					r.checkSetAt(t, site, func([]recorded.Setting) recorded.Setting {
						return recorded.Setting{Step: r.stepsOf[site][0], Target: target, Source: source}
					})
					if isNeeded && r.build != "plain" && board.scores[r.build+": set"].refused > refused {
						t.Errorf("%s was refused", assignment)
					}
				})
			}
		}
	})
}
