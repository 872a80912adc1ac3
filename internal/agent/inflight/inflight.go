// Package inflight lists the requests and the goroutines of a host's members, by reading their memory while they run.
package inflight

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/token"
)

const (
	// A goroutine that is running soon waits, ends, or is preempted, which the runtime does within 20 ms.
	retryPeriod, retryTimeout = 4 * time.Millisecond, 24 * time.Millisecond
	// sampleLife is how long the place of a goroutine's last preemption stands for where it is.
	sampleLife = 100 * time.Millisecond
)

// A Lister answers the calls of package hostapi that have its methods' names.
type Lister struct {
	Members *members.Table

	// Users who ask at once share a list, since each takes much memory and CPU.
	flights memo.Batch[api.None, []hostapi.Flights]
	crowds  memo.Batch[uint64, []hostapi.Crowd] // by incarnation
}

// InFlight lists the requests of all members.
func (l *Lister) InFlight(ctx context.Context, none api.None) ([]hostapi.Flights, error) {
	return l.flights.Do(ctx, none, func() ([]hostapi.Flights, error) { return l.readFlights(ctx) })
}

// readFlights leaves half of the cores to the services.
func (l *Lister) readFlights(ctx context.Context) (list []hostapi.Flights, _ error) {
	var readings []*reading
	var group errgroup.Group
	group.SetLimit((runtime.GOMAXPROCS(0) + 1) / 2)
	for _, m := range l.Members.Living() {
		if m.NotGo || m.Starting.Load() || ctx.Err() != nil {
			continue
		}
		r := &reading{member: m, Flights: hostapi.Flights{Incarnation: m.Incarnation}}
		readings = append(readings, r)
		group.Go(func() error {
			r.begin()
			return nil
		})
	}
	_ = group.Wait() // none of them fails
	for began := time.Now(); slices.ContainsFunc(readings, (*reading).hasMoving) && time.Since(began) < retryTimeout; {
		time.Sleep(retryPeriod)
		for _, r := range readings {
			r.sightMoving()
		}
	}
	for _, r := range readings {
		r.dropEnded()
		if r.Problem != "" || len(r.Requests)+len(r.Others) > 0 {
			list = append(list, r.Flights)
		}
	}
	return list, ctx.Err()
}

// StillServed leaves out the requests of a member that has exited.
func (l *Lister) StillServed(_ context.Context, ids []token.RequestID) ([]token.RequestID, error) {
	return slices.DeleteFunc(ids, func(id token.RequestID) bool {
		isServed, _ := members.Read(l.Members, uint64(id.Incarnation), func(m *members.Member) (bool, error) {
			records, err := m.Local.CallRecords(m.Local)
			return err == nil && records.Serves(id), err
		})
		return !isServed
	}), nil
}

// A reading is one member's part of a list.
type reading struct {
	hostapi.Flights
	member  *members.Member
	records *token.Process
	work    []*token.Work // for each of Requests
	moving  []position    // the workers that have no place yet
}

// A position is an index in a reading's requests, and one in that request's workers.
type position struct{ request, worker int }

func (r *reading) hasMoving() bool { return len(r.moving) > 0 }

func (r *reading) fail(err error) {
	r.Flights, r.moving = hostapi.Flights{Incarnation: r.Incarnation}, nil
	if !r.member.Local.Exited() {
		r.Problem = err.Error()
	}
}

func (r *reading) begin() {
	local := r.member.Local
	if local == nil {
		r.Problem = r.member.Note
		return
	}
	var err error
	r.records, err = local.CallRecords(local)
	if err == nil {
		r.work, r.Others, err = r.records.InFlight()
	}
	if err != nil {
		r.fail(err)
		return
	}
	r.Now = local.IdentityNow().Clock.Monotonic
	for i, work := range r.work {
		for j := range work.Workers {
			r.moving = append(r.moving, position{i, j})
		}
		r.Requests = append(r.Requests, hostapi.FlightOf(work))
	}
	r.sightMoving()
}

func spotterOf(m *members.Member) (*copier.Spotter, error) {
	process, err := m.Copier()
	if err != nil {
		return nil, err
	}
	return process.Spotter()
}

// sightMoving zeroes a worker that has gone on to other work.
func (r *reading) sightMoving() {
	if !r.hasMoving() {
		return
	}
	spotter, err := spotterOf(r.member)
	if err != nil {
		r.fail(err)
		return
	}
	defer spotter.Close()
	r.moving = slices.DeleteFunc(r.moving, func(at position) bool {
		work, worker := r.work[at.request], &r.Requests[at.request].Workers[at.worker]
		worker.Sighting = spotter.Sight(worker.Goroutine.Addr)
		if len(worker.Calls) == 0 {
			for _, pc := range r.records.LastSeen(work, at.worker, r.Now-int64(sampleLife)) {
				worker.Calls = append(worker.Calls, r.member.Local.ToFile(pc)-1)
			}
		}
		if !r.records.IsStill(work, at.worker) {
			*worker = hostapi.FlightWorker{}
			return true
		}
		return len(worker.Calls) > 0
	})
}

func (r *reading) dropEnded() {
	hasEnded := func(worker hostapi.FlightWorker) bool { return worker.Goroutine.Addr == 0 }
	r.Requests = slices.DeleteFunc(r.Requests, func(flight hostapi.Flight) bool { return hasEnded(flight.Workers[0]) })
	for i := range r.Requests {
		r.Requests[i].Workers = slices.DeleteFunc(r.Requests[i].Workers, hasEnded)
	}
}
