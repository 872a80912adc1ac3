package inspect

import (
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestSunkLinesMatchTheirRecord(t *testing.T) {
	t.Parallel()
	checkWritten(t, "sunk", newScoreboard(t, map[string]float64{"debug-main: variables, top frame": 0.01, "plain: variables, top frame": 0.7}))
}

func TestSunkLinesOfAnUnoptimisedBuildMatchTheirRecord(t *testing.T) {
	t.Parallel()
	program := written("sunk")
	board := newScoreboard(t, map[string]float64{"unoptimised: variables, top frame": 0.05})
	checkBuilds(t, "unoptimised", program, must.Get(program.Record(t.TempDir())), board, 1, writtenSets)
}
