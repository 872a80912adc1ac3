//go:build linux

package stepping

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/knownbug"
)

// stopOrder stops a request that waits for more passes of a consumer than a reader could look at within a step's limit.
func stopOrder(t *testing.T, kind string) (walk, <-chan string) {
	w := startProgram(t, "e2e/stepping/testdata/consumers", []string{"front"})
	rig.Until(t, "the member listens", func() bool { return len(rig.Must(filepath.Glob(filepath.Join(w.dir, "*@*")))) == 1 })
	w.breakAt("front", "order", "--times", "1")
	answer := w.get("/order?kind="+kind+"&", 1)
	w.Wait()
	return w, answer
}

func TestUntilOutlastsConsumersOfNoRequest(t *testing.T) {
	for _, kind := range []string{"bare", "background", "service", "interface", "custom", "request"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			w, answer := stopOrder(t, kind)
			w.until("front", "store")
			w.expectValue("name", `"order"`)
			w.finish(answer, "stored")
		})
	}
}

// The step would fail only after a minute. With the other kinds of context it takes about a second.
func TestUntilOutlastsConsumersWithAFrameworksContext(t *testing.T) {
	t.Parallel()
	w, _ := stopOrder(t, "framed")
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, err := w.Run(ctx, "until", "front", w.place("store"))
	if err != nil && ctx.Err() != nil {
		err = errors.New("the step is still behind the consumer's passes after 8 s")
	}
	knownbug.Expect(t, "until-starved-by-custom-contexts", err)
}
