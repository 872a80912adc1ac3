// Package readers is the coordinator's side of its readers: which have joined, which one
// serves a build, and the binaries that they need. Its locks are taken one at a time.
package readers

import (
	"cmp"
	"context"
	"hash/maphash"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

// joinPatience is how long a call waits for a reader, which may be restarting.
const joinPatience = 3 * time.Second

// A Pool is the readers of one coordinator.
type Pool struct {
	*Library
	changed    notify.Signal
	keepsChild atomic.Bool

	mu      sync.Mutex
	readers []*reader
	agenda  readerapi.Agenda // of all readers together
}

type reader struct {
	readerapi.JoinRequest
	client *rpc.Client
	ctx    context.Context // ends when it leaves
	leave  context.CancelFunc
}

// New returns a pool with no readers, which keeps binaries in a store.
func New(ctx context.Context, store *builds.Store, census func() Census) *Pool {
	return &Pool{Library: &Library{ctx: ctx, store: store, census: census, holders: map[target.BuildID]holding{}, wanted: map[target.BuildID]time.Time{}, awaited: map[target.BuildID]int{}}}
}

// Join serves readerapi.Join, for a call from a network address.
func (p *Pool) Join(ctx context.Context, request readerapi.JoinRequest, from string) error {
	if request.Protocol != hostapi.Protocol {
		return rpc.Errorf(rpc.Invalid, "the reader speaks protocol %d and the coordinator %d; install the same version on both", request.Protocol, hostapi.Protocol)
	}
	if host, port, err := net.SplitHostPort(request.Address); err == nil && host == "" {
		host, _, _ = net.SplitHostPort(from)
		request.Address = net.JoinHostPort(host, port)
	}
	if isElsewhere(request.Address, from) {
		return rpc.Errorf(rpc.Unavailable, "this reader listens on loopback, so it serves only while the coordinator on its own machine leads")
	}
	r := &reader{JoinRequest: request, client: request.Dial()}
	defer r.client.Close()
	r.ctx, r.leave = context.WithCancel(ctx)
	defer r.leave()
	p.edit(func() { p.readers = append(p.readers, r) })
	defer p.edit(func() { p.readers = slices.DeleteFunc(p.readers, func(other *reader) bool { return other == r }) })
	slog.Info("reader joined", "address", request.Address)
	<-r.ctx.Done()
	return nil
}

// isElsewhere reports whether a reader listens on the loopback of another machine.
func isElsewhere(address, from string) bool {
	listens, _ := netip.ParseAddrPort(address) // a name is not loopback
	caller, _ := netip.ParseAddrPort(from)
	own, _ := net.InterfaceAddrs() // with none, only loopback is known to be this machine
	return listens.Addr().IsLoopback() && !caller.Addr().IsLoopback() && !slices.ContainsFunc(own, func(a net.Addr) bool {
		prefix, _ := netip.ParsePrefix(a.String())
		return prefix.Addr() == caller.Addr().Unmap()
	})
}

func (p *Pool) edit(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.agenda.Serial++
	p.changed.Broadcast()
}

// List describes the readers.
func (p *Pool) List() []api.Reader {
	p.mu.Lock()
	defer p.mu.Unlock()
	list := []api.Reader{}
	for _, r := range p.readers {
		list = append(list, api.Reader{Address: r.Address, PID: r.PID})
	}
	return list
}

var shares = maphash.MakeSeed()

// readerOf spreads builds over the readers, so that each is loaded once, and few
// move when a reader comes or goes. The caller holds p.mu.
func (p *Pool) readerOf(build target.BuildID) *reader {
	present := slices.DeleteFunc(slices.Clone(p.readers), func(r *reader) bool { return r.ctx.Err() != nil })
	if len(present) == 0 {
		return nil
	}
	weight := func(r *reader) uint64 { return maphash.String(shares, r.Secret+string(build)) }
	return slices.MaxFunc(present, func(a, b *reader) int { return cmp.Compare(weight(a), weight(b)) })
}

// ErrNoReader says that no reader has joined.
var ErrNoReader = rpc.Errorf(rpc.Unavailable, "no reader is running, so nothing can be read; see the coordinator's log, or start one with `lull reader`")

// Call calls the reader of a build. If that dies, it calls the next.
func Call[Request, Reply any](ctx context.Context, p *Pool, build target.BuildID, method rpc.Method[Request, Reply], request Request) (reply Reply, err error) {
	const attempts = 3 // a request that kills readers must not go on doing so
	patience := joinPatience
	if p.keepsChild.Load() { // a hung one is killed before the next starts
		patience += (looksToReturn + 1) * lookPeriod
	}
	for range attempts {
		var r *reader
		patient, cancel := context.WithTimeout(ctx, patience)
		_ = p.changed.Until(patient, func() bool {
			p.mu.Lock()
			defer p.mu.Unlock()
			r = p.readerOf(build)
			return r != nil
		})
		if cancel(); r == nil {
			return reply, cmp.Or(ctx.Err(), ErrNoReader)
		}
		if reply, err = method.Call(ctx, r.client, request); rpc.CodeOf(err) != rpc.Unavailable {
			break
		}
		r.leave() // it joins again if it can
	}
	return reply, err
}

// GetAgenda serves readerapi.GetAgenda.
func (p *Pool) GetAgenda(ctx context.Context, request readerapi.AgendaRequest) (agenda readerapi.Agenda, err error) {
	err = p.changed.Until(ctx, func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		agenda = p.agenda
		agenda.Builds = slices.DeleteFunc(slices.Clone(agenda.Builds), func(build target.BuildID) bool {
			r := p.readerOf(build)
			return r == nil || r.Secret != request.Secret
		})
		return agenda.Serial != request.Serial
	})
	return agenda, cmp.Or(err, ctx.Err()) // its ticket may have been revoked meanwhile
}

// A Census is what the fleet runs and needs at one time.
type Census struct {
	Agents []readerapi.Contact
	// Running has the agents that run each build, and Kept those that only have a copy.
	Running, Kept map[target.BuildID][]*rpc.Client
	// Needed reports whether a stored hit needs a build.
	Needed func(target.BuildID) bool
	// Whole says that the coordinator has every host's hits, so a build that is not Needed may go.
	Whole bool
}

// Brief takes a census, and has the readers get its builds ready.
func (p *Pool) Brief() {
	census := p.census()
	ready := p.follow(census)
	p.fetchSoon(p.lacking(census))
	slices.SortFunc(census.Agents, func(a, b readerapi.Contact) int { return cmp.Compare(a.Secret, b.Secret) })
	p.mu.Lock()
	same := slices.Equal(ready, p.agenda.Builds) && slices.Equal(census.Agents, p.agenda.Agents)
	p.mu.Unlock()
	if !same {
		p.edit(func() { p.agenda.Builds, p.agenda.Agents = ready, census.Agents })
	}
}
