package inspect

import (
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/truth"
)

// Each of these generated programs once had a wrong value, or a line with the wrong number of hits.
func TestRareShapesMatchTheirRecord(t *testing.T) {
	t.Parallel()
	board := newScoreboard(t, map[string]float64{"default: variables, top frame": 0.05, "plain: variables, top frame": 0.7})
	const functions = 4
	for name, c := range map[string]struct {
		seed  uint64
		build string
	}{
		"a renamed literal lacks a line":              {5029, "plain"},
		"a call is gone from an empty literal":        {5053, "plain"},
		"a generic function is called in one place":   {5149, "plain"},
		"one shape of generic code lacks a line":      {5387, "default"},
		"one copy of a loop's body is gone":           {5245, "plain"},
		"one call of a literal is merged with others": {5341, "plain"},
		"a check's branch bears the line":             {5130, "plain"},
		"the line's branch bears another":             {5132, "plain"},
		"a later test's branch bears the line":        {5104, "default"},
		"a declaration's store is dropped":            {5079, "plain"},
		"a loop's body drops a store":                 {5137, "plain"},
		"a loop's body captures the variable":         {5176, "plain"},
		"a callee assigns one of two equal arguments": {5142, "plain"},
		"a parameter's name passes to a capture":      {5119, "default"},
		"a loop variable's name passes to a capture":  {5409, "plain"},
		"a counter is copied for a body that is gone": {5452, "plain"},
		"a shape has left only a return":              {5404, "default"},
		"growing the stack spoils unused arguments":   {6000, "plain"},
		"a loop's body drops an argument's store":     {6032, "plain"},
		"a folded sum's name passes to its operand":   {7091, "plain"},
		"a literal is gone with its call":             {7103, "plain"},
		"the epilogue bears an inlined line":          {8116, "default"},
		"a kept literal's calls are all gone":         {9304, "default"},
		"a copy of a folded sum names its operand":    {10034, "plain"},
		"a move before a join bears a later line":     {10043, "plain"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			program := truth.Generate(c.seed, functions)
			checkBuilds(t, c.build, program, must.Get(program.Record(t.TempDir())), board, c.seed, 0)
		})
	}
}
