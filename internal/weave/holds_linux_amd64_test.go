package weave

import (
	"math"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestOneRequestsLongHoldProlongsNoOthers(t *testing.T) {
	dir := t.TempDir()
	callee, middle, driver := startCallee(t, dir), startMember(t, "serve", dir, "middle", true), startMember(t, "drive", dir, "driver", true)
	for _, isSnapshot := range []bool{true, false} {
		driver.send(t, "direct/http1/middle", "direct/http1/callee")
		request := middle.resolve(t, callee.next(t).Caller).Request
		must.Succeed(t, middle.HoldReply(middle.mem, request))
		if isSnapshot {
			must.Succeed(t, middle.HoldReplyUntil(middle.mem, request, math.MaxInt64))
			must.Succeed(t, middle.ReleaseReply(middle.mem, request))
		}
		callee.answer()
		driver.succeeds(t)
	}
}
