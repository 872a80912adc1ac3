package freeze

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/clock"
)

func TestTheHolderThawsAPauseThatItsAgentLetsRunOut(t *testing.T) {
	page := must.Get(clock.OpenPage(filepath.Join(t.TempDir(), "clock")))
	defer page.Close()
	holdFor := func(left time.Duration) {
		must.Succeed(t, page.Update(func(real, fleet int64) clock.Curve {
			return clock.Curve{HoldUntil: real + int64(left), Segments: []clock.Segment{{Real: real, Fleet: fleet, Rate: 1}}}
		}))
	}
	pid, _ := shell(t, "exec sleep 1000")
	h := &holder{freezer: freezer(t), page: page.Path()}
	s := &service{holder: h, lapse: h.watchForLapse(t.Context(), os.Getpid())}
	holdFor(time.Hour)
	freeze(t, h.freezer, pid)
	must.Succeed(t, s.KeepPause(Request{}, nil))
	if time.Sleep(2 * lapsePoll); states(pid)['t'] == 0 {
		t.Fatal("it was thawed while the hold lasted")
	}
	holdFor(0)
	must.Happen(t, "it is thawed", func() bool { return states(pid)['t'] == 0 })
}
