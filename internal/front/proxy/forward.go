package proxy

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"

	"lull.example/lull/internal/token/abi"
)

// forward passes one request on with a tag. The rest of this file undoes what httputil.ReverseProxy would change.
func forward(w http.ResponseWriter, r *http.Request, transport http.RoundTripper, target *url.URL, tag string) {
	var body upload
	proxy := &httputil.ReverseProxy{Transport: transport}
	proxy.Rewrite = func(p *httputil.ProxyRequest) {
		p.Out.URL.RawQuery = r.URL.RawQuery // as it was sent, even if Go cannot parse it
		p.SetURL(target)
		for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
			if values := r.Header[name]; values != nil {
				p.Out.Header[name] = values
			}
		}
		p.Out.Header.Set(abi.LullTagHeader, tag)
		p.Out.Trailer = r.Trailer // the server fills this map when the body ends
		if p.Out.Body != nil {
			body.ReadCloser, p.Out.Body = p.Out.Body, &body
		}
	}
	proxy.ModifyResponse = func(reply *http.Response) error {
		w.Header()["Date"], w.Header()["Content-Type"] = nil, nil // or else the server makes them up
		// A gRPC status in the headers of an empty reply counts only if those end the stream, so they must not be flushed.
		if reply.ContentLength != 0 {
			proxy.FlushInterval = -1
		}
		// A server of HTTP/1 would discard the rest of the upload. If the service leaves some unread, the connection cannot serve again.
		if r.ProtoMajor == 1 && body.ReadCloser != nil && !body.hasEnded.Load() && reply.StatusCode != http.StatusSwitchingProtocols {
			w.Header().Set("Connection", "close")
			return http.NewResponseController(w).EnableFullDuplex()
		}
		return nil
	}
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, err error) {
		http.Error(w, "lull proxy: "+err.Error(), http.StatusBadGateway)
	}
	proxy.ServeHTTP(upgradable{w}, r)
}

// An upload is a request's body that knows whether all of it has been read.
type upload struct {
	io.ReadCloser
	hasEnded atomic.Bool
}

func (u *upload) Read(b []byte) (int, error) {
	n, err := u.ReadCloser.Read(b)
	if err == io.EOF {
		u.hasEnded.Store(true)
	}
	return n, err
}

// An upgradable reply keeps the bytes that its client sent before the upgrade was accepted.
type upgradable struct{ http.ResponseWriter }

func (u upgradable) Unwrap() http.ResponseWriter { return u.ResponseWriter }

func (u upgradable) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(u.ResponseWriter).Hijack()
	if half, ok := conn.(halfCloser); ok {
		conn = bufferedConn{half, io.MultiReader(io.LimitReader(buffered, int64(buffered.Reader.Buffered())), conn)}
	}
	return conn, buffered, err
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

type bufferedConn struct {
	halfCloser
	all io.Reader
}

func (c bufferedConn) Read(b []byte) (int, error) { return c.all.Read(b) }
