//go:build linux

package links

import (
	"errors"
	"strings"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

// Only the status that fasthttp sends is a failure. If nothing can replace it, the stop is still in the code that set it.
func checkReplacedStatus(f *tiesFleet) {
	f.Admin.Do("break", "ties", "error")
	for _, test := range []struct{ path, code string }{{"/fast/replaced", "500"}, {"/fast/kept", "503"}, {"/fast/deferred", "502"}, {"/fast/wrapped", "503"}} {
		cached, failed := f.post("/fast/cached"), f.post(test.path)
		f.Admin.Wait()
		if path, code := f.Admin.Print("path"), f.Admin.Print("code"); path != `"`+test.path+`"` || code != test.code {
			f.t.Fatalf("it stopped for %s with %s, want %+v", path, code, test)
		}
		if frames := rig.Ask[api.Stack](f.Admin, "stack").Frames; test.code == "500" && !hasFunction(frames, "main.replaceStatus") {
			f.t.Errorf("the code that set the status has returned:%s", describe(frames))
		}
		if t := f.t; test.path == "/fast/wrapped" {
			var lost error
			if !hasFunction(rig.Ask[api.Stack](f.Admin, "stack").Frames, "main.refuse") {
				lost = errors.New("the code that set the status has returned")
			}
			knownbug.Expect(t, "fasthttp-error-lacks-wrapped-handler", lost)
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
	const open = "/fast/indirect/registered"
	var showed error
	if strings.Contains(hits, open) {
		showed = errors.New(open + " was answered 200, and is listed")
	}
	t := f.t
	knownbug.Expect(t, "fasthttp-error-fires-for-kept-request", showed)
	if strings.Contains(strings.ReplaceAll(hits, open, ""), "/fast/indirect") {
		f.t.Errorf("requests that were answered 200 are listed:\n%s", hits)
	}
}
