package requests

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// hostTimeout is how long a list waits for a host that is not yet known to be silent.
const hostTimeout = 2 * time.Second

// A survey is what the hosts have said of their requests.
type survey struct {
	roots    []*hop // the oldest first
	unlisted []api.Unlisted
	took     time.Duration // to read all processes once
}

// askHost reports whether the host answered.
func askHost[Request, Reply any](ctx context.Context, link *hosts.Link, method rpc.Method[Request, Reply], request Request) (reply Reply, ok bool) {
	if link == nil {
		return reply, false
	}
	timeout := hostTimeout
	if link.IsSilent() {
		timeout /= 16
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := hosts.Ask(ctx, method, hosts.Resident{Link: link}, request)
	return reply, err == nil
}

func (s *survey) noteSilent(host string) {
	s.unlisted = append(s.unlisted, api.Unlisted{Host: host, Why: "it does not answer"})
}

// survey leaves out the processes that the caller may not read.
func (c *Service) survey(ctx context.Context) (s survey) {
	type answer struct {
		flights []hostapi.Flights
		ok      bool
		took    time.Duration
	}
	began, roster := time.Now(), c.Orders.Get().Roster
	ids := roster.IDs()
	answers := reach.Each(ids, func(id int) (a answer) {
		a.flights, a.ok = askHost(ctx, c.Hosts.Link(id), hostapi.InFlight, api.None{})
		a.took = time.Since(began)
		return a
	})
	var hops []*hop
	var others []token.Link
	for i, a := range answers {
		host := roster.ByID[ids[i]].Name
		if !a.ok {
			s.noteSilent(host)
			continue
		}
		s.took = max(s.took, a.took)
		for _, flights := range a.flights {
			process := c.Hosts.Find(flights.Incarnation)
			if process.Link == nil { // it has only just started, or has exited
				continue
			}
			isAllowed := access.GroupsOf(ctx).Allow(process.Group)
			if flights.Problem != "" && isAllowed {
				s.unlisted = append(s.unlisted, api.Unlisted{Host: host, Process: process.Name, Why: flights.Problem})
			}
			others = append(others, flights.Others...)
			for _, flight := range flights.Requests {
				if !isAllowed { // for this caller, each of its calls begins a request
					others = append(others, callsOf(flight)...)
				} else if len(flight.Workers) > 0 {
					hops = append(hops, &hop{Flight: flight, process: process, now: flights.Now})
				}
			}
		}
	}
	var orphans []*hop
	s.roots, orphans = join(hops, others)
	s.adopt(ctx, orphans)
	slices.SortFunc(s.roots, func(a, b *hop) int { return cmp.Compare(b.age(), a.age()) })
	return s
}

func callsOf(flight hostapi.Flight) []token.Link {
	calls := slices.Clone(flight.Open)
	for _, worker := range flight.Workers {
		calls = append(calls, worker.Call)
	}
	return calls
}

// adopt lists the orphans that were served throughout the survey as requests of their own: their callers have given up, or
// cannot be read. Any other began or ended between the readings of its process and its caller's, and is dropped.
func (s *survey) adopt(ctx context.Context, orphans []*hop) {
	byID, byHost := map[token.RequestID]*hop{}, map[*hosts.Link][]token.RequestID{}
	for _, h := range orphans {
		if h.age() > s.took {
			byID[h.ID], byHost[h.process.Link] = h, append(byHost[h.process.Link], h.ID)
		}
	}
	type answer struct {
		served []token.RequestID
		ok     bool
	}
	links := slices.Collect(maps.Keys(byHost))
	answers := reach.Each(links, func(link *hosts.Link) (a answer) {
		a.served, a.ok = askHost(ctx, link, hostapi.StillServed, byHost[link])
		return a
	})
	for i, a := range answers {
		if !a.ok {
			s.noteSilent(links[i].Name)
		}
		for _, id := range a.served {
			if h := byID[id]; h != nil {
				s.roots = append(s.roots, h)
			}
		}
	}
}
