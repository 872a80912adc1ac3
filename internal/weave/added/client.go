//go:build ignore

package anyclient

// Added to every package that makes calls. The hooked files cannot gain
// imports, so they reach the runtime through these names.

import (
	"context"
	"runtime"
)

type lullCall struct{ call runtime.LullCall }

func lullBegin(ctx context.Context, stream *runtime.LullStream) runtime.LullCall {
	var in *runtime.LullInbound
	if runtime.LullNeedsContext() {
		in, _ = ctx.Value(runtime.LullKey{}).(*runtime.LullInbound)
	}
	return runtime.LullBegin(in, stream)
}

func lullEnd(outer runtime.LullCall) { runtime.LullEnd(outer) }

func (c *lullCall) begin(ctx context.Context, stream *runtime.LullStream) runtime.LullCall {
	outer := lullBegin(ctx, stream)
	c.call = runtime.LullCurrent()
	return outer
}

func (c *lullCall) resume() runtime.LullCall { return runtime.LullResume(&c.call) }

func lullShelter() { runtime.LullShelter() }

func lullUnshelter() { runtime.LullUnshelter() }
