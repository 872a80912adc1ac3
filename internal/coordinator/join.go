package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/version"
	"lull.example/lull/internal/horizon/pacer"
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
	address, err := agentAddress(request.Address, callerOf(ctx).from)
	if err != nil {
		return hostapi.Welcome{}, rpc.Errorf(rpc.Invalid, "cannot use the agent's address %q: %v", request.Address, err)
	}
	if err := c.learnFrom(request); err != nil {
		return hostapi.Welcome{}, err
	}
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

// agentAddress fills in the host of an agent that listens everywhere.
func agentAddress(advertised, from string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(advertised)
	if err == nil && host == "" {
		host, _, err = net.SplitHostPort(from)
	}
	if err != nil {
		return netip.AddrPort{}, err
	}
	return endpoint.Resolve(net.JoinHostPort(host, port))
}

// enroll puts a host on the roster and begins its session.
func (c *coordinator) enroll(ctx context.Context, request hostapi.JoinRequest, address netip.AddrPort) (*hostLink, error) {
	rival := c.hosts.link(hostID(c.orders.get().Roster, request.Name))
	if !request.AnyName && rival != nil && rival.site != request.Site && c.answers(ctx, rival) {
		return nil, rpc.Errorf(rpc.Invalid, "another agent is already called %q; choose another name with --name", request.Name)
	}
	link := &hostLink{name: request.Name, pid: request.PID, site: request.Site, session: request.Session, ticket: callerOf(ctx).Claim}
	err := c.changeRoster(func(orders *hostapi.Orders) {
		for n := 2; request.AnyName && c.isTaken(orders.Roster, link); n++ {
			link.name = fmt.Sprintf("%s-%d", request.Name, n)
		}
		if link.id = hostID(orders.Roster, link.name); link.id == 0 {
			link.id = orders.Roster.LastID + 1
		}
		if link.id <= math.MaxUint16 {
			orders.Roster = orders.Roster.With(link.id, hostapi.Member{Name: link.name, Address: address})
		}
	})
	if err == nil && link.id > math.MaxUint16 {
		err = rpc.Errorf(rpc.Invalid, "this fleet has had %d differently named hosts, which is the limit; reuse a name", math.MaxUint16)
	}
	if err != nil {
		return nil, err
	}
	link.client = rpc.NewClient(address.String(), request.Fingerprint, request.Session)
	link.contact = readerapi.Contact{Address: address.String(), Fingerprint: request.Fingerprint, Secret: hostapi.ReadSecret(request.Session)}
	link.ctx, link.cancel = context.WithCancel(c.ctx)
	context.AfterFunc(link.ctx, link.client.Close)
	c.hosts.add(link, request.Inventory)
	c.clock.Join(pacer.HostID(link.id), address)
	return link, nil
}

// isTaken reports whether a name is on the roster for some other agent.
func (c *coordinator) isTaken(roster hostapi.Registry[hostapi.Member], link *hostLink) bool {
	id := hostID(roster, link.name)
	holder := c.hosts.link(id)
	return id != 0 && (holder == nil || holder.site != link.site)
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
