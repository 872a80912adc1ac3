package inspect

import "testing"

func TestVariablesOfGenericCodeMatchTheirRecord(t *testing.T) {
	t.Parallel()
	checkWritten(t, "generic", newScoreboard(t, map[string]float64{"debug-main: variables, top frame": 0.01, "plain: variables, top frame": 0.7}))
}
