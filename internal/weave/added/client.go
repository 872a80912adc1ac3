//go:build ignore

package anyclient

// Added to every package that makes calls. The hooked files cannot gain
// imports, so they reach the runtime through these names.

import (
	"context"
	"runtime"
)

type lullCall struct{ call runtime.LullCall }

func lullBegin(ctx context.Context) runtime.LullCall { return runtime.LullBegin(lullNamedBy(ctx)) }

// lullNamedBy returns a context's request, or nil.
func lullNamedBy(ctx context.Context) *runtime.LullInbound {
	if !runtime.LullServes() {
		return nil
	}
	in, _ := ctx.Value(runtime.LullKey{}).(*runtime.LullInbound)
	if in == nil {
		in = runtime.LullHeldBy(ctx)
	}
	return in
}

type lullLog = runtime.LullLog

// lullStartLog returns zero unless the call that is about to begin is to be logged.
func lullStartLog(ctx context.Context) lullLog {
	if !runtime.LullMayLog() {
		return 0
	}
	return runtime.LullStartLog(lullNamedBy(ctx))
}

func lullEnd(outer runtime.LullCall) { runtime.LullEnd(outer) }

func (c *lullCall) begin(ctx context.Context) runtime.LullCall {
	outer := lullBegin(ctx)
	c.call = runtime.LullCurrent()
	return outer
}

// open begins a call that lasts until close.
func (c *lullCall) open(ctx context.Context, sends bool) runtime.LullCall {
	outer := lullBegin(ctx)
	runtime.LullKeepOpen(sends)
	c.call = runtime.LullCurrent()
	return outer
}

func (c *lullCall) resume() runtime.LullCall { return runtime.LullResume(&c.call) }

func (c *lullCall) close() {
	if c != nil {
		runtime.LullClose(&c.call)
	}
}

func lullIsToken(text string) bool { return new(runtime.LullToken).Decode(text) }

func lullShelter() { runtime.LullShelter() }

func lullUnshelter() { runtime.LullUnshelter() }
