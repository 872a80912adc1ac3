// Package proxy is `lull proxy`. It passes HTTP and gRPC requests on to a service, each with its user's tag,
// once the fleet is ready to stop for them.
package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"
)

// A Window is client.Window.
type Window interface {
	Enter(ctx context.Context) error
	Leave()
}

// ParseTarget checks the URL of a service.
func ParseTarget(text string) (*url.URL, error) {
	target, err := url.Parse(text)
	if err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Hostname() == "" {
		return nil, fmt.Errorf("it must be a URL such as http://pricing:8080, with https for TLS, not %.80q", text)
	}
	return target, nil
}

// Serve passes requests on until ctx ends. It takes HTTP/1 and HTTP/2 without TLS. It has no time-outs, since a request may wait at a stop for hours.
func Serve(ctx context.Context, listener net.Listener, target *url.URL, tag string, window Window) error {
	usual, h2c := newTransport(), newTransport()
	defer usual.CloseIdleConnections()
	defer h2c.CloseIdleConnections()
	h2c.Protocols, h2c.Proxy = new(http.Protocols), nil // a proxy of HTTP/1 cannot carry it
	h2c.Protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:gosec // see above
		if err := window.Enter(r.Context()); err != nil {
			http.Error(w, "lull proxy: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer func() { go window.Leave() }() // the reply must not wait for the coordinator
		transport := usual                   // with TLS, the service says which version it takes
		if r.ProtoMajor == 2 && target.Scheme == "http" {
			transport = h2c
		}
		forward(w, r, transport, target, tag)
	})}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // it fails only if the listener is closed already
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func newTransport() *http.Transport {
	return &http.Transport{Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, DisableCompression: true, ExpectContinueTimeout: time.Second}
}
