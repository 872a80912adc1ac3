package requests

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// The requests share a worker, and their calls are quick, so most copies do not show the one that was asked for.
func TestAFlawedCopyIsNeitherShownNorStored(t *testing.T) {
	o := threeDesks(t)
	outside := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(5 * time.Millisecond) }))
	defer outside.Close()
	o.send("/queue/" + outside.Listener.Addr().String() + "/1")
	o.send("/queue/" + outside.Listener.Addr().String() + "/2")
	rig.Until(t, "both are in flight", func() bool { return len(o.list("--older", "200ms").Requests) == 2 })
	request, taken := o.list("--older", "200ms").Requests[0], 0
	rig.Until(t, "some copies were kept, and some flawed", func() bool {
		got, err := fleettest.Ask[api.Taken](t.Context(), o.Client, "snapshot", "--request", request.ID)
		if err != nil && strings.Contains(err.Error(), "none of 10 copies") {
			return false
		}
		rig.Check(t, err)
		taken++
		frames := rig.Ask[api.Stack](o.Admin, "stack", "--hit", got.Hit.ID).Frames
		handler := slices.IndexFunc(frames, func(f api.Frame) bool { return f.Process == "front" && strings.HasPrefix(f.Function, "main.init.") })
		if handler < 0 {
			t.Fatalf("it has no handler:\n%s", o.Admin.Do("stack", "--hit", got.Hit.ID))
		}
		if path := o.Admin.Print("r.URL.Path", "--hit", got.Hit.ID, "--frame", fmt.Sprint(handler)); "GET "+strings.Trim(path, `"`) != request.Operation {
			t.Fatalf("the snapshot of %s has %s", request.Operation, path)
		}
		return taken >= 5 && strings.Count(o.Admin.Do("audit"), "(processes: ") > taken
	})
	if hits := rig.Ask[api.HitList](o.Admin, "hits").Hits; len(hits) != taken || strings.Contains(o.Admin.Do("audit"), "discard") {
		t.Errorf("%d snapshots have %d hits, or a flawed copy was stored", taken, len(hits))
	}
}
