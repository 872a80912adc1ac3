package inspect

import (
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestAMethodThatIsInlinedInAWrapperHasItsArguments(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	must.Succeed(t, written("entries").Write(r.dir))
	r.compile()
	for _, method := range []string{"bound", "boundValue", "passing", "indirect", "promoted"} {
		for _, location := range []string{method, markIn("entries", method+"\n")} {
			t.Run(method+" at "+location, func(t *testing.T) {
				x := r.start(t)
				_, err := x.Resolve(location, "m.total == 40 && r.size == 2 && extra == 7")
				must.Succeed(t, err)
				x.expectShown(x.frames(x.stopAt(location, method))[0].Place, map[string]string{"m.total": "40", "r.size": "2", "extra": "7"})
			})
		}
	}
}
