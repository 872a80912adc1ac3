package rpc

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/notify"
)

func TestACallThatIsCutSaysThatItMayHaveTakenEffect(t *testing.T) {
	identity := must.Get(NewIdentity(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	listener, mux := must.Get(net.Listen("tcp", "127.0.0.1:0")), http.NewServeMux()
	serving, kill := context.WithCancel(t.Context())
	defer kill()
	anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
	whoServes.Handle(mux, 100, anyone, func(context.Context, bool) (int, error) {
		kill()
		<-t.Context().Done()
		return 0, nil
	})
	go func() { _ = Serve(serving, listener, identity, mux) }()
	client := NewGroupClient([]string{listener.Addr().String()}, nil, identity.Fingerprint, "", nil)
	defer client.Close()
	if _, err := whoServes.Call(t.Context(), client, true); CodeOf(err) != Unavailable || !strings.Contains(err.Error(), "may or may not") {
		t.Errorf("it says %v", err)
	}
}

// The connection that is cut has carried only the question of who leads.
func TestACallWhoseSearchIsCutIsNeverSent(t *testing.T) {
	identity := must.Get(NewIdentity(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	listener, mux := must.Get(net.Listen("tcp", "127.0.0.1:0")), http.NewServeMux()
	serving, kill := context.WithCancel(t.Context())
	defer kill()
	ServeLead(mux, func(string) bool { return true }, new(notify.Signal), func() Lead {
		kill()
		<-t.Context().Done()
		return Lead{}
	})
	var hasBegun atomic.Bool
	anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
	whoServes.Handle(mux, 100, anyone, func(context.Context, bool) (int, error) {
		hasBegun.Store(true)
		return 0, nil
	})
	go func() { _ = Serve(serving, listener, identity, mux) }()
	client := NewGroupClient([]string{listener.Addr().String()}, nil, identity.Fingerprint, "", nil)
	defer client.Close()
	if _, err := whoServes.Call(t.Context(), client, false); CodeOf(err) != Unavailable || strings.Contains(err.Error(), Unsure) || hasBegun.Load() {
		t.Errorf("it says %v; whether the call has begun: %t", err, hasBegun.Load())
	}
}
