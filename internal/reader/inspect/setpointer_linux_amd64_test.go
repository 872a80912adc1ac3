package inspect

import (
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/truth"
)

// In this program, a pointer leads to an object in the frame, whose field has just been filled from an argument's register.
func TestASetThroughAPointerIntoTheFrameMatchesItsRecord(t *testing.T) {
	t.Parallel()
	const seed, functions, sets = 9448686237, 4, 12
	program := truth.Generate(seed, functions)
	checkBuilds(t, "default", program, must.Get(program.Record(t.TempDir())), newScoreboard(t, map[string]float64{"default: set": 0.7}), seed, sets)
}
