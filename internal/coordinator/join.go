package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/version"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
)

const (
	pingTimeout = 2 * time.Second
	// lingerPatience is how long a welcomed agent may take to begin its session.
	lingerPatience = 15 * time.Second
	// refusalLogPeriod keeps the agents that try again and again from filling the log.
	refusalLogPeriod = 10 * time.Second
)

func (c *coordinator) join(ctx context.Context, request hostapi.JoinRequest) (hostapi.Welcome, error) {
	if err := c.checkVersion(request); err != nil {
		return hostapi.Welcome{}, err
	}
	if err := checkName("host", request.Name); err != nil {
		return hostapi.Welcome{}, err
	}
	address, err := c.agentAddress(request.Address, callerOf(ctx).from)
	if err != nil {
		return hostapi.Welcome{}, rpc.Errorf(rpc.Invalid, "cannot use the agent's address %q: %v", request.Address, err)
	}
	c.learnFrom(request)
	if err := c.awaitAdmission(ctx, request.Name); err != nil {
		return hostapi.Welcome{}, err
	}
	link, err := c.enroll(ctx, request, address)
	if err != nil {
		return hostapi.Welcome{}, err
	}
	orders := c.orders.get()
	if orders.Roster.ByID[link.id].Name != link.name { // a takeover came in between
		link.end()
		return hostapi.Welcome{}, rpc.Errorf(rpc.Conflict, "the roster has changed; join again")
	}
	if err := c.refuseRevoked(link.ticket, orders); err != nil { // or a revocation
		link.end()
		return hostapi.Welcome{}, err
	}
	go c.deliver(link, orders)
	time.AfterFunc(lingerPatience, link.endUnlessLingering)
	c.updateDemand(0)
	slog.Info("host joined", "host", link.name, "address", address)
	return hostapi.Welcome{ID: link.id, Name: link.name, Key: c.clockKey(orders), Orders: orders.Orders, Version: orders.version}, nil
}

// checkVersion refuses an agent that speaks another protocol. Releases may differ, so that a rolling upgrade keeps stops on.
func (c *coordinator) checkVersion(request hostapi.JoinRequest) error {
	if request.Protocol == hostapi.Protocol {
		return nil
	}
	err := rpc.Errorf(rpc.Invalid, "the agent is lull %s (protocol %d) and the coordinator is lull %s (protocol %d); upgrade the older one",
		request.Version, request.Protocol, version.String(), hostapi.Protocol)
	c.refusals.Do(func() { slog.Warn("refused a host", "host", request.Name, "error", err) })
	return err
}

// agentAddress fills in the host of an agent that listens everywhere. One beside the
// coordinator may have called over loopback, where the other hosts cannot reach it.
func (c *coordinator) agentAddress(advertised, from string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(advertised)
	if err == nil && host == "" {
		if host, _, err = net.SplitHostPort(from); c.everywhere && net.ParseIP(host).IsLoopback() {
			host = endpoint.OwnAddress(c.address)
		}
	}
	if err != nil {
		return netip.AddrPort{}, err
	}
	return endpoint.Resolve(net.JoinHostPort(host, port))
}

// enroll puts a host on the roster and begins its session.
func (c *coordinator) enroll(ctx context.Context, request hostapi.JoinRequest, address netip.AddrPort) (*hostLink, error) {
	link := &hostLink{pid: request.PID, site: request.Site, session: request.Session, ticket: callerOf(ctx).Claim}
	name, rival, err := c.chooseName(ctx, request)
	if err != nil {
		return nil, err
	}
	c.naming.Lock()
	defer c.naming.Unlock()
	c.changeRoster(func(orders *hostapi.Orders) {
		link.name, link.id = name, hostID(orders.Roster, name)
		switch {
		case c.hosts.link(link.id) != rival:
			err = rpc.Errorf(rpc.Conflict, "another agent has just joined as %q; join again", name)
		case link.id == 0 && len(orders.Roster.ByID) >= hostapi.MaxHosts:
			err = rpc.Errorf(rpc.Invalid, "this fleet has %d hosts, which is the limit", hostapi.MaxHosts)
		default:
			link.id = cmp.Or(link.id, orders.NextHost())
			orders.Roster = orders.Roster.With(link.id, hostapi.Member{Name: name, Address: address})
		}
	})
	if err != nil {
		return nil, err
	}
	link.client = rpc.NewClient(address.String(), request.Fingerprint, request.Session)
	link.contact = readerapi.Contact{Address: address.String(), Fingerprint: request.Fingerprint, Secret: hostapi.ReadSecret(request.Session)}
	link.ctx, link.cancel = context.WithCancel(c.ctx)
	context.AfterFunc(link.ctx, link.client.Close)
	c.hosts.add(link, request.Inventory)
	c.clock.Join(hostapi.ClockID(link.id), address)
	return link, nil
}

// chooseName returns a host's name, and the session that it replaces, if any. An agent may be a
// host's next one, even with an empty disk, or another machine's with a copy of that disk or the same hostname.
func (c *coordinator) chooseName(ctx context.Context, request hostapi.JoinRequest) (string, *hostLink, error) {
	for _, link := range c.hosts.latest() {
		if request.AnyName && link.site == request.Site && !c.isAnother(ctx, link, request) {
			return link.name, link, nil
		}
	}
	for n := 0; ctx.Err() == nil; n++ {
		name := []string{request.Name, request.Hostname, fmt.Sprintf("%s-%d", request.Hostname, n)}[min(n, 2)]
		if err := checkName("host", name); err != nil {
			return "", nil, err
		}
		id := hostID(c.orders.get().Roster, name)
		rival := c.hosts.link(id)
		if n > 0 && id != 0 {
			continue
		}
		if rival != nil && rival.site != request.Site {
			rival = cmp.Or(c.hosts.successor(ctx, rival), rival) // its agent may be only restarting
		}
		switch {
		case rival == nil:
			return name, nil, nil
		case request.AnyName && rival.site.Machine == request.Site.Machine && rival.site != request.Site: // two homes side by side
		case !c.isAnother(ctx, rival, request):
			return name, rival, nil
		case !request.AnyName:
			return "", nil, rpc.Errorf(rpc.Invalid, "another agent is already called %q; choose another name with --name", name)
		}
	}
	return "", nil, ctx.Err()
}

// isAnother reports whether a session is that of a living agent other than the one that asks to join.
func (c *coordinator) isAnother(ctx context.Context, link *hostLink, request hostapi.JoinRequest) bool {
	return link.contact.Fingerprint != request.Fingerprint && c.answers(ctx, link)
}

// answers reports whether a session's agent is still there, with a ticket that would let it join again.
func (c *coordinator) answers(ctx context.Context, l *hostLink) bool {
	if c.refuseRevoked(l.ticket, c.orders.get()) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	_, err := hostapi.Ping.Call(ctx, l.client, api.None{})
	return err == nil
}
