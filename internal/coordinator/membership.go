package coordinator

import (
	"cmp"
	"context"
	"log/slog"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func hostID(roster hostapi.Registry[hostapi.Member], name string) int {
	for id, member := range roster.ByID {
		if member.Name == name {
			return id
		}
	}
	return 0
}

// changeRoster edits the orders, and tells the clock which hosts came and went.
func (c *coordinator) changeRoster(edit func(*hostapi.Orders)) {
	c.enrolling.Lock()
	defer c.enrolling.Unlock()
	before := c.orders.get()
	c.orders.change(edit)
	after := c.orders.get()
	if difference(before, after).revocations {
		c.shutOutRevoked(after)
		c.storeRevocations()
	}
	sameFleet := before.Fleet == after.Fleet
	for id, member := range before.Roster.ByID {
		if _, stays := after.Roster.ByID[id]; !stays || !sameFleet {
			c.clock.Forget(hostapi.ClockID(id))
			c.hosts.remove(id)
			c.hits.Forget(member.Name)
		}
	}
	for id, member := range after.Roster.ByID {
		if before.Roster.ByID[id] != member || !sameFleet {
			c.clock.Join(hostapi.ClockID(id), member.Address)
		}
	}
}

func (c *coordinator) removeHost(id int) {
	c.changeRoster(func(orders *hostapi.Orders) { orders.Roster = orders.Roster.Without(id) })
}

func (c *coordinator) linger(ctx context.Context, _ api.None) (api.None, error) {
	link, err := c.hosts.calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	link.lingering.Store(true)
	select {
	case <-link.ctx.Done():
	case <-ctx.Done():
		slog.Info("lost the connection to a host", "host", link.name)
		link.end()
	}
	return api.None{}, nil
}

func (c *coordinator) leave(ctx context.Context, _ api.None) (api.None, error) {
	link, err := c.hosts.calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	slog.Info("host left", "host", link.name)
	c.removeHost(link.id)
	return api.None{}, nil
}

func (c *coordinator) forget(ctx context.Context, request api.NameRequest) (api.None, error) {
	roster := c.orders.get().Roster
	id := hostID(roster, request.Name)
	if id == 0 {
		var names []string
		for _, member := range roster.ByID {
			names = append(names, member.Name)
		}
		return api.None{}, rpc.Errorf(rpc.NotFound, "no host is named %q%s", request.Name, suggest.Hint(request.Name, names))
	}
	if link := c.hosts.link(id); link != nil && c.answers(ctx, link) {
		return api.None{}, rpc.Errorf(rpc.Conflict, "host %s still answers, and would join again; stop its agent first", request.Name)
	}
	c.removeHost(id)
	c.auditAnyway(callerOf(ctx).Name, "forget", request.Name)
	return api.None{}, nil
}

func (c *coordinator) report(ctx context.Context, request hostapi.ReportRequest) (reply *hitlog.Message, err error) {
	link, err := c.hosts.calling(ctx)
	if err != nil {
		return nil, err
	}
	if link.disk.Store(request.Disk); request.Inventory != nil {
		c.hosts.report(link, *request.Inventory)
	}
	if request.Hits != nil {
		if answer, err := c.hits.Exchange(link.name, *request.Hits); err == nil { // a full disk must not end the session
			reply = &answer
		}
	}
	if (request.NoHits || reply != nil && reply.Have.Covers(request.Hits.Have)) && !link.caughtUp.Swap(true) {
		c.hosts.changed.Broadcast()
	}
	return reply, nil
}

func (c *coordinator) keep(ctx context.Context, request hostapi.KeepRequest) (api.None, error) {
	link, err := c.hosts.calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	return api.None{}, c.hits.Keep(link.name, request.Hits...)
}

func (c *coordinator) getHits(ctx context.Context, request api.HitsRequest) (api.HitList, error) {
	owner := ""
	if request.Mine {
		owner = callerOf(ctx).Name
	}
	list, err := c.hits.List(ctx, request, owner)
	return list, cmp.Or(err, c.checkRevoked(ctx))
}
