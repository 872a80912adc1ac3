package probe

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"lull.example/lull/internal/base/statefile"
)

const (
	// pausePoll is how soon a probe in flight notices that a pause has begun.
	pausePoll = 20 * time.Millisecond
	// tcpInterval is how often a TCP target is tried, and how long it may take.
	tcpInterval = 500 * time.Millisecond
	// BindPatience lets the listener of a service that has just exited close.
	BindPatience = time.Second
)

var errPaused = errors.New("the fleet is paused")

// Serve starts answering probes, and goes on until ctx ends, which it should when
// the service exits. paused must be safe for concurrent use.
func Serve(ctx context.Context, spec Spec, paused func() bool) error {
	l, err := listen(spec.Listen)
	if err != nil {
		return err
	}
	_ = os.Remove(spec.Memo) // an earlier service's, which needed it while it had the port

	(&prober{Spec: spec, paused: paused, status: http.StatusOK}).serve(ctx, l) // all that is known is that it lives
	return nil
}

// resume is Serve with the last agent's answer.
func resume(ctx context.Context, spec Spec, paused func() bool) error {
	p := &prober{Spec: spec, paused: paused, status: http.StatusOK}
	if memo, err := os.ReadFile(spec.Memo); err == nil && len(memo) == 2 {
		p.status = int(binary.BigEndian.Uint16(memo))
	}
	if p.status != http.StatusOK && spec.Target.Scheme == "tcp" {
		go p.serveTCP(ctx, nil)
		return nil
	}
	l, err := listen(spec.Listen)
	if err == nil {
		p.serve(ctx, l)
	}
	return err
}

func listen(address string) (net.Listener, error) {
	l, err := net.Listen("tcp", address)
	for began := time.Now(); err != nil && time.Since(began) < BindPatience; {
		time.Sleep(pausePoll)
		l, err = net.Listen("tcp", address)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot answer probes: %w; choose a free address of this host for --probe", err)
	}
	return l, nil
}

func (p *prober) serve(ctx context.Context, l net.Listener) {
	if p.Target.Scheme == "tcp" {
		go p.serveTCP(ctx, l)
		return
	}
	server := &http.Server{Handler: p, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(l) }() // it ends only when closed
}

// TakeOver is Serve for a service that already runs, and returns at once. Another socket may
// have taken the port since the last agent, so it goes on trying, and tells warn once.
func TakeOver(ctx context.Context, spec Spec, paused func() bool, warn func(error)) {
	go func() {
		err := resume(ctx, spec, paused)
		if err != nil {
			warn(err)
		}
		for err != nil && ctx.Err() == nil {
			err = resume(ctx, spec, paused)
		}
	}()
}

type prober struct {
	Spec
	paused func() bool

	mu     sync.Mutex
	status int // the last answer; a TCP target's is 200 or 503
}

func (p *prober) remember(status int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if status != p.status && p.Memo != "" {
		_ = statefile.Write(p.Memo, binary.BigEndian.AppendUint16(nil, uint16(status))) // only the next agent needs it
	}
	p.status = status
}

func (p *prober) last() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.status
}

// unlessPaused runs ask, and gives it up with errPaused if a pause begins.
func (p *prober) unlessPaused(ctx context.Context, ask func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if p.paused() {
		return errPaused
	}
	done := make(chan error, 1)
	go func() { done <- ask(ctx) }()
	for tick := time.Tick(pausePoll); ; {
		select {
		case err := <-done:
			return err
		case <-tick:
			if p.paused() {
				return errPaused
			}
		}
	}
}

// ServeHTTP passes on only the status of the one target, whatever was asked, so
// the probe's port opens no other way into the service.
func (p *prober) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	err := p.unlessPaused(r.Context(), func(ctx context.Context) error {
		request := &http.Request{Method: http.MethodGet, URL: p.Target, Header: http.Header{"User-Agent": {r.UserAgent()}}}
		direct := &http.Transport{DisableKeepAlives: true, DialContext: p.dialer.DialContext} // with no proxy, and afresh like any prober
		response, err := direct.RoundTrip(request.WithContext(ctx))
		if err != nil {
			return err
		}
		p.remember(response.StatusCode)
		return response.Body.Close()
	})
	status := p.last()
	if errors.Is(err, errPaused) {
		w.Header().Set("Lull-Paused", "true")
	} else if err != nil {
		status = http.StatusServiceUnavailable
		if r.Context().Err() == nil { // a prober that gave up has learnt nothing of the target
			p.remember(status)
		}
	}
	http.Error(w, http.StatusText(status), status)
}

// serveTCP listens only while the target does: to a TCP probe, being accepted is
// the whole answer.
func (p *prober) serveTCP(ctx context.Context, l net.Listener) {
	if l != nil {
		go acceptAll(l)
	}
	for ctx.Err() == nil {
		err := p.unlessPaused(ctx, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, tcpInterval)
			defer cancel()
			conn, err := p.dialer.DialContext(ctx, "tcp", p.Target.Host)
			if err != nil {
				return err
			}
			return conn.Close()
		})
		switch {
		case errors.Is(err, errPaused), ctx.Err() != nil:
		case err != nil && l != nil:
			p.remember(http.StatusServiceUnavailable)
			_, l = l.Close(), nil
		case err == nil && l == nil:
			p.remember(http.StatusOK)
			if l, err = net.Listen("tcp", p.Listen); err == nil {
				go acceptAll(l)
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(tcpInterval):
		}
	}
	if l != nil {
		_ = l.Close()
	}
}

func acceptAll(l net.Listener) {
	for {
		switch conn, err := l.Accept(); {
		case err == nil:
			_ = conn.Close()
		case errors.Is(err, net.ErrClosed):
			return
		default: // out of descriptors, which may pass
			time.Sleep(pausePoll)
		}
	}
}
