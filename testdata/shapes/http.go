package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"golang.org/x/net/http2"
)

// settle is how long a handler gives its caller to start waiting for a reply
// that it reads in a separate step.
const settle = 10 * time.Millisecond

// Members use throw-away certificates on loopback.
func clientTLS() *tls.Config { return &tls.Config{InsecureSkipVerify: true} }

func serverTLS() *tls.Config {
	public, private, err := ed25519.GenerateKey(nil)
	must(err)
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(err)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}
}

func protocols(set ...func(*http.Protocols, bool)) *http.Protocols {
	var p http.Protocols
	for _, s := range set {
		s(&p, true)
	}
	return &p
}

func client(protocol func(*http.Protocols, bool)) *http.Client {
	return &http.Client{Transport: &http.Transport{Protocols: protocols(protocol), TLSClientConfig: clientTLS(), MaxIdleConnsPerHost: 64}}
}

var (
	plainClient = client((*http.Protocols).SetHTTP1)
	tlsClient   = client((*http.Protocols).SetHTTP1)
	h2Client    = client((*http.Protocols).SetHTTP2)
	h2cClient   = client((*http.Protocols).SetUnencryptedHTTP2)
	//nolint:staticcheck // services still use it
	xnetClient = &http.Client{Transport: &http2.Transport{
		AllowHTTP: true,
		DialTLSContext: func(ctx context.Context, network, addr string, _ *tls.Config) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	}}
)

func serve(kind string, server func(net.Listener) error) {
	// On a loopback address of its own, no outgoing connection takes the port while the member is down.
	own := fmt.Sprintf("127.%d.%d.%d:0", self.Key[0], self.Key[1], self.Key[2])
	l, err := net.Listen("tcp", cmp.Or(self.Addrs[kind], own))
	must(err)
	self.Addrs[kind] = l.Addr().String()
	go func() { must(server(l)) }()
}

func serveHTTP() {
	mux := http.NewServeMux()
	mux.HandleFunc("/", answer(func(http.ResponseWriter, *http.Request) {}))
	mux.HandleFunc("/flush", answer(func(w http.ResponseWriter, _ *http.Request) {
		w.(http.Flusher).Flush()
		time.Sleep(settle)
	}))
	mux.HandleFunc("/abandon", answer(func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	mux.HandleFunc("/proxy", func(w http.ResponseWriter, r *http.Request) {
		sender, _ := parse(r.FormValue("for"))
		proxy(sender.mark(), w, r)
	})
	mux.Handle("/"+serviceName+"/", newGRPCServer())

	all := protocols((*http.Protocols).SetHTTP1, (*http.Protocols).SetHTTP2, (*http.Protocols).SetUnencryptedHTTP2)
	serve("http", (&http.Server{Handler: mux, Protocols: all}).Serve)
	serve("https", func(l net.Listener) error {
		return (&http.Server{Handler: mux, TLSConfig: serverTLS()}).ServeTLS(l, "", "")
	})
	serve("xnet", func(l net.Listener) error {
		for {
			conn, err := l.Accept()
			if err != nil {
				return err
			}
			go new(http2.Server).ServeConn(conn, &http2.ServeConnOpts{Handler: mux}) //nolint:staticcheck // services still use it
		}
	})
}

func answer(first http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		text, err := io.ReadAll(r.Body)
		if err == nil {
			first(w, r)
			err = receive(r.Context(), string(text))
		}
		if err == nil && r.Header.Get("Lull") != "" && woven {
			err = errLeaked
		}
		if err != nil {
			fmt.Fprint(w, err)
		}
	}
}

func send(ctx context.Context, c *http.Client, url, text string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(text))
	if err != nil {
		return nil, err
	}
	return c.Do(req)
}

func post(c *http.Client, scheme, kind, path string) transport {
	return func(ctx context.Context, _ string, to card, text string) error {
		resp, err := send(ctx, c, scheme+to.Addrs[kind]+path, text)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.Request.URL.Query().Has("late") { // the peer goes on with the route before the body is read
			time.Sleep(5 * settle)
		}
		problem, err := io.ReadAll(resp.Body)
		if len(problem) > 0 || resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status + " " + string(problem))
		}
		return err
	}
}

// abandon hangs up before the peer goes on with the route.
func abandon(ctx context.Context, _ string, to card, text string) error {
	resp, err := send(ctx, plainClient, "http://"+to.Addrs["http"]+"/abandon", text)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

// viaProxy calls the peer through this member's own reverse proxy.
func viaProxy(ctx context.Context, m string, to card, text string) error {
	parts := strings.Split(m, "/")
	query := url.Values{"to": {to.Addrs["http"]}, "for": {parts[0] + " " + parts[1]}}
	return post(plainClient, "http://", "http", "/proxy?"+query.Encode())(ctx, m, self, text)
}

//go:noinline
func proxy(mark string, w http.ResponseWriter, r *http.Request) {
	(&httputil.ReverseProxy{
		Transport: plainClient.Transport,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL = &url.URL{Scheme: "http", Host: r.FormValue("to"), Path: "/"}
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) { fmt.Fprint(w, err) },
	}).ServeHTTP(w, r)
	must(keep(nil, mark))
}
