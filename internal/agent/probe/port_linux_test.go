package probe

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
)

// The clock is simulated, so the limit holds on any machine.
func TestAPortIsTakenSoonAfterItComesFree(t *testing.T) {
	for _, freeAfter := range []time.Duration{time.Millisecond, BindPatience / 2, BindPatience - time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			old := must.Get(net.Listen("tcp", "127.0.0.77:0")) // an address where no other test takes ports
			spec := must.Get(Parse(old.Addr().String() + "=http://127.0.0.1:1"))
			time.AfterFunc(freeAfter, func() { _ = old.Close() })
			began := time.Now()
			must.Succeed(t, Serve(t.Context(), spec, func() bool { return true }))
			if refused := time.Since(began) - freeAfter; refused < 0 || refused > 50*time.Millisecond {
				t.Errorf("the port refused for %v", refused)
			}
		})
	}
}
