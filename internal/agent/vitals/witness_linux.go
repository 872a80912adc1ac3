package vitals

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/clock"
)

const (
	// knockPatience allows for one lost SYN.
	knockPatience = 2 * time.Second
	// recently is less than a host has been silent for when anyone is asked about it.
	recently = 3 * time.Second
)

// An answer is what a kernel does with a connection. A frozen process's kernel still accepts.
type answer uint8

// The answers, from the least sign of life to the most.
const (
	nothing answer = iota
	refused
	accepted
)

// knock connects to some ports at once, and sends nothing. An error is this host's own trouble.
func knock(ctx context.Context, patience time.Duration, addresses ...netip.AddrPort) ([]answer, error) {
	answers, errs := make([]answer, len(addresses)), make([]error, len(addresses))
	var knocks sync.WaitGroup
	for i, address := range addresses {
		knocks.Go(func() {
			conn, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "tcp", address.String())
			switch failure, _ := errors.AsType[net.Error](err); {
			case err == nil:
				answers[i] = accepted
				_ = conn.Close()
			case errors.Is(err, unix.ECONNREFUSED):
				answers[i] = refused
			case failure != nil && failure.Timeout(), errors.Is(err, unix.EHOSTUNREACH), errors.Is(err, unix.ENETUNREACH):
			default:
				errs[i] = err
			}
		})
	}
	knocks.Wait()
	return answers, errors.Join(append(errs, ctx.Err())...)
}

// Inode returns a file's number, or 0.
func Inode(path string) uint64 {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat)
	return stat.Ino
}

// Testify looks for a silent host from a machine, on which some services run.
func Testify(ctx context.Context, request hostapi.WitnessRequest, machine string, services []proc.ID) (hostapi.Testimony, error) {
	if isThere := func() bool { return request.Inode != 0 && Inode(request.Page) == request.Inode }; request.Machine == machine && isThere() {
		if used, err := clock.InUse(request.Page); used {
			return hostapi.PageInUse, nil
		} else if err == nil && isThere() {
			return hostapi.PageUnused, nil
		}
	}
	if request.AddressReused {
		return hostapi.NoneAnswers, nil
	}
	patience, lately := knockPatience, recently
	if request.Patience > 0 {
		patience, lately = request.Patience, 0
	}
	began := time.Now()
	answers, err := knock(ctx, patience, request.Agent) // first, so that services are left alone if it answers
	if err != nil || answers[0] == accepted || answers[0] == refused && request.Patience > 0 {
		return hostapi.AgentAnswers, err
	}
	var ports []netip.AddrPort
	for _, port := range request.Ports {
		ports = append(ports, netip.AddrPortFrom(request.Agent.Addr(), port))
	}
	more, err := knock(ctx, patience, ports...)
	answers = append(answers, more...)
	least, most := slices.Min(answers), slices.Max(answers)
	if err != nil || most == accepted {
		return hostapi.ServiceAnswers, err
	}
	// A service that has closed its port may go on talking. Connections to a lost machine linger, but hear nothing.
	connected, heard, err := inTouch(services, max(lately, time.Since(began)), func(peer netip.AddrPort) bool {
		return slices.Contains(ports, peer) || slices.Contains(request.Pods, peer.Addr()) || peer.Addr() == request.Agent.Addr() && !peer.Addr().IsLoopback()
	})
	switch {
	case err != nil || heard || connected && most == refused:
		return hostapi.ServiceAnswers, err
	case least == refused:
		return hostapi.AllRefuse, nil
	case most == nothing:
		return hostapi.NoneAnswers, nil
	}
	return hostapi.SomeRefuse, nil
}

// inTouch reports whether any of the services has a connection to a peer, and whether one has heard from it recently.
func inTouch(services []proc.ID, lately time.Duration, matches func(netip.AddrPort) bool) (connected, heard bool, err error) {
	for _, id := range services {
		err = errors.Join(err, proc.EachSocket(id, func(s proc.Socket) {
			if s.State == unix.BPF_TCP_ESTABLISHED && matches(s.Remote()) {
				connected, heard = true, heard || time.Duration(min(s.Last_ack_recv, s.Last_data_recv))*time.Millisecond < lately
			}
		}))
	}
	return connected, heard, err
}
