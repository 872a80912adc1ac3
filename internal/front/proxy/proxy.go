// Package proxy is `lull proxy`. It passes HTTP and gRPC requests on to a service, each with its user's tag,
// once the fleet is ready to stop for them.
package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"

	"lull.example/lull/internal/token/abi"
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
	plain, http2 := newTransport(), newTransport()
	defer plain.CloseIdleConnections()
	defer http2.CloseIdleConnections()
	http2.Protocols = new(http.Protocols)
	http2.Protocols.SetHTTP2(true)
	http2.Protocols.SetUnencryptedHTTP2(true)
	forward := func(transport *http.Transport) http.Handler {
		return &httputil.ReverseProxy{
			Transport: transport, FlushInterval: -1,
			Rewrite: func(r *httputil.ProxyRequest) {
				r.Out.URL.RawQuery = r.In.URL.RawQuery // as it was sent, even if Go cannot parse it
				r.SetURL(target)
				for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
					if values := r.In.Header[name]; values != nil {
						r.Out.Header[name] = values
					}
				}
				r.Out.Header.Set(abi.LullTagHeader, tag)
			},
			ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
				http.Error(w, "lull proxy: "+err.Error(), http.StatusBadGateway)
			},
		}
	}
	toHTTP, toGRPC := forward(plain), forward(http2)
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:gosec // see above
		if err := window.Enter(r.Context()); err != nil {
			http.Error(w, "lull proxy: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer func() { go window.Leave() }() // the reply must not wait for the coordinator
		if r.ProtoMajor == 2 && strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
			toGRPC.ServeHTTP(w, r)
		} else {
			toHTTP.ServeHTTP(w, r)
		}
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
	return &http.Transport{Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, DisableCompression: true}
}
