// Package roster admits hosts, keeps their copies of the orders up to date, takes their reports, and drops those that are gone.
package roster

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/inquest"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// Config is what a Roster needs of the coordinator.
type Config struct {
	Ctx        context.Context // ends at shutdown
	Address    string          // the coordinator's
	Everywhere bool            // it listens on every interface
	// Unsure says that only the hosts can tell whether the disk is old.
	Unsure bool
	// HasTicket says that the coordinator is meant to be one of several.
	HasTicket bool
	// GoneCheck, if it is set, gives the platform's word on a silent host.
	GoneCheck inquest.Check

	DB         *store.DB
	Orders     *intents.Book
	Hosts      *hosts.Table
	Hits       *hits.Store
	Recoveries *Recoveries
	Clock      Clock
	Tickets    Tickets

	// Mark names the latest commit, and Committed announces each.
	Mark      func() replica.Mark
	Committed *notify.Signal
	IsAlone   func() bool
	// Outdated ends the term, because a host has shown that the disk is old.
	Outdated func(why string)

	Caller    func(context.Context) Caller
	CheckName func(host string) error
	Audit     func(user, action, detail string)
	// HostsChanged follows a join or a recovery. Recovered comes before it, at the end of a recovery.
	HostsChanged, Recovered func()
	// Leaving fetches what only a host has, before it goes.
	Leaving func(context.Context, *hosts.Link)
	// Owes reports whether a host may still have the only copy of something.
	Owes func(host string) bool
	// ForgetEarlierKey removes from the hosts what only another key can read.
	ForgetEarlierKey func(context.Context) error
	// Revoked follows each change of the revocations, however the coordinator has come by it.
	Revoked func(before, after *intents.Orders)
}

// A Clock is the coordinator's side of the clock protocol.
type Clock interface {
	Join(pacer.HostID, netip.AddrPort)
	Forget(pacer.HostID)
	SetKey(pacer.Key)
	SetAside(_ pacer.HostID, hasCompany bool)
	SetCompany(_ pacer.HostID, hasCompany bool)
	Status() pacer.Status
	Changed() <-chan struct{}
}

// Tickets decide which hosts may join.
type Tickets interface {
	RefuseRevoked(ticket.Claim, *intents.Orders) error
	StoreRevocations()
	ClockKey(*intents.Orders) pacer.Key
	// OwnFleet is the name of a fleet that began with this identity.
	OwnFleet() string
}

// A Caller is whoever makes the call that a method serves.
type Caller struct {
	ticket.Claim
	Session string
	From    string // network address
}

// A Roster is safe for concurrent use.
type Roster struct {
	config    Config
	began     time.Time
	graceEnds time.Time // of the wait for hosts that an old roster may lack, if it has none
	idle      sync.Map  // of *idleRecord, by id
	fences    fences
	refusals  rate.Sometimes // logs hosts of another protocol or fleet

	// Lock order: naming, the fences', enrolling, and then those of the orders, the hosts and the clock, one at a time.
	// An edit of the orders may read the hosts.
	naming    sync.Mutex // from taking a name until its session has begun
	enrolling sync.Mutex // orders changes of the roster
}

// New begins a recovery, which Run ends.
func New(config Config) *Roster {
	r := &Roster{config: config, began: time.Now(), refusals: rate.Sometimes{Interval: refusalLogPeriod}}
	if config.Unsure && len(config.Orders.Get().Roster.ByID) == 0 {
		r.graceEnds = time.Now().Add(rejoinTime)
	}
	config.Recoveries.unsure.Store(config.Unsure)
	config.Recoveries.invited.Store(config.HasTicket)
	config.Recoveries.pending.Store(true)
	return r
}

// Run waits for the hosts to come back, and drops those that are gone, until ctx ends.
func (r *Roster) Run(ctx context.Context) {
	var recovering sync.WaitGroup
	defer recovering.Wait()
	recovering.Go(func() { r.recover(ctx) })
	recovering.Go(func() { r.storeIdleHosts(ctx) })
	recovering.Go(func() { r.keepFences(ctx) })
	recovering.Go(func() { r.askPlatformOfFences(ctx) })
	r.dropGoneHosts(ctx)
}

// calling returns the session in which an agent makes a call.
func (r *Roster) calling(ctx context.Context) (*hosts.Link, error) {
	return r.config.Hosts.InSession(r.config.Caller(ctx).Session)
}

func hostID(roster hostapi.Registry[hostapi.Member], name string) int {
	for id, member := range roster.ByID {
		if member.Name == name {
			return id
		}
	}
	return 0
}

// Change edits the orders, and tells the clock which hosts came and went.
func (r *Roster) Change(edit func(*hostapi.Orders), also ...func(*store.Tx)) {
	if before, after := r.change(edit, also...); intents.Difference(before, after).Revocations {
		r.config.Revoked(before, after)
	}
}

func (r *Roster) change(edit func(*hostapi.Orders), also ...func(*store.Tx)) (before, after *intents.Orders) {
	r.enrolling.Lock()
	defer r.enrolling.Unlock()
	before = r.config.Orders.Get()
	r.config.Orders.Change(edit, also...)
	after = r.config.Orders.Get()
	if intents.Difference(before, after).Revocations {
		r.shutOutRevoked(after)
		r.config.Tickets.StoreRevocations()
	}
	for id, member := range before.Roster.ByID {
		if _, stays := after.Roster.ByID[id]; !stays {
			r.forgetIdleness(id)
			r.post(func(tx *store.Tx) { footprints.Delete(tx, store.Key(uint64(id))) })
			r.config.Clock.Forget(hostapi.ClockID(id))
			r.config.Hosts.Remove(id)
			r.config.Hits.Forget(member.Name)
			r.forgetHost(member.Name)
		}
	}
	for id, member := range after.Roster.ByID {
		if before.Roster.ByID[id] != member {
			r.config.Clock.Join(hostapi.ClockID(id), member.Address)
		}
	}
	return before, after
}

func (r *Roster) removeHost(id int) {
	r.Change(func(orders *hostapi.Orders) { orders.Roster = orders.Roster.Without(id) })
}

// Linger answers hostapi.Linger.
func (r *Roster) Linger(ctx context.Context, _ api.None) (api.None, error) {
	link, err := r.calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	if link.Linger(ctx) {
		slog.Info("lost the connection to a host", "host", link.Name)
	}
	return api.None{}, nil
}

const owing = "has backups that the coordinator has yet to read"

// Leave answers hostapi.Leave.
func (r *Roster) Leave(ctx context.Context, request hostapi.LeaveRequest) (api.None, error) {
	link, err := r.calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	if r.config.Leaving(ctx, link); r.config.Owes(link.Name) { // its agent asks again for as long as it can stay
		return api.None{}, rpc.Errorf(rpc.Conflict, "the host %s", owing)
	}
	slog.Info("host left", "host", link.Name)
	if request.HasUnsent {
		r.noteLoss(link.Name)
	}
	r.config.Hosts.NoteIdle(link)
	r.removeHost(link.ID)
	r.dropFence(link.ID, "it has left")
	return api.None{}, nil
}

// Forget answers api.Forget.
func (r *Roster) Forget(ctx context.Context, request api.NameRequest) (api.None, error) {
	roster := r.config.Orders.Get().Roster
	id := hostID(roster, request.Name)
	if id == 0 && request.Name == api.EarlierKey {
		err := r.config.ForgetEarlierKey(ctx)
		if rpc.CodeOf(err) != rpc.NotFound { // after any other error, some may have been removed
			r.config.Audit(r.config.Caller(ctx).Name, "forget", api.EarlierKey)
		}
		return api.None{}, err
	}
	if link := r.config.Hosts.Link(id); (link == nil || link.Absence() == 0) && r.forgetFences(ctx, request.Name) { // a new host may have the name
		r.config.Audit(r.config.Caller(ctx).Name, "forget", request.Name)
		return api.None{}, nil
	}
	if id == 0 {
		var names []string
		for _, member := range roster.ByID {
			names = append(names, member.Name)
		}
		return api.None{}, rpc.Errorf(rpc.NotFound, "no host is named %q%s", request.Name, suggest.Hint(request.Name, names))
	}
	if link := r.config.Hosts.Link(id); link != nil && r.answers(ctx, link) {
		return api.None{}, rpc.Errorf(rpc.Conflict, "host %s still answers, and would join again; stop its agent first", request.Name)
	}
	r.noteLoss(request.Name)
	r.removeHost(id)
	r.forgetFences(ctx, request.Name)
	r.config.Audit(r.config.Caller(ctx).Name, "forget", request.Name)
	return api.None{}, nil
}

// Report answers hostapi.Report.
func (r *Roster) Report(ctx context.Context, request hostapi.ReportRequest) (reply *hitlog.Message, err error) {
	link, err := r.calling(ctx)
	if err != nil {
		return nil, err
	}
	if link.SetDisk(request.Disk); request.Inventory != nil {
		r.config.Hosts.Report(link, *request.Inventory)
	}
	if request.Hits != nil {
		if answer, err := r.config.Hits.Exchange(link.Name, *request.Hits); err == nil { // a full disk must not end the session
			reply = &answer
		}
	}
	if request.NoHits || reply != nil && reply.Have.Covers(request.Hits.Have) {
		r.noteCaughtUp(link)
	}
	return reply, nil
}

// Ration answers hostapi.Ration.
func (r *Roster) Ration(ctx context.Context, demands []hostapi.Demand) (hostapi.Paces, error) {
	link, err := r.calling(ctx)
	if err != nil {
		return nil, err
	}
	return r.config.Hits.Ration(link.Name, demands), nil
}

// Keep answers hostapi.Keep.
func (r *Roster) Keep(ctx context.Context, request hostapi.KeepRequest) (api.None, error) {
	link, err := r.calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	return api.None{}, r.config.Hits.KeepInTurn(link.Name, request.Hits)
}

// shutOutRevoked ends the sessions of hosts whose tickets the orders revoke, and takes up the
// orders' key. Those hosts stay on the roster, since their services may still run.
func (r *Roster) shutOutRevoked(orders *intents.Orders) {
	for _, link := range r.config.Hosts.Connected() {
		if r.config.Tickets.RefuseRevoked(link.Ticket, orders) != nil {
			link.End()
		}
	}
	r.config.Clock.SetKey(r.config.Tickets.ClockKey(orders))
}
