package counts

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

// Until a host has a share, each of its passes is copied, and uses up the ration for reading.
func TestAHostThatWasJustLostDelaysNoOthersShare(t *testing.T) {
	var showed error
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "== 900", 0)
		f.logOnAllHosts()
		f.fleet.AskWaiting = func(ctx context.Context, _ string, _ int) (hostapi.Waiting, error) {
			<-ctx.Done()
			return hostapi.Waiting{}, ctx.Err()
		}
		began := time.Now()
		f.report("b", hitcount.Report{Epoch: 20, Wanted: 1})
		if waited := time.Since(began); waited >= hitcount.AskTime {
			showed = fmt.Errorf("the live host waited %v for its share", waited)
		}
		time.Sleep(hitcount.AskTime) // for any poll to end
	})
	knownbug.Expect(t, "lost-host-leaves-counted-hit-unread", showed)
}
