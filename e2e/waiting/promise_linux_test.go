package waiting

import (
	"os"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/clock"
)

// awaitPromise waits until a host refuses holds, although the horizon is engaged.
func (r relays) awaitPromise(host *fleettest.Host) {
	page := members.RunDir(rig.Must(os.ReadFile(home.Home(host.Home).LastRunDir()))).ClockPage()
	rig.Until(r.T, "the host promises to keep running", func() bool {
		until, _ := clock.HeldUntil(page)
		return until.Before(time.Now()) && rig.Ask[api.Status](r.ada, "status").Clock.Engaged
	})
}

func TestAHostThatPromisedToKeepRunningStopsOnceItIsArmed(t *testing.T) {
	r := startRelays(t)
	backHost := r.Hosts[1]
	r.ada.Do("break", "front", "main.call")

	r.awaitPromise(backHost)
	reply := send(r.front+"/call", nil)
	r.ada.Wait()
	r.ada.Do("step", "--remote")
	if hit := rig.Ask[api.Status](r.ada, "status").Hit; hit == nil || hit.Process != "back" {
		t.Fatalf("the step ended at %+v", hit)
	}
	r.ada.Do("continue")
	r.wantDone(reply)

	r.awaitPromise(backHost)
	r.ada.Do("break", "back", "main.work", "--mine")
	r.wantStop(send(r.back+"/work", fromAda))
	r.ada.Do("clear", "2")

	r.awaitPromise(backHost)
	late := r.launchIn(backHost, "front", "late", r.back)
	r.wantStop(send(late+"/call", nil))
}
