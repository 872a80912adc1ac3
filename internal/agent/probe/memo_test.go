package probe

import (
	"context"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/fleettest"
)

func TestAClosedPortStaysClosedForTheNextAgent(t *testing.T) {
	target := must.Get(fleettest.FreeAddress()).String()
	spec := must.Get(Parse(must.Get(fleettest.FreeAddress()).String() + "=tcp://" + target))
	spec.Memo = filepath.Join(t.TempDir(), "memo")
	first, end := context.WithCancel(t.Context())
	defer end()
	var paused atomic.Bool
	must.Succeed(t, Serve(first, spec, func() bool { return first.Err() != nil }))
	awaitListening(t, spec.Listen, false)
	end()

	paused.Store(true)
	asked := make(chan struct{}, 1)
	TakeOver(t.Context(), spec, func() bool {
		select {
		case asked <- struct{}{}:
		default:
		}
		return paused.Load()
	}, func(err error) { t.Error(err) })
	if <-asked; listening(spec.Listen) {
		t.Error("it opened in the pause")
	}
	defer must.Get(net.Listen("tcp", target)).Close()
	paused.Store(false)
	awaitListening(t, spec.Listen, true)
}
