package restore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// gatherTime is how long the hosts get to call before a recovery. Agents try several times a second.
const gatherTime = time.Second

// firstCallLimit is how long a recovery that nobody has asked for waits for any host. With none, every breakpoint is lost.
const firstCallLimit = 10 * gatherTime

// A Refusal serves in the coordinator's place while its state is outdated. It notes what the hosts
// say when they try to join, and changes nothing until it is asked to recover.
type Refusal struct {
	IsAlone   bool // it keeps no replicated log
	HasTicket bool // it was started as one of several
	Why       string
	DB        *store.DB
	Tickets   *access.Tickets
	// OthersAreLost is the operator's word that no other coordinator will return.
	OthersAreLost bool
	// Invite makes a ticket. After a lost key, the hosts need new ones before they can call.
	Invite func(context.Context, api.InviteRequest) (api.Invitation, error)
	// Done is called once a recovery has been answered.
	Done func()

	began     time.Time
	called    notify.Signal
	mu        sync.Mutex
	offers    map[string]offer // by host
	recovered bool
}

type offer struct {
	hostapi.JoinRequest
	claim ticket.Claim
}

// Routes begins the refusal.
func (r *Refusal) Routes() http.Handler {
	r.began, r.offers = time.Now(), map[string]offer{}
	slog.Error(r.refusal().Error())
	const limit = 4 << 10
	mux := http.NewServeMux()
	api.WhoAmI.Handle(mux, limit, r.ownHome, r.Tickets.WhoAmI)
	api.Invite.Handle(mux, limit, r.ownHome, r.inviteHost)
	api.Recover.Handle(mux, limit, r.ownHome, func(ctx context.Context, _ api.None) (api.Recovery, error) { return r.Recover(ctx) })
	hostapi.Join.Handle(mux, hostapi.MaxRequestBytes, r.Tickets.Needs(api.RoleHost), r.noteOffer)
	mux.HandleFunc("/", func(w http.ResponseWriter, request *http.Request) { rpc.Refuse(w, request, r.refusal()) })
	return mux
}

var errRecovered = rpc.Errorf(rpc.Misdirected, "the coordinator has recovered, and is starting")

func (r *Refusal) refusal() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.recovered {
		return errRecovered
	}
	return rpc.Errorf(rpc.Unavailable, "the coordinator's disk is old or empty, so it answers nothing: %s; if other coordinators are down, start them; "+
		"or else put its newest disk back, start it with "+
		"`lull coordinator --restore BACKUP`, or run `lull recover` in its home to go on with what the hosts have (these have called: %s)",
		r.Why, cmp.Or(hosts.NameSome(slices.Sorted(maps.Keys(r.offers))), "none"))
}

func (r *Refusal) ownHome(request *http.Request) (context.Context, error) {
	refusal := r.refusal()
	ctx, err := r.Tickets.OnlyOwnHome(refusal)(request)
	if err == nil && rpc.CodeOf(refusal) == rpc.Misdirected {
		return nil, refusal
	}
	return ctx, err
}

func (r *Refusal) inviteHost(ctx context.Context, request api.InviteRequest) (api.Invitation, error) {
	if request.Role != api.RoleHost {
		return api.Invitation{}, r.refusal()
	}
	return r.Invite(ctx, request)
}

func (r *Refusal) noteOffer(ctx context.Context, request hostapi.JoinRequest) (hostapi.Welcome, error) {
	r.mu.Lock()
	if len(r.offers) < hostapi.MaxHosts && access.CheckName("host", request.Name) == nil {
		r.offers[request.Name] = offer{request, access.CallerOf(ctx).Claim}
	}
	r.mu.Unlock()
	r.called.Broadcast()
	return hostapi.Welcome{}, r.refusal()
}

// AwaitHost waits until some host has called, and the others have had time to.
func (r *Refusal) AwaitHost(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstCallLimit)
	defer cancel()
	_ = r.called.Until(ctx, func() bool { // the fleet may have no host
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.offers) > 0
	})
	notify.Sleep(ctx, gatherTime)
}

// errMayHaveCompany keeps an old disk from beginning an era, to which coordinators with sound disks would give way.
var errMayHaveCompany = rpc.Errorf(rpc.Conflict, "the coordinator has a ticket, so others may have all that its disk lacks, and a recovery would supersede that; "+
	"start them, or if it is the only coordinator, start it without the ticket and recover then")

// refuseKnownCompany is errMayHaveCompany for a founder, which needs no ticket. The caller holds r.mu.
func (r *Refusal) refuseKnownCompany() error {
	for _, name := range slices.Sorted(maps.Keys(r.offers)) {
		if known := r.offers[name].Coordinators; len(known) > 1 && r.IsAlone && !r.OthersAreLost {
			return rpc.Errorf(rpc.Conflict, "host %s knows of several coordinators (%s), which may have all that this disk lacks, and a recovery would supersede that; "+
				"start them, or if they are gone for good, start this one with --alone and recover then", name, hosts.NameSome(known))
		}
	}
	return nil
}

// Recover begins a new era with the newest orders that the hosts have. Done follows when ctx ends.
func (r *Refusal) Recover(ctx context.Context) (api.Recovery, error) {
	if r.IsAlone && r.HasTicket {
		return api.Recovery{}, errMayHaveCompany
	}
	notify.Sleep(ctx, time.Until(r.began.Add(gatherTime)))
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.recovered || ctx.Err() != nil {
		return api.Recovery{}, cmp.Or(ctx.Err(), errRecovered)
	}
	if err := r.refuseKnownCompany(); err != nil {
		return api.Recovery{}, err
	}
	var result api.Recovery
	err := r.DB.Update(func(tx *store.Tx) {
		var orders hostapi.Orders
		orders, result.From = r.newestOrders(tx)
		orders.Intents = r.freeOfTickets(orders)
		result.TicketsKept = r.isNewKeyFor(tx, orders.Fleet)
		if !result.TicketsKept {
			access.VoidUsers(&orders)
		}
		result.Gap = fmt.Sprintf("the coordinator's disk was lost before %s, so earlier hits, snapshots and entries of the audit log may be missing", timeText(time.Now()))
		if r.IsAlone {
			replica.BeginEra(tx, 0)
		}
		result.Ended = beginEra(tx, orders, "recover", result.Gap)
		result.Breakpoints = len(orders.Intents.ByID) - len(result.Ended)
		for _, member := range orders.Roster.ByID {
			if _, called := r.offers[member.Name]; !called {
				result.Unheard = append(result.Unheard, member.Name)
			}
		}
		slices.Sort(result.Unheard)
	})
	if err != nil {
		return api.Recovery{}, err
	}
	slog.Warn("recovered", "orders from", result.From, "missing", result.Gap)
	r.recovered = true
	context.AfterFunc(ctx, r.Done)
	return result, nil
}

// freeOfTickets returns the breakpoints whose tickets are not revoked, changed so that they outlive those tickets.
func (r *Refusal) freeOfTickets(orders hostapi.Orders) hostapi.Registry[hostapi.Intent] {
	kept := orders.Intents
	kept.ByID = map[int]hostapi.Intent{}
	for id, intent := range orders.Intents.ByID {
		if !r.Tickets.IsByRevoked(intent, &intents.Orders{Orders: orders}) {
			intent.Ticket = 0
			kept.ByID[id] = intent
		}
	}
	return kept
}

// isNewKeyFor reports whether a fleet has never had this key, so that this state knows of all the key's revocations.
func (r *Refusal) isNewKeyFor(tx *store.Tx, fleet string) bool {
	key := r.Tickets.OwnFleet()
	for _, o := range r.offers {
		if o.Orders.Fleet == fleet && o.Commit != (hostapi.Commit{}) { // an agent names only the commits under its ticket's key
			return false
		}
	}
	return fleet != key && fleet != r.Tickets.Orders.Get().Fleet && facts.At(tx, firstKey) == key
}

// NeedsNoChoice waits for the hosts to call, and reports whether a recovery would cost nothing: it would end no ticket,
// and their fleet has never had a breakpoint, and so no hit, count or snapshot.
func (r *Refusal) NeedsNoChoice(ctx context.Context) bool {
	notify.Sleep(ctx, time.Until(r.began.Add(gatherTime)))
	r.mu.Lock()
	defer r.mu.Unlock()
	isFree, err := store.Read(r.DB, func(tx *store.Tx) bool {
		orders, _ := r.newestOrders(tx)
		return orders.Intents.IsBlank() && r.isNewKeyFor(tx, orders.Fleet)
	})
	return isFree && err == nil
}

// newestOrders returns those of one host, and its name, or else the coordinator's own. They allow no ticket or id that any copy rules out.
func (r *Refusal) newestOrders(tx *store.Tx) (orders hostapi.Orders, from string) {
	own, key := r.Tickets.Orders.Get().Orders, r.Tickets.OwnFleet()
	known := own
	for _, o := range r.offers {
		known = known.WithRevocations(o.Orders.Revocations)
	}
	var ahead []offer
	for _, name := range slices.Sorted(maps.Keys(r.offers)) {
		o := r.offers[name]
		isAhead := own.Intents.IsBlank() && own.Roster.IsBlank() || o.Orders.Fleet != own.Fleet || roster.Lacks(tx, own, o.JoinRequest)
		if isAhead && o.Orders.Fleet != "" && r.Tickets.RefuseRevoked(o.claim, &intents.Orders{Orders: known}) == nil {
			ahead = append(ahead, o)
		}
	}
	orders = own
	if len(ahead) > 0 {
		// Hosts that were moved from another fleet may have its orders. The fleet is the one that has had this key, or has services.
		fleet := slices.MaxFunc(ahead, func(a, b offer) int { return slices.Compare(a.claimToFleet(key), b.claimToFleet(key)) }).Orders.Fleet
		ahead = slices.DeleteFunc(ahead, func(o offer) bool { return o.Orders.Fleet != fleet })
		newest := slices.MaxFunc(ahead, func(a, b offer) int { return slices.Compare(a.age(), b.age()) })
		orders, from = newest.Orders, newest.Name
		orders.TagKey = cmp.Or(orders.TagKey, own.TagKey) // format 1 had none
		if fleet == own.Fleet {
			// Until a host showed that the disk is old, its administrator could set, change and clear breakpoints.
			orders.Intents = hostapi.MergeIntents(orders.Intents, own.Intents)
		}
	}
	orders = orders.WithLimitsOf(own).WithRevocations(known.Revocations)
	for _, o := range r.offers {
		orders = orders.WithLimitsOf(o.Orders)
	}
	return orders, from
}

func (o offer) claimToFleet(key string) []int {
	count := map[bool]int{true: 1}
	return []int{count[!o.Orders.Intents.IsBlank()], count[o.Orders.Fleet == key], len(o.Inventory.Processes)}
}

// age is higher for newer orders. Those of the fourth release and earlier have only their ids to go by.
func (o offer) age() []int64 {
	return []int64{o.Orders.Commit.Era, o.Orders.Changed, int64(o.Orders.Intents.LastID), int64(o.Orders.Roster.LastID)}
}
