//go:build linux

package stepping

import (
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
)

func startDetached(t *testing.T) walk {
	w := startProgram(t, "e2e/stepping/testdata/detached", []string{"front", "back"})
	rig.Until(t, "all members listen", func() bool { return len(rig.Must(filepath.Glob(filepath.Join(w.dir, "*@*")))) == 2 })
	return w
}

// One worker has just had a job of no request's. The other was started by a request that is still being served.
func TestUntilLooksAtEachJobOfAWorker(t *testing.T) {
	for _, pool := range []string{"shared", "lazy"} {
		t.Run(pool, func(t *testing.T) {
			t.Parallel()
			w := startDetached(t)
			w.get("/poll?", 0)
			<-w.get("/order?pool=lazy&", 0)
			w.breakAt("front", "order", "--times", "1")
			answer := w.get("/order?pool="+pool+"&", 1)
			w.Wait()
			w.until("front", "store")
			w.expectValue("name", `"order"`)
			w.finish(answer, "stored")
		})
	}
}
