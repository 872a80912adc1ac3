package pauses

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
)

// peerTimeout is how long a host has to say that a peer is open. A closed one may be about to give up.
const peerTimeout = 250 * time.Millisecond

// FindOpenPeers answers hostapi.FindOpenPeers. A host asks each second, so the question goes only to the hosts that had the peers last time.
func (c *Service) FindOpenPeers(ctx context.Context, full []proc.Ends) ([]proc.Ends, error) {
	receiver, err := c.Reach.Calling(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	stored, _ := c.peerHosts.LoadAndDelete(receiver.ID)
	lastHosts, _ := stored.(map[proc.Ends]int)
	links := c.Hosts.Connected()
	answers := reach.Each(links, func(host *hosts.Link) (open []proc.Ends) {
		question := slices.DeleteFunc(mayLeadTo(host, receiver, full), func(connection proc.Ends) bool {
			last, known := lastHosts[connection]
			return known && last != host.ID
		})
		if len(question) > 0 && host != receiver {
			open, _ = hostapi.OpenPeers.Call(ctx, host.Client, question) // a peer that cannot be seen may have closed
		}
		return open
	})
	found := map[proc.Ends]int{}
	for i, open := range answers {
		for _, connection := range open {
			found[connection] = links[i].ID
		}
	}
	if len(found) > 0 {
		c.peerHosts.Store(receiver.ID, found)
	}
	return slices.Concat(answers...), nil
}

// ReportCramped ends the pause if some host has a closed sender whose data does not fit at its paused receiver.
func (c *Service) ReportCramped(ctx context.Context, report hostapi.Cramped) (api.None, error) {
	receiver, err := c.Reach.Calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	danger := floor.Endangered{Pause: c.Clock.Status().Pause, Why: fmt.Sprintf(
		"a sender has closed its connection to %s on %s with more data than lull can make room for, and the kernel would drop the rest", report.Process, receiver.Name)}
	reach.Each(c.Hosts.Connected(), func(host *hosts.Link) (found bool) {
		if question := mayLeadTo(host, receiver, report.Full); len(question) > 0 {
			found, _ = hostapi.HasClosedPeer.Call(ctx, host.Client, question) // the receiver's host will report again
		}
		if found {
			c.Floor.Tell(danger)
		}
		return found
	})
	return api.None{}, nil
}

// mayLeadTo returns those of a receiver's connections whose other ends can be on a host.
func mayLeadTo(host, receiver *hosts.Link, connections []proc.Ends) []proc.Ends {
	return slices.DeleteFunc(slices.Clone(connections), func(c proc.Ends) bool {
		return c.Remote.Addr().IsLoopback() && host.Site.Machine != receiver.Site.Machine
	})
}
