package clock

import (
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
)

func TestRepayingMovesOnlyTheWallClock(t *testing.T) {
	p := must.Get(OpenPage(filepath.Join(t.TempDir(), "clock")))
	defer p.Close()
	lead := func() time.Duration {
		wall, monotonic := p.Clocks()
		return time.Duration(wall - monotonic)
	}
	before, began := lead(), p.Monotonic()
	must.Succeed(t, p.SetRepaid(int64(time.Hour)))
	must.Succeed(t, p.Update(p.Curve().Through))
	if gained, passed := lead()-before, time.Duration(p.Monotonic()-began); gained != time.Hour || passed < 0 || passed > time.Hour/2 {
		t.Errorf("the wall clock gained %v, and the monotonic one moved by %v", gained, passed)
	}
	for range 2 { // in each slot
		if p.Set(0); p.Repaid() != 0 {
			t.Errorf("after Set, %v is repaid", time.Duration(p.Repaid()))
		}
	}
}
