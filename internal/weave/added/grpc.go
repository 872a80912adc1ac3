//go:build ignore

package grpc

import (
	"context"
	"runtime"
)

// A lullStream lies behind a pointer, since a clientStream has room for one more word in its size class.
type lullStream struct {
	lullCall
	log lullLog
}

func lullSheltered() bool { return runtime.LullSheltered() }

// lullNewStream is apart from newClientStream, where a defer would slow unary calls.
func lullNewStream(ctx context.Context, desc *StreamDesc, cc *ClientConn, method string, opts []CallOption) (ClientStream, error) {
	lullShelter()
	defer lullUnshelter()
	log := lullStartLog(ctx)
	if log == 0 {
		return newClientStream(ctx, desc, cc, method, opts...)
	}
	defer log.Leave()
	log.Add(runtime.LullOperation, method)
	stream, err := newClientStream(ctx, desc, cc, method, opts...)
	if err != nil {
		lullEndLog(log, err)
	}
	return stream, err
}

// lullOutside reports whether this goroutine has yet to enter the stream's call.
// A unary call has none here, since it lives in invoke's frame.
func (cs *clientStream) lullOutside() bool {
	return cs.lull == nil || runtime.LullCurrent().ID != cs.lull.call.ID
}

// lullWithRetry does an operation on a stream, and the first one opens it. It is apart
// from withRetry, where a defer would slow unary calls.
func (cs *clientStream) lullWithRetry(op func(*csAttempt) error, onSuccess func()) error {
	if cs.lull != nil {
		defer lullEnd(cs.lull.resume())
		return cs.withRetry(op, onSuccess)
	}
	cs.lull = &lullStream{log: runtime.LullLogging()}
	defer lullEnd(cs.lull.open(cs.ctx, cs.desc.ClientStreams))
	err := cs.withRetry(op, onSuccess)
	if err != nil {
		cs.lull.close()
	}
	return err
}

func (cs *clientStream) lullSend() {
	if cs.lull != nil {
		runtime.LullSend(&cs.lull.call)
	}
}

func lullServed(served bool) { runtime.LullServed(served) }

func lullReadMessage() { runtime.LullReadMessage() }
