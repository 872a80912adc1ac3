package rpc

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

var echo = NewMethod[string, string]("echo")

// serve starts a server that echoes for the secret "open", and counts the requests that reach it.
func serve(t *testing.T) (address string, identity Identity, requests *atomic.Int32) {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	if identity, err = NewIdentity(key); err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	requests = new(atomic.Int32)
	mux := http.NewServeMux()
	echo.Handle(mux, 100, func(r *http.Request) (context.Context, error) {
		requests.Add(1)
		if secret, _ := Credentials(r); secret != "open" {
			return nil, Errorf(Unauthenticated, "wrong secret")
		}
		return r.Context(), nil
	}, func(_ context.Context, text string) (string, error) {
		if text == "" {
			return "", errors.New("nothing to echo")
		}
		return text, nil
	})
	go func() { _ = Serve(t.Context(), listener, identity, mux) }()
	return listener.Addr().String(), identity, requests
}

func TestCall(t *testing.T) {
	address, identity, _ := serve(t)
	for _, c := range []struct {
		name, secret, text string
		code               Code
		want               string
	}{
		{"answered", "open", "hello", 0, "hello"},
		{"plain error", "open", "", Failed, "nothing to echo"},
		{"wrong secret", "shut", "hello", Unauthenticated, "wrong secret"},
		{"too large", "open", strings.Repeat("x", 200), TooLarge, "limit of 100 bytes"},
	} {
		got, err := echo.Call(t.Context(), NewClient(address, identity.Fingerprint, c.secret), c.text)
		if err != nil {
			got = err.Error()
		}
		if CodeOf(err) != c.code || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q with code %d, want %q with code %d", c.name, got, CodeOf(err), c.want, c.code)
		}
	}
}

func TestSecretIsNotSentToAnotherKey(t *testing.T) {
	address, _, requests := serve(t)
	_, err := echo.Call(t.Context(), NewClient(address, Fingerprint{1}, "open"), "hello")
	if CodeOf(err) != Unauthenticated || requests.Load() != 0 {
		t.Errorf("got %v after %d requests, want a refusal before any", err, requests.Load())
	}
}

func TestClosedPortIsUnavailable(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_ = listener.Close()
	if _, err := echo.Call(t.Context(), NewClient(listener.Addr().String(), Fingerprint{}, ""), "hello"); CodeOf(err) != Unavailable {
		t.Errorf("got %v, want the code Unavailable", err)
	}
}
