//go:build ignore

package grpc

import (
	"context"
	"runtime"
)

func lullSheltered() bool { return runtime.LullSheltered() }

// lullNewStream is apart from newClientStream, where a defer would slow unary calls.
func lullNewStream(ctx context.Context, desc *StreamDesc, cc *ClientConn, method string, opts []CallOption) (ClientStream, error) {
	lullShelter()
	defer lullUnshelter()
	return newClientStream(ctx, desc, cc, method, opts...)
}

// lullStream is the call of a streaming RPC. A unary one lives in invoke's frame.
type lullStream struct {
	lullCall
	users runtime.LullStream
}

// lullOutside reports whether this goroutine has yet to enter the stream's call.
func (cs *clientStream) lullOutside() bool {
	return cs.lull == nil || runtime.LullCurrent().ID != cs.lull.call.ID
}

// lullWithRetry is apart from withRetry, where a defer would slow unary calls.
func (cs *clientStream) lullWithRetry(op func(*csAttempt) error, onSuccess func()) error {
	defer lullEnd(cs.lullEnter())
	return cs.withRetry(op, onSuccess)
}

// lullEnter starts an operation on a stream. The first one opens it.
func (cs *clientStream) lullEnter() runtime.LullCall {
	s := cs.lull
	if s != nil {
		return s.resume()
	}
	s = new(lullStream)
	cs.lull = s
	if cs.desc.ClientStreams {
		return s.begin(cs.ctx, &s.users)
	}
	return s.begin(cs.ctx, nil)
}

func (cs *clientStream) lullSend() {
	if cs.lull != nil {
		runtime.LullSend(&cs.lull.users)
	}
}

func lullServed(served bool) { runtime.LullServed(served) }

func lullReadMessage() { runtime.LullReadMessage() }
