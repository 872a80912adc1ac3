package pauses

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
)

// ReportCramped ends the pause if some host has a closed sender whose data does not fit at its paused receiver.
func (c *Service) ReportCramped(ctx context.Context, report hostapi.Cramped) (api.None, error) {
	receiver, err := c.Reach.Calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	danger := floor.Endangered{Pause: c.Clock.Status().Pause, Why: fmt.Sprintf(
		"a sender has closed its connection to %s on %s with more data than lull can make room for, and the kernel would drop the rest", report.Process, receiver.Name)}
	reach.Each(c.Hosts.Connected(), func(host *hosts.Link) bool {
		question := report
		question.Peers = slices.DeleteFunc(slices.Clone(report.Peers), func(peer netip.AddrPort) bool { return peer.Addr().IsLoopback() && host != receiver })
		if len(question.Peers) == 0 {
			return false
		}
		found, _ := hostapi.HasClosedSender.Call(ctx, host.Client, question) // the receiver's host will report again
		if found {
			c.Floor.Tell(danger)
		}
		return found
	})
	return api.None{}, nil
}
