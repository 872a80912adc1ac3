package rpc

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/base/must"
)

var echo = NewMethod[string, string]("echo")

func newIdentity(t testing.TB) Identity {
	identity, err := NewIdentity(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))
	must.Succeed(t, err)
	return identity
}

func listen(t testing.TB, handler http.Handler) (address string, identity Identity) {
	listener, identity := must.Get(net.Listen("tcp", "127.0.0.1:0")), newIdentity(t)
	go func() { _ = Serve(t.Context(), listener, identity, handler) }()
	return listener.Addr().String(), identity
}

// serve starts a server that echoes for the secret "open", and counts the requests that reach it.
func serve(t *testing.T) (address string, identity Identity, requests *atomic.Int32) {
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
	address, identity = listen(t, mux)
	return address, identity, requests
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
		{"too large for a frame", "open", strings.Repeat("x", 1<<20), TooLarge, "limit of 100 bytes"},
		{"large, with the wrong secret", "shut", strings.Repeat("x", 1<<20), Unauthenticated, "wrong secret"},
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

func TestBrowsersGetJSONOverHTTP2(t *testing.T) {
	address, identity, _ := serve(t)
	config := NewClient(address, identity.Fingerprint, "").line.config
	config.NextProtos = nil
	request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+"/api/echo", strings.NewReader(`"hello"`)))
	request.Header.Set("Authorization", "Bearer open")
	response, err := (&http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}).RoundTrip(request)
	must.Succeed(t, err)
	defer response.Body.Close()
	if body := string(must.Get(io.ReadAll(response.Body))); body != "\"hello\"\n" || response.ProtoMajor != 2 {
		t.Errorf("got %q over %s", body, response.Proto)
	}
}

func TestOtherVersionsAreNamed(t *testing.T) {
	address, identity, _ := serve(t)
	_, err := NewMethod[string, string]("unknown").Call(t.Context(), NewClient(address, identity.Fingerprint, "open"), "")
	if err == nil || !strings.Contains(err.Error(), "same version") {
		t.Errorf("got %v, want advice about versions", err)
	}
}
