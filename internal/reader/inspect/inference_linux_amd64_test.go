package inspect

import (
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestTypedArgumentsSettleTheTypeParametersThatTheyName(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	must.Succeed(t, written("inference").Write(r.dir))
	r.compile()
	x := r.start(t)
	x.expectShown(x.frames(x.stopAt("main.report"))[0].Place, map[string]string{
		"get(prices, 5)": "50", "get[int64](prices, 5)": "50", "or(prices, 6, 1)": "1", "has(prices, 5)": "true", "has[map[int64]int64](prices, 6)": "false",
		"scale(prices, 2)": "!no instance", "scale[int64](prices, 2)": "!no instance", "scale(prices, int64(2))": "2", "scale[int64, int64](prices, 2)": "2",
		"pad(counts, 2)": "!no instance", "pad(counts, int64(2))": "3",
	})
}
