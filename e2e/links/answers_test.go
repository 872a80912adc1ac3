//go:build linux

package links

import (
	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// Only the status that fasthttp sends is a failure. If nothing can replace it, the stop is still in the code that set it.
func checkReplacedStatus(f *tiesFleet) {
	f.Admin.Do("break", "ties", "error")
	for _, test := range []struct{ path, code string }{{"/fast/replaced", "500"}, {"/fast/kept", "503"}, {"/fast/deferred", "502"}} {
		cached, failed := f.post("/fast/cached"), f.post(test.path)
		f.Admin.Wait()
		if path, code := f.Admin.Print("path"), f.Admin.Print("code"); path != `"`+test.path+`"` || code != test.code {
			f.t.Fatalf("it stopped for %s with %s, want %+v", path, code, test)
		}
		if frames := rig.Ask[api.Stack](f.Admin, "stack").Frames; test.code == "500" && !hasFunction(frames, "main.replaceStatus") {
			f.t.Errorf("the code that set the status has returned:%s", describe(frames))
		}
		f.Admin.Do("continue")
		cached()
		failed()
	}
}
