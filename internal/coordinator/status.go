package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

// The statusService describes and examines the fleet.
type statusService struct {
	*fleet
	warned sync.Map // users who were told what will notice a pause
}

func (c *statusService) getStatus(ctx context.Context, _ api.None) (api.Status, error) {
	clock := c.clock.Status()
	status := api.Status{
		FleetState: c.floor.State(),
		Address:    c.address,
		Disk:       c.db.Problem(),
		Clock: api.Clock{
			Rate:       clock.Rate,
			LagSeconds: clock.Lag.Seconds(),
			Brake:      c.clock.hostName(clock.Brake),
			Engaged:    clock.Engaged,
			Learning:   clock.Phase == pacer.Recovering,
			CatchingUp: clock.CatchingUp,
		},
		Hosts:     []api.Host{},
		Processes: []api.Process{},
		Readers:   c.readers.List(),
		Jobs:      c.floor.Jobs(),
	}
	status.Hit = c.fresh.show(ctx, status.Hit)
	if status.Clock.Learning || len(clock.Silent)+len(clock.Unaligned)+len(c.clock.unjoined()) > 0 || !clock.Engaged && c.clock.anyCanStop() {
		status.Clock.StopsOff = c.clock.stopsOff(clock)
	}
	for id, member := range c.orders.Get().Roster.ByID {
		host := api.Host{Name: member.Name, Address: member.Address.String()}
		host.Silent = !c.hosts.IsConnected(id) || slices.Contains(clock.Silent, hostapi.ClockID(id))
		if link := c.hosts.Link(id); link != nil {
			host.AgentPID = link.PID
			host.Disk = link.Disk()
		}
		status.Hosts = append(status.Hosts, host)
	}
	slices.SortFunc(status.Hosts, func(a, b api.Host) int { return cmp.Compare(a.Name, b.Name) })
	for _, process := range c.hosts.Residents(func(api.Process) bool { return true }) {
		status.Processes = append(status.Processes, process.Process)
	}
	return status, nil
}

func (c *statusService) getTimeline(context.Context, api.None) (api.Timeline, error) {
	return c.timeline(), nil
}

// timeline lists the hosts that confirmed the latest pause, the quickest first.
func (c *statusService) timeline() api.Timeline {
	timeline := api.Timeline{Hosts: []api.HostStop{}}
	stops := slices.DeleteFunc(c.clock.Stops(), func(stop pacer.HostStop) bool { return stop.Frozen.IsZero() })
	if len(stops) == 0 {
		return timeline
	}
	began := slices.MinFunc(stops, func(a, b pacer.HostStop) int { return a.At.Compare(b.At) }).At
	earliest := slices.MinFunc(stops, func(a, b pacer.HostStop) int { return cmp.Compare(a.Clock, b.Clock) }).Clock
	for _, stop := range stops {
		timeline.Hosts = append(timeline.Hosts, api.HostStop{
			Host:     c.clock.hostName(stop.Host),
			StopMS:   milliseconds(stop.Frozen.Sub(began)),
			OffsetMS: milliseconds(time.Duration(stop.Clock - earliest)),
		})
	}
	slices.SortFunc(timeline.Hosts, func(a, b api.HostStop) int { return cmp.Compare(a.StopMS, b.StopMS) })
	return timeline
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
