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
	"lull.example/lull/internal/inject/tcptimer"
)

// peerTimeout is how long a host has to say that a peer is open. A closed one may be about to give up.
const peerTimeout = 250 * time.Millisecond

// senderTimeout is how long a host has to show that a pause can go on.
const senderTimeout = time.Second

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
		question := slices.DeleteFunc(slices.Clone(full), func(connection proc.Ends) bool {
			last, known := lastHosts[connection]
			return known && last != host.ID || !mayLeadTo(host, receiver, connection)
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

// ReportCramped ends the pause, unless every sender whose data does not fit at its paused receiver is known to be open.
// The kernel does not tell how long a closed socket will wait, so there is no time to spare.
func (c *Service) ReportCramped(ctx context.Context, report hostapi.Cramped) (api.None, error) {
	receiver, err := c.Reach.Calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	pause := c.Clock.Status().Pause
	endPause := func(sender string) {
		c.Floor.Tell(floor.Endangered{Pause: pause, Why: fmt.Sprintf(
			"%s its connection to %s on %s with more data than lull can make room for, and the kernel would drop the rest", sender, report.Process, receiver.Name)})
	}
	ctx, cancel := context.WithTimeout(ctx, senderTimeout)
	defer cancel()
	found := reach.Each(c.Hosts.Connected(), func(host *hosts.Link) (senders []tcptimer.Sender) {
		question := slices.DeleteFunc(slices.Clone(report.Full), func(full tcptimer.Full) bool { return !mayLeadTo(host, receiver, full.Ends) })
		if len(question) > 0 {
			senders, _ = hostapi.FindSenders.Call(ctx, host.Client, question) // a sender that cannot be seen may have closed
		}
		return senders
	})
	if closed, unknown := tcptimer.Judge(report.Full, slices.Concat(found...)); closed {
		endPause("a sender has closed")
	} else if unknown {
		endPause("a sender that no host can see may have closed")
	}
	return api.None{}, nil
}

// mayLeadTo reports whether the other end of a receiver's connection can be on a host.
func mayLeadTo(host, receiver *hosts.Link, connection proc.Ends) bool {
	return !connection.Remote.Addr().IsLoopback() || host.Site.Machine == receiver.Site.Machine
}
