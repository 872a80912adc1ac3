package rpc

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
)

func anyone(r *http.Request) (context.Context, error) { return r.Context(), nil }

// connect serves one method, and returns a client for it.
func connect[Request, Reply any](t testing.TB, method Method[Request, Reply], handle func(context.Context, Request) (Reply, error)) *Client {
	mux := http.NewServeMux()
	method.Handle(mux, 8<<20, anyone, handle)
	address, identity := listen(t, mux)
	client := NewClient(address, identity.Fingerprint, "")
	t.Cleanup(client.Close)
	return client
}

func same[V any](_ context.Context, value V) (V, error) { return value, nil }

func TestValuesArriveAsTheyWereSent(t *testing.T) {
	type value struct {
		At, Never time.Time
		Address   netip.AddrPort
		Key       [4]byte
		Stored    json.RawMessage
		ByID      map[int]string
		Empty     []int `json:"empty,omitzero"`
		Absent    []int `json:"absent,omitzero"`
		Long      []bool
		Inner     *value
	}
	want := value{
		At: time.Date(2027, 1, 2, 3, 4, 5, 6, time.UTC), Address: netip.MustParseAddrPort("[::1]:7"), Key: [4]byte{1, 2, 3, 4},
		Stored: json.RawMessage(`{"a":1}`), ByID: map[int]string{-1: "not UTF-8: \xff"}, Empty: []int{}, Long: make([]bool, 200_000),
	}
	for range 100 {
		want = value{Inner: new(want)}
	}
	method := NewMethod[value, value]("same")
	if got, err := method.Call(t.Context(), connect(t, method, same), want); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the value changed on its way (error: %v)", err)
	}
}

func TestCallsOfAllSizesGetTheirOwnReplies(t *testing.T) {
	client := connect(t, echo, same)
	var calls sync.WaitGroup
	for n := range 120 {
		calls.Go(func() {
			size := []int{n, frameBytes - n, n * 3000}[n%3]
			text := strings.Repeat(fmt.Sprint(n, " "), size)[:size]
			if got, err := echo.Call(t.Context(), client, text); got != text {
				t.Errorf("call %d sent %d bytes and got %d others (error: %v)", n, size, len(got), err)
			}
		})
	}
	calls.Wait()
}

// waiter returns a client whose calls of echo wait until they are given up, unless they have text.
func waiter(t *testing.T) (client *Client, began, ended chan bool) {
	began, ended = make(chan bool, 3*maxCalls), make(chan bool, 3*maxCalls)
	return connect(t, echo, func(ctx context.Context, text string) (string, error) {
		if text == "" {
			began <- true
			<-ctx.Done()
			ended <- true
		}
		return text, nil
	}), began, ended
}

func TestWaitingCallsHoldUpNoOtherAndEndWithTheirCaller(t *testing.T) {
	const count = 2*maxCalls + 10
	client, began, ended := waiter(t)
	ctx, giveUp := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	for range count {
		calls.Go(func() {
			if _, err := echo.Call(ctx, client, ""); !errors.Is(err, context.Canceled) {
				t.Errorf("a call that was given up returned %v", err)
			}
		})
	}
	must.Happen(t, "all calls to begin", func() bool { return len(began) == count })
	if got, err := echo.Call(t.Context(), client, "next"); got != "next" {
		t.Errorf("a further call got %q and %v", got, err)
	}
	giveUp()
	calls.Wait()
	must.Happen(t, "all handlers to end", func() bool { return len(ended) == count })
}

func TestALostConnectionEndsItsCallsAndIsMadeAgain(t *testing.T) {
	client, began, ended := waiter(t)
	go func() {
		<-began
		client.line.mu.Lock()
		defer client.line.mu.Unlock()
		<-client.line.current.dialed
		_ = client.line.current.wire.conn.NetConn().Close()
	}()
	if _, err := echo.Call(t.Context(), client, ""); CodeOf(err) != Unavailable {
		t.Errorf("got %v, want the code Unavailable", err)
	}
	if got, err := echo.Call(t.Context(), client, "next"); got != "next" {
		t.Errorf("the next call got %q and %v", got, err)
	}
	must.Happen(t, "the handler to end", func() bool { return len(ended) == 1 })
}

func TestCloseSparesCallsInFlightAndThenHangsUp(t *testing.T) {
	var client *Client
	connection := make(chan *outbound, 1)
	client = connect(t, echo, func(_ context.Context, text string) (string, error) {
		client.line.mu.Lock()
		connection <- client.line.current
		client.line.mu.Unlock()
		client.Close()
		return text, nil
	})
	for _, text := range []string{"in flight", "after Close"} {
		if got, err := echo.Call(t.Context(), client, text); got != text {
			t.Fatalf("the call %s got %q and %v", text, got, err)
		}
		must.Happen(t, "the connection to close", (<-connection).hasFailed)
	}
}

func TestAPanicFailsOnlyItsCall(t *testing.T) {
	client := connect(t, echo, func(_ context.Context, text string) (string, error) { return text[:2], nil })
	if _, err := echo.Call(t.Context(), client, ""); CodeOf(err) != Unavailable {
		t.Errorf("got %v, want the code Unavailable", err)
	}
	if got, err := echo.Call(t.Context(), client, "next"); got != "ne" {
		t.Errorf("the next call got %q and %v", got, err)
	}
}

// pipe returns the client's end of a connection in memory, whose other end serve takes.
func pipe(t *testing.T, serve func(*tls.Conn)) *tls.Conn {
	identity := newIdentity(t)
	near, far := net.Pipe()
	t.Cleanup(func() { _ = near.Close() })
	go serve(tls.Server(far, &tls.Config{Certificates: []tls.Certificate{identity.certificate}}))
	conn := tls.Client(near, NewClient("", identity.Fingerprint, "").line.config)
	must.Succeed(t, conn.Handshake())
	return conn
}

func TestSilenceEndsAConnectionButIdlenessDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served := make(chan bool, 2)
		serve := func(conn *tls.Conn) {
			serveFrames(conn, nil)
			served <- true
		}
		ignore := func(conn *tls.Conn) { _, _ = io.Copy(io.Discard, conn) }
		idle, unanswered := newWire(pipe(t, serve), serverSilence), newWire(pipe(t, ignore), serverSilence)
		go idle.receive(func(frame) {})
		go unanswered.receive(func(frame) {})
		go ignore(pipe(t, serve))

		time.Sleep(serverSilence + time.Millisecond)
		if err := context.Cause(unanswered.ctx); err == nil || !strings.Contains(err.Error(), "silent") {
			t.Errorf("the connection to a silent server ended with %v", err)
		}
		time.Sleep(time.Hour)
		if len(served) != 1 || idle.ctx.Err() != nil {
			t.Errorf("the server hung up on %d of a silent and an idle client; the idle one has %v", len(served), context.Cause(idle.ctx))
		}
	})
}

func TestAServerThatDoesNotReadKeepsNoCallerPastItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := &outbound{dialed: make(chan struct{}), calls: map[uint32]*pendingCall{}}
		out.wire = newWire(pipe(t, func(conn *tls.Conn) { _ = conn.Handshake() }), serverSilence)
		defer out.wire.end(nil)
		close(out.dialed)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		if _, err := echo.Call(ctx, &Client{line: &line{current: out}}, "hello"); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestAMalformedRequestIsRefused(t *testing.T) {
	w := newWire(pipe(t, func(conn *tls.Conn) { serveFrames(conn, nil) }), serverSilence)
	w.send(t.Context(), 7, []byte("no head"))
	var f frame
	must.Succeed(t, w.readInto(make([]byte, headerBytes), func(got frame) { f = frame{got.call, got.flags, append([]byte(nil), got.data...)} }))
	var status Code
	if _, err := decoding.UnmarshalFirst(f.data, &status); f.call != 7 || status != Invalid {
		t.Errorf("got status %d for call %d (error: %v)", status, f.call, err)
	}
}

// BenchmarkCall has both ends in one process, which hides most of the cost of waking the other.
func BenchmarkCall(b *testing.B) {
	client, text := connect(b, echo, same), strings.Repeat("x", 500)
	for b.Loop() {
		must.Get(echo.Call(b.Context(), client, text))
	}
}
