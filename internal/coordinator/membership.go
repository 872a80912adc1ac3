package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// The rosterService admits hosts, keeps their copies of the orders up to date, and takes their reports.
type rosterService struct {
	*fleet
	everywhere bool           // the coordinator listens on every interface
	graceEnds  time.Time      // of recoveryGrace, if it started with a key and no host
	refusals   rate.Sometimes // logs hosts of another protocol

	// Lock order: naming, enrolling, and then those of the orders, the hosts and the clock, one at a time.
	// An edit of the orders may read the hosts.
	naming    sync.Mutex // from taking a name until its session has begun
	enrolling sync.Mutex // orders changes of the roster
}

func hostID(roster hostapi.Registry[hostapi.Member], name string) int {
	for id, member := range roster.ByID {
		if member.Name == name {
			return id
		}
	}
	return 0
}

// changeRoster edits the orders, and tells the clock which hosts came and went.
func (c *rosterService) changeRoster(edit func(*hostapi.Orders)) {
	c.enrolling.Lock()
	defer c.enrolling.Unlock()
	before := c.orders.Get()
	c.orders.Change(edit)
	after := c.orders.Get()
	if intents.Difference(before, after).Revocations {
		c.shutOutRevoked(after)
		c.tickets.storeRevocations()
	}
	sameFleet := before.Fleet == after.Fleet
	for id, member := range before.Roster.ByID {
		if _, stays := after.Roster.ByID[id]; !stays || !sameFleet {
			c.clock.Forget(hostapi.ClockID(id))
			c.hosts.Remove(id)
			c.hits.Forget(member.Name)
		}
	}
	for id, member := range after.Roster.ByID {
		if before.Roster.ByID[id] != member || !sameFleet {
			c.clock.Join(hostapi.ClockID(id), member.Address)
		}
	}
}

func (c *rosterService) removeHost(id int) {
	c.changeRoster(func(orders *hostapi.Orders) { orders.Roster = orders.Roster.Without(id) })
}

func (c *rosterService) linger(ctx context.Context, _ api.None) (api.None, error) {
	link, err := c.calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	if link.Linger(ctx) {
		slog.Info("lost the connection to a host", "host", link.Name)
	}
	return api.None{}, nil
}

func (c *rosterService) leave(ctx context.Context, _ api.None) (api.None, error) {
	link, err := c.calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	slog.Info("host left", "host", link.Name)
	c.removeHost(link.ID)
	return api.None{}, nil
}

func (c *rosterService) forget(ctx context.Context, request api.NameRequest) (api.None, error) {
	roster := c.orders.Get().Roster
	id := hostID(roster, request.Name)
	if id == 0 {
		var names []string
		for _, member := range roster.ByID {
			names = append(names, member.Name)
		}
		return api.None{}, rpc.Errorf(rpc.NotFound, "no host is named %q%s", request.Name, suggest.Hint(request.Name, names))
	}
	if link := c.hosts.Link(id); link != nil && c.answers(ctx, link) {
		return api.None{}, rpc.Errorf(rpc.Conflict, "host %s still answers, and would join again; stop its agent first", request.Name)
	}
	c.removeHost(id)
	c.audit.post(callerOf(ctx).Name, "forget", request.Name)
	return api.None{}, nil
}

func (c *rosterService) report(ctx context.Context, request hostapi.ReportRequest) (reply *hitlog.Message, err error) {
	link, err := c.calling(ctx)
	if err != nil {
		return nil, err
	}
	if link.SetDisk(request.Disk); request.Inventory != nil {
		c.hosts.Report(link, *request.Inventory)
	}
	if request.Hits != nil {
		if answer, err := c.hits.Exchange(link.Name, *request.Hits); err == nil { // a full disk must not end the session
			reply = &answer
		}
	}
	if request.NoHits || reply != nil && reply.Have.Covers(request.Hits.Have) {
		c.hosts.CaughtUp(link)
	}
	return reply, nil
}

func (c *rosterService) keep(ctx context.Context, request hostapi.KeepRequest) (api.None, error) {
	link, err := c.calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	return api.None{}, c.hits.Keep(link.Name, request.Hits...)
}

// shutOutRevoked ends the sessions of hosts whose tickets the orders revoke, and takes up the
// orders' key. Those hosts stay on the roster, since their services may still run.
func (c *rosterService) shutOutRevoked(orders *intents.Orders) {
	for _, link := range c.hosts.Connected() {
		if c.tickets.refuseRevoked(link.Ticket, orders) != nil {
			link.End()
		}
	}
	c.clock.SetKey(c.tickets.clockKey(orders))
}
