//go:build linux

package links

import (
	"slices"
	"strings"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// Only the status that fasthttp sends is a failure.
func checkReplacedStatus(f *tiesFleet) {
	f.Admin.Do("break", "ties", "error")
	for _, test := range []struct{ path, code string }{{"/fast/replaced", "500"}, {"/fast/kept", "503"}, {"/fast/deferred", "502"}, {"/fast/wrapped", "503"}} {
		cached, failed := f.post("/fast/cached"), f.post(test.path)
		f.Admin.Wait()
		if path, code := f.Admin.Print("path"), f.Admin.Print("code"); path != `"`+test.path+`"` || code != test.code {
			f.t.Fatalf("it stopped for %s with %s, want %+v", path, code, test)
		}
		if frames := rig.Ask[api.Stack](f.Admin, "stack").Frames; slices.ContainsFunc(frames, func(frame api.Frame) bool { return frame.Hop == 0 && frame.IsOwn() }) {
			f.t.Errorf("%s: it stopped while a handler could still replace the status:%s", test.path, describe(frames))
		}
		f.Admin.Do("continue")
		cached()
		failed()
	}
}

// The only failure comes last, so a hit for any other request would be listed before it.
func checkIndirectlyReplacedStatus(f *tiesFleet) {
	f.Admin.Do("break", "ties", "error", "--log", "failed: {path}")
	for _, way := range []string{
		"closure-fails", "closure-mends", "closures", "method", "returned", "pointer", "header", "wrapped", "interface",
		"own-context", "made-context", "pooled-context", "list", "map", "recovers", "goto", "assigned", "registered",
	} {
		f.post("/fast/indirect/" + way)()
	}
	f.post("/fast/last")()
	var hits string
	rig.Until(f.t, "the failure is listed", func() bool {
		hits = f.Admin.Do("hits")
		return strings.Contains(hits, "/fast/last")
	})
	if strings.Contains(hits, "/fast/indirect") {
		f.t.Errorf("requests that were answered 200 are listed:\n%s", hits)
	}
}
