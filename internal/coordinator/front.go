package coordinator

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/replica"
)

var errNotLeading = rpc.Errorf(rpc.Misdirected, "this coordinator does not lead")

// The front passes calls to the present term, if there is one.
type front struct {
	member   *replica.Member
	isIssued func(secret string) bool
	toLeader http.RoundTripper
	current  atomic.Pointer[service]
}

// A service is one term's routes.
type service struct {
	http.Handler
	ctx  context.Context
	term *replica.Term
	id   uint64
}

func (s *service) isOver() bool { return s == nil || s.ctx.Err() != nil || s.term.Ctx.Err() != nil }

// serve answers calls with a handler until ctx ends.
func (f *front) serve(ctx context.Context, term *replica.Term, handler http.Handler) {
	f.current.Store(&service{handler, ctx, term, rand.Uint64()})
	f.member.Changed.Broadcast()
	<-ctx.Done()
	f.current.Store(nil)
	f.member.Changed.Broadcast()
}

func (f *front) lead() rpc.Lead {
	lead := rpc.Lead{Addresses: f.member.Addresses()}
	if s := f.current.Load(); !s.isOver() {
		lead.Leads, lead.Term = true, s.id
	} else {
		lead.Problem = f.member.Problem()
	}
	return lead
}

func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s := f.current.Load()
	switch secret, _ := rpc.Credentials(r); {
	case !f.isIssued(secret): // first, since a refusal names hosts and coordinators
		rpc.Refuse(w, r, access.ErrNotIssued)
	case !s.isOver():
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(s.ctx, cancel)()
		s.ServeHTTP(&reply{ResponseWriter: w, request: r, service: s}, r.WithContext(ctx))
	case rpc.IsNative(r):
		rpc.Refuse(w, r, errNotLeading)
	default:
		f.forward(w, r)
	}
}

// forwardedHeader keeps a request from going round while the members disagree on who leads.
const forwardedHeader = "Lull-Forwarded"

// forward asks the leader on behalf of a browser or a scraper, which cannot look for it.
func (f *front) forward(w http.ResponseWriter, r *http.Request) {
	leader := f.member.Leader()
	if leader == "" || r.Header.Get(forwardedHeader) != "" {
		rpc.Refuse(w, r, rpc.Errorf(rpc.Unavailable, "this coordinator knows of no leader: %s", f.member.Problem()))
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go func() { // a leader that is stopped or cut off would never answer
		defer cancel()
		_ = f.member.Changed.Until(ctx, func() bool { return f.member.Leader() != leader })
	}()
	proxy := httputil.ReverseProxy{
		Transport: f.toLeader,
		Rewrite: func(out *httputil.ProxyRequest) {
			out.SetURL(&url.URL{Scheme: "https", Host: leader})
			out.Out.Header.Set(forwardedHeader, "1")
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			rpc.Refuse(w, r, rpc.Errorf(rpc.Unavailable, "no answer from the leading coordinator, %s: %v", leader, err))
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

// A reply is replaced by an error if its term has ended before it begins, since a change that it reports may not have been committed.
type reply struct {
	http.ResponseWriter
	request         *http.Request
	service         *service
	begun, replaced bool
}

func (r *reply) WriteHeader(status int) {
	r.begun = true
	r.replaced = r.service.isOver() && status != int(rpc.Misdirected)
	if r.replaced {
		rpc.Refuse(r.ResponseWriter, r.request, replica.ErrDeposed)
	} else {
		r.ResponseWriter.WriteHeader(status)
	}
}

func (r *reply) Write(data []byte) (int, error) {
	if !r.begun {
		r.WriteHeader(http.StatusOK)
	}
	if r.replaced {
		return len(data), nil
	}
	return r.ResponseWriter.Write(data)
}
