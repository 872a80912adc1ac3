package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

func (c *coordinator) getStatus(context.Context, api.None) (api.Status, error) {
	clock := c.clock.Status()
	status := api.Status{
		FleetState: c.floor.State(),
		Address:    c.address,
		Disk:       c.db.Problem(),
		Clock: api.Clock{
			Rate:       clock.Rate,
			LagSeconds: clock.Lag.Seconds(),
			Brake:      c.hostName(clock.Brake),
			Engaged:    clock.Engaged,
			Learning:   clock.Phase == pacer.Recovering,
			CatchingUp: clock.CatchingUp,
		},
		Hosts:     []api.Host{},
		Processes: []api.Process{},
		Readers:   c.readers.List(),
	}
	if status.Clock.Learning || len(clock.Silent)+len(clock.Unaligned) > 0 {
		status.Clock.StopsOff = c.stopsOff(clock)
	}
	for id, member := range c.orders.get().Roster.ByID {
		host := api.Host{Name: member.Name, Address: member.Address.String()}
		host.Silent = !c.hosts.isConnected(id) || slices.Contains(clock.Silent, hostapi.ClockID(id))
		if link := c.hosts.link(id); link != nil {
			host.AgentPID = link.pid
			host.Disk, _ = link.disk.Load().(string)
		}
		status.Hosts = append(status.Hosts, host)
	}
	slices.SortFunc(status.Hosts, func(a, b api.Host) int { return cmp.Compare(a.Name, b.Name) })
	for _, process := range c.hosts.residents(func(api.Process) bool { return true }) {
		status.Processes = append(status.Processes, process.Process)
	}
	return status, nil
}

func (c *coordinator) getTimeline(context.Context, api.None) (api.Timeline, error) {
	return c.timeline(), nil
}

// timeline lists the hosts that confirmed the latest pause, the quickest first.
func (c *coordinator) timeline() api.Timeline {
	timeline := api.Timeline{Hosts: []api.HostStop{}}
	stops := slices.DeleteFunc(c.clock.Stops(), func(stop pacer.HostStop) bool { return stop.Frozen.IsZero() })
	if len(stops) == 0 {
		return timeline
	}
	began := slices.MinFunc(stops, func(a, b pacer.HostStop) int { return a.At.Compare(b.At) }).At
	earliest := slices.MinFunc(stops, func(a, b pacer.HostStop) int { return cmp.Compare(a.Clock, b.Clock) }).Clock
	for _, stop := range stops {
		timeline.Hosts = append(timeline.Hosts, api.HostStop{
			Host:     c.hostName(stop.Host),
			StopMS:   milliseconds(stop.Frozen.Sub(began)),
			OffsetMS: milliseconds(time.Duration(stop.Clock - earliest)),
		})
	}
	slices.SortFunc(timeline.Hosts, func(a, b api.HostStop) int { return cmp.Compare(a.StopMS, b.StopMS) })
	return timeline
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
