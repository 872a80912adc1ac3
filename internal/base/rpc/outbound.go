package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"sync"
	"time"
)

const (
	connectTimeout = 10 * time.Second
	// serverSilence is how long a server may send nothing before it counts as gone.
	serverSilence = 2 * beatPeriod
)

// A line is the way to one server. It connects when a call needs that.
type line struct {
	address string
	config  *tls.Config
	recent  recentCalls

	mu      sync.Mutex // also for the outbounds' calls
	current *outbound  // nil, or where the next call goes
	closed  bool       // no connection is kept between calls
}

// An outbound is a client's connection.
type outbound struct {
	dialed   chan struct{} // closed once wire or err is set
	wire     *wire
	err      error
	hangUp   context.CancelFunc
	lastCall uint32
	calls    map[uint32]*pendingCall
}

type pendingCall struct {
	reply *bytes.Buffer
	done  chan struct{} // closed once the reply is whole
}

// exchange sends a request, and returns its reply, which lies in a buffer.
func (l *line) exchange(ctx context.Context, request []byte, buffer *bytes.Buffer) ([]byte, error) {
	call := &pendingCall{reply: buffer, done: make(chan struct{})}
	out, id := l.begin(call)
	defer l.finish(out, id)
	select {
	case <-out.dialed:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if out.err != nil {
		return nil, unsentError{out.err}
	}
	sent := make(chan struct{})
	go func() { // a full connection must not keep the caller past its deadline
		defer close(sent)
		out.wire.send(ctx, id, request)
	}()
	select {
	case <-call.done:
		return buffer.Bytes(), nil
	case <-out.wire.ctx.Done():
		if l.isAnswered(out, id) {
			return buffer.Bytes(), nil
		}
		return nil, context.Cause(out.wire.ctx)
	case <-ctx.Done():
		go func() {
			<-sent
			out.wire.write(out.wire.ctx, frame{call: id, flags: abandoned})
		}()
		return nil, ctx.Err()
	}
}

// begin gives a call its connection and its number there.
func (l *line) begin(call *pendingCall) (*outbound, uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	out := l.current
	if out == nil || len(out.calls) >= maxCalls || out.hasFailed() {
		ctx, hangUp := context.WithCancel(context.Background())
		out = &outbound{dialed: make(chan struct{}), hangUp: hangUp, calls: map[uint32]*pendingCall{}}
		l.current = out
		go l.attend(ctx, out)
	}
	out.lastCall++
	if out.calls[out.lastCall] = call; out.lastCall == math.MaxUint32 {
		l.current = nil
	}
	return out, out.lastCall
}

func (l *line) isAnswered(out *outbound, id uint32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return out.calls[id] == nil
}

func (l *line) finish(out *outbound, id uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(out.calls, id)
	l.dropIfUnused(out)
}

func (l *line) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed = true; l.current != nil {
		l.dropIfUnused(l.current)
	}
}

func (l *line) dropIfUnused(out *outbound) {
	if len(out.calls) > 0 {
		return
	}
	if l.closed && l.current == out {
		l.current = nil
	}
	if l.current != out {
		out.hangUp()
	}
}

func (out *outbound) hasFailed() bool {
	select {
	case <-out.dialed:
		return out.err != nil || out.wire.ctx.Err() != nil
	default:
		return false
	}
}

// attend connects, and then gathers replies until the connection fails or ctx ends.
func (l *line) attend(ctx context.Context, out *outbound) {
	conn, err := l.dial(ctx)
	if err != nil {
		out.err = err
		close(out.dialed)
		return
	}
	out.wire = newWire(conn, serverSilence)
	close(out.dialed)
	defer context.AfterFunc(ctx, func() { out.wire.end(net.ErrClosed) })()
	out.wire.receive(func(f frame) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if call := out.calls[f.call]; call != nil {
			call.reply.Write(f.data)
			if f.flags&lastPart != 0 {
				delete(out.calls, f.call)
				close(call.done)
			}
		}
	})
}

func (l *line) dial(ctx context.Context) (*tls.Conn, error) {
	conn, err := dialTLS(ctx, l.address, l.config)
	if err != nil {
		return nil, err
	}
	if conn.ConnectionState().NegotiatedProtocol != protocol {
		return nil, errors.Join(errOldServer, conn.Close())
	}
	return conn, nil
}
