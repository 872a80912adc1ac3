package taking

import (
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/hostapi"
)

func TestNoForkIsCopiedWhileAPauseWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue backlog.Backlog
		host, began := queue.Host("h1"), time.Now()
		time.AfterFunc(time.Second, must.Get(host.Room.Enter(t.Context(), queue.Join("bob", "paused"))))
		g := &gathering{taking: &taking{ctx: t.Context()}, ticket: queue.Join("ann", "forked")}
		_ = g.copyPreviewed(host, &copied{previewed: &hostapi.DumpRequest{IsGlanced: true}}) // it fails as soon as it asks, having no agent
		if time.Since(began) < time.Second {
			t.Error("the fork went first")
		}
	})
}
