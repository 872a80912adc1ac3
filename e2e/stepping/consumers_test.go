//go:build linux

package stepping

import (
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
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
	for _, kind := range []string{"bare", "background", "service", "interface", "custom", "request", "framed", "exchange", "holder", "boxed", "http"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			w, answer := stopOrder(t, kind)
			w.until("front", "store")
			w.expectValue("name", `"order"`)
			w.finish(answer, "stored")
		})
	}
}
