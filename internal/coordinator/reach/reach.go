// Package reach reaches the fleet's processes through their agents and readers, and says why one cannot be reached.
package reach

import (
	"context"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/stitch"
)

// A Service keeps no state of its own.
type Service struct {
	Orders  *intents.Book
	Hosts   *hosts.Table
	Readers *readers.Pool
}

// Calling returns the session in which an agent makes a call.
func (c *Service) Calling(ctx context.Context) (*hosts.Link, error) {
	return c.Hosts.InSession(access.CallerOf(ctx).Session)
}

// HostsBehind names the hosts that may have hits which this coordinator has not.
func (c *Service) HostsBehind() []string { return c.Hosts.Behind(c.Orders.Get().Roster) }

func (c *Service) KnowsAllProcesses() bool {
	return !slices.ContainsFunc(c.Orders.Get().Roster.IDs(), func(id int) bool { return !c.Hosts.IsConnected(id) })
}

// Missing returns the gap that stands for a caller which could not be read.
func (c *Service) Missing(process hosts.Resident, err error) api.Segment {
	gap := api.GapUnreachable
	switch code := rpc.CodeOf(err); {
	case code == rpc.NotFound && process.Lost:
		gap = api.GapUnknown
	case code == rpc.NotFound && process.Name != "":
		gap = api.GapCrashed
	case code == rpc.NotFound && c.KnowsAllProcesses(): // it may be another fleet's, or its host's report may be late
		gap = api.GapUnknown
	case code == rpc.Failed:
		gap = Unreadable(process.Process)
	}
	return stitch.Missing(gap, process.Name)
}

// Unreadable returns the gap for a caller whose reading has failed.
func Unreadable(process api.Process) api.Gap {
	if process.Build == "" { // it never can be read, being stripped for one
		return api.GapUntraced
	}
	return api.GapNotRead
}

// OwnProcess returns a process of the agent that is calling, which may ask about no other.
func (c *Service) OwnProcess(ctx context.Context, incarnation uint64) (hosts.Resident, error) {
	link, err := c.Calling(ctx)
	process := c.Hosts.Find(incarnation)
	if err == nil && process.Link != link {
		err = hosts.Exited(process)
	}
	return process, err
}
