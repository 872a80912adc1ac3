// Package status describes and examines the fleet: `lull status`, `lull doctor` and the metrics.
package status

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/costs"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/coordinator/restore"
	"lull.example/lull/internal/coordinator/segments"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/coordinator/windows"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

// A Service only reads the parts that it names.
type Service struct {
	Address  string // the coordinator's
	Term     *replica.Term
	DB       *store.DB
	Orders   *intents.Book
	Hosts    *hosts.Table
	Hits     *hits.Store
	Blobs    *blobs.Store
	Readers  *readers.Pool
	Clock    *clock.Clock
	Floor    *floor.Floor
	Stacks   *stacks.Service
	Backlog  *backlog.Backlog
	Segments *segments.Index
	Costs    *costs.Meter
	Windows  *windows.Service
	Users    func() []string
	Fences   func() []api.Fence

	warned  sync.Map // users who were told what will notice a pause
	outside outsiders
	history history
}

func (c *Service) GetStatus(ctx context.Context, _ api.None) (api.Status, error) {
	clock := c.Clock.Status()
	status := api.Status{
		FleetState:   c.Floor.State(),
		Address:      c.Address,
		Coordinators: c.coordinators(ctx),
		Disk:         diskProblem(c.DB, c.Term.IsAlone()),
		Clock: api.Clock{
			Rate:       clock.Rate,
			LagSeconds: clock.Lag.Seconds(),
			Brake:      c.Clock.HostName(clock.Brake),
			Engaged:    clock.Engaged,
			Learning:   clock.Phase == pacer.Recovering,
			CatchingUp: clock.CatchingUp,
			Repaying:   clock.Repaying,
			LagWarning: lagWarning(clock),
		},
		Readiness: c.Windows.Readiness(),
		Hosts:     []api.Host{},
		Processes: []api.Process{},
		Readers:   c.Readers.List(),
		Users:     c.Users(),
		Costs:     c.Costs.Costs(),
		Jobs:      c.jobs(),
		Fences:    c.Fences(),
		Outside:   c.outside.list(time.Now(), c.hasPlatform()),
	}
	status.Gap, _ = store.Read(c.DB, restore.Gap) // the disk reports its own trouble
	if files, problem := c.Blobs.Storing(); problem != nil && status.Disk == "" {
		status.Disk = fmt.Sprintf("has the only copy of %d files, since no other takes them: %v", files, problem)
	}
	status.Storage = c.Segments.Trouble()
	status.Hit = c.Stacks.Fresh.Show(ctx, status.Hit)
	if c.Clock.AreStopsOff(clock) {
		status.Clock.StopsOff = c.Clock.StopsOff(clock)
	}
	for id, member := range c.Orders.Get().Roster.ByID {
		host := api.Host{Name: member.Name, Address: member.Address.String()}
		host.Silent = !c.Hosts.IsConnected(id) || slices.Contains(slices.Concat(clock.Silent, clock.Away), hostapi.ClockID(id))
		if link := c.Hosts.Link(id); link != nil {
			host.AgentPID = link.PID
			host.Disk = link.Disk()
			for _, crash := range c.Hosts.InventoryOf(link).Crashed {
				crash.Host = member.Name
				status.Crashed = append(status.Crashed, crash)
			}
		}
		status.Hosts = append(status.Hosts, host)
	}
	slices.SortFunc(status.Crashed, func(a, b api.Crash) int { return b.Time.Compare(a.Time) })
	slices.SortFunc(status.Hosts, func(a, b api.Host) int { return cmp.Compare(a.Name, b.Name) })
	for _, process := range c.Hosts.Residents(func(api.Process) bool { return true }) {
		status.Processes = append(status.Processes, process.Process)
	}
	return status, nil
}

func (c *Service) GetTimeline(context.Context, api.None) (api.Timeline, error) {
	return c.timeline(), nil
}

// timeline lists the hosts that confirmed the latest pause, the quickest first.
func (c *Service) timeline() api.Timeline {
	timeline := api.Timeline{Hosts: []api.HostStop{}}
	stops := slices.DeleteFunc(c.Clock.Stops(), func(stop pacer.HostStop) bool { return stop.Frozen.IsZero() })
	if len(stops) == 0 {
		return timeline
	}
	began := slices.MinFunc(stops, func(a, b pacer.HostStop) int { return a.At.Compare(b.At) }).At
	earliest := slices.MinFunc(stops, func(a, b pacer.HostStop) int { return cmp.Compare(a.Clock, b.Clock) }).Clock
	for _, stop := range stops {
		timeline.Hosts = append(timeline.Hosts, api.HostStop{
			Host:     c.Clock.HostName(stop.Host),
			StopMS:   milliseconds(stop.Frozen.Sub(began)),
			OffsetMS: milliseconds(time.Duration(stop.Clock - earliest)),
		})
	}
	slices.SortFunc(timeline.Hosts, func(a, b api.HostStop) int { return cmp.Compare(a.StopMS, b.StopMS) })
	return timeline
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

func (c *Service) jobs() []api.Job {
	jobs, places := c.Floor.Jobs(), c.Backlog.Places()
	for i, job := range jobs {
		jobs[i].Place = places[job.Hit]
	}
	return jobs
}

// coordinators calls one ready only once it has the snapshots and binaries too, so that another may then be lost.
func (c *Service) coordinators(ctx context.Context) []api.Coordinator {
	const timeout = 250 * time.Millisecond
	all := c.Term.Coordinators(ctx)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return reach.Each(all, func(one api.Coordinator) api.Coordinator {
		one.Ready = one.Ready && c.Blobs.HasCaughtUp(ctx, one.Address)
		return one
	})
}
