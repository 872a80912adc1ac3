package outbox

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

func TestHitsGoRoundAStalledDiskAndAPassThatWaitsForItsNumber(t *testing.T) {
	for _, stalls := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			o, thaw := open(t), make(chan struct{})
			defer synctest.Wait()
			defer close(thaw)
			if stalls {
				o.db.Post(func(*store.Tx) { <-thaw }, func(error) {})
			} else {
				must.Succeed(t, o.db.Close())
			}
			spared := make(chan []hostapi.HitRecord, 1)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				_ = o.Write(ctx, func(*hostapi.HitRecord) bool { return true }, func(hits []hostapi.HitRecord) error { spared <- hits; return nil })
			}()
			waiting := capture(1)
			waiting.HitCondition = "% 2"
			o.Add(waiting, func() {})
			o.Add(capture(2), func() {})
			select {
			case hits := <-spared:
				if len(hits) != 1 || hits[0].ID != "2" || o.Problem() == "" {
					t.Errorf("%d hits were sent, and the problem is %q", len(hits), o.Problem())
				}
			case <-time.After(time.Minute):
				t.Errorf("with a stall: %v, the hit is held back", stalls)
			}
			flushing, giveUp := context.WithTimeout(ctx, time.Second)
			defer giveUp()
			if o.Flush(flushing) == nil {
				t.Error("the pass counts as stored")
			}
		})
	}
}

func TestAnyWriteThatStallsIsAProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, thaw := open(t), make(chan struct{})
		o.db.Post(func(*store.Tx) { <-thaw }, func(error) {})
		time.Sleep(2 * stallTime)
		during := o.Problem()
		close(thaw)
		o.db.Settle()
		if after := o.Problem(); during != errStalled.Error() || after != "" {
			t.Errorf("the problem was %q, and then %q", during, after)
		}
	})
}
