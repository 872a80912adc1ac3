package roster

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
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
)

const (
	pingTimeout = 2 * time.Second
	// refusalLogPeriod keeps the agents that try again and again from filling the log.
	refusalLogPeriod = 10 * time.Second
)

// Join answers hostapi.Join.
func (r *Roster) Join(ctx context.Context, request hostapi.JoinRequest) (hostapi.Welcome, error) {
	if err := r.checkVersion(request); err != nil {
		return hostapi.Welcome{}, err
	}
	if err := r.config.CheckName(request.Name); err != nil {
		return hostapi.Welcome{}, err
	}
	address, err := r.agentAddress(request.Address, r.config.Caller(ctx).From)
	if err != nil {
		return hostapi.Welcome{}, rpc.Errorf(rpc.Invalid, "cannot use the agent's address %q: %v", request.Address, err)
	}
	if err := r.vet(request); err != nil {
		return hostapi.Welcome{}, err
	}
	if err := r.awaitAdmission(ctx, request.Name); err != nil {
		return hostapi.Welcome{}, err
	}
	if err := r.config.Recoveries.RefuseInDoubt(r.config.Orders.Get(), r.config.Hosts); err != nil {
		return hostapi.Welcome{}, err
	}
	link, err := r.enroll(ctx, request, address)
	if err != nil {
		return hostapi.Welcome{}, err
	}
	orders := r.config.Orders.Get()
	if orders.Roster.ByID[link.ID].Name != link.Name { // it was dropped in between, or the change failed
		link.End()
		return hostapi.Welcome{}, rpc.Errorf(rpc.Conflict, "the roster has changed; join again")
	}
	if err := r.config.Tickets.RefuseRevoked(link.Ticket, orders); err != nil { // or a revocation
		link.End()
		return hostapi.Welcome{}, err
	}
	link.SetRoster(orders.Roster)
	go r.deliver(link, orders)
	fences, _ := r.fences.listFor(link.ID)
	go r.deliverFences(link, fences)
	r.config.HostsChanged()
	slog.Info("host joined", "host", link.Name, "address", address)
	welcome := hostapi.Welcome{ID: link.ID, Name: link.Name, Key: r.config.Tickets.ClockKey(orders), Orders: orders.Orders, Version: orders.Version, Fences: fences}
	welcome.Orders.Commit, welcome.LedSince = r.commit(), r.began.UnixNano()
	return welcome, nil
}

// checkVersion refuses an agent that speaks another protocol. Releases may differ, so that a rolling upgrade keeps stops on.
func (r *Roster) checkVersion(request hostapi.JoinRequest) error {
	if request.Protocol == hostapi.Protocol {
		return nil
	}
	err := rpc.Errorf(rpc.Invalid, "the agent is lull %s (protocol %d) and the coordinator is lull %s (protocol %d); upgrade the older one",
		request.Version, request.Protocol, version.String(), hostapi.Protocol)
	r.refusals.Do(func() { slog.Warn("refused a host", "host", request.Name, "error", err) })
	return err
}

// agentAddress fills in the host of an agent that listens everywhere. One beside the
// coordinator may have called over loopback, where the other hosts cannot reach it.
func (r *Roster) agentAddress(advertised, from string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(advertised)
	if err == nil && host == "" {
		if host, _, err = net.SplitHostPort(from); r.config.Everywhere && net.ParseIP(host).IsLoopback() {
			host = endpoint.OwnAddress(r.config.Address)
		}
	}
	if err != nil {
		return netip.AddrPort{}, err
	}
	return endpoint.Resolve(net.JoinHostPort(host, port))
}

// enroll puts a host on the roster and begins its session.
func (r *Roster) enroll(ctx context.Context, request hostapi.JoinRequest, address netip.AddrPort) (*hosts.Link, error) {
	name, rival, err := r.chooseName(ctx, request, address)
	if err != nil {
		return nil, err
	}
	link := hosts.NewLink(r.config.Ctx, request, address)
	link.Ticket = r.config.Caller(ctx).Claim
	r.naming.Lock()
	defer r.naming.Unlock()
	r.config.Recoveries.Awaited(r.config.Orders.Get(), r.config.Hosts) // so that users do not wait for a newcomer's session to begin
	mayLack := r.mayLackHosts()
	r.noteReturn(name, request)
	r.fences.mu.Lock()
	r.Change(func(orders *hostapi.Orders) {
		link.Name, link.ID = name, hostID(orders.Roster, name)
		switch {
		case r.config.Hosts.Link(link.ID) != rival:
			err = rpc.Errorf(rpc.Conflict, "another agent has just joined as %q; join again", name)
		case link.ID == 0 && len(orders.Roster.ByID) >= hostapi.MaxHosts:
			err = rpc.Errorf(rpc.Invalid, "this fleet has %d hosts, which is the limit", hostapi.MaxHosts)
		default:
			if link.ID == 0 && mayLack {
				orders.Roster, link.ID = orders.ReserveHost(r.began)
			}
			link.ID = cmp.Or(link.ID, orders.NextHost())
			orders.Roster = orders.Roster.With(link.ID, hostapi.Member{Name: name, Address: address, Boot: request.Boot, Protocol: request.Protocol})
		}
	})
	if err == nil {
		err = r.takeBack(link)
	}
	if r.fences.mu.Unlock(); err != nil {
		link.End()
		return nil, err
	}
	r.noteRejoined(link.ID)
	r.endDoubt(link.ID)
	r.config.Hosts.Add(link, request.Inventory)
	r.config.Clock.Join(hostapi.ClockID(link.ID), address)
	return link, nil
}

// chooseName returns a host's name, and the session that it replaces, if any. An agent may be a
// host's next one, even with an empty disk, or another machine's with a copy of that disk or the same hostname.
func (r *Roster) chooseName(ctx context.Context, request hostapi.JoinRequest, address netip.AddrPort) (string, *hosts.Link, error) {
	for _, link := range r.config.Hosts.Latest() {
		if request.AnyName && link.Site == request.Site && !r.isAnother(ctx, link, request) {
			return link.Name, link, nil
		}
	}
	for n := 0; ctx.Err() == nil; n++ {
		name := []string{request.Name, request.Hostname, fmt.Sprintf("%s-%d", request.Hostname, n)}[min(n, 2)]
		if err := r.config.CheckName(name); err != nil {
			return "", nil, err
		}
		id := hostID(r.config.Orders.Get().Roster, name)
		rival := r.config.Hosts.Link(id)
		if n > 0 && id != 0 {
			continue
		}
		if rival != nil && rival.Site != request.Site {
			rival = cmp.Or(r.config.Hosts.Successor(ctx, rival), rival) // its agent may be only restarting
		}
		switch {
		case rival != nil && request.AnyName && rival.Site.Machine == request.Site.Machine && rival.Site != request.Site: // two homes side by side
		case rival != nil && r.isAnother(ctx, rival, request):
			if !request.AnyName {
				return "", nil, rpc.Errorf(rpc.Invalid, "another agent is already called %q; choose another name with --name", name)
			}
		case id == 0 || r.isSameMachine(ctx, id, request, address) || !r.hadServices(id, rival) || rival == nil && r.tookNameSinceBackup(id, name, request):
			return name, rival, nil
		case !request.AnyName: // the agent keeps trying, and has the name once that host has left
			return "", nil, rpc.Errorf(rpc.Conflict,
				"another machine is called %q, and may still run services; if it is gone run `lull forget %s`, or else choose another name with --name", name, name)
		}
	}
	return "", nil, ctx.Err()
}

// isSameMachine reports whether an agent is where a host was. It then has that host's services, or a reboot has ended them.
func (r *Roster) isSameMachine(ctx context.Context, id int, request hostapi.JoinRequest, address netip.AddrPort) bool {
	old := r.config.Orders.Get().Roster.ByID[id]
	from, _ := netip.ParseAddrPort(r.config.Caller(ctx).From) // the zero address is no loopback
	switch {
	case old.Boot.ID == "" || old.Boot.ID == request.Boot.ID: // an earlier release stored no boot
		return true
	case from.Addr().IsLoopback() && old.Boot.Machine == request.Boot.Machine: // it is beside the coordinator, whatever their address is now
		return true
	}
	return old.Address == address || old.Address.Addr() == address.Addr() && !request.Advertised
}

// hadServices reports whether a host was not known to be idle when it was last heard.
func (r *Roster) hadServices(id int, link *hosts.Link) bool {
	word := r.lastWordOf(id, link)
	return word.at.IsZero() || len(word.inventory.Processes) > 0 || word.inventory.Vitals != nil && word.inventory.Vitals.Forks
}

// isAnother reports whether a session is that of a living agent other than the one that asks to join.
func (r *Roster) isAnother(ctx context.Context, link *hosts.Link, request hostapi.JoinRequest) bool {
	return link.Contact.Fingerprint != request.Fingerprint && r.answers(ctx, link)
}

// answers reports whether a session's agent is still there, with a ticket that would let it join again.
func (r *Roster) answers(ctx context.Context, l *hosts.Link) bool {
	if r.config.Tickets.RefuseRevoked(l.Ticket, r.config.Orders.Get()) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	_, err := hostapi.Ping.Call(ctx, l.Client, api.None{})
	return err == nil
}
