package hits

import (
	"maps"
	"sync"
	"time"

	"lull.example/lull/internal/base/ratelimit"
	"lull.example/lull/internal/hostapi"
)

// Each host keeps to a budget of its own, but many hosts together read more than the coordinators can store.
// So the captures and slow logpoints that are busy across a large or shared fleet also share one budget. Their other hits are listed unread.

const (
	// readsPerSecond is the fleet's budget, in captures. It is about a fifth of what three coordinators can store.
	readsPerSecond = 100
	// logsPerCapture is how many messages cost as much as one capture.
	logsPerCapture = 4
	// The hosts' own budgets are enough while the busy breakpoints are on fewHosts, and are those of fewUsers.
	fewHosts, fewUsers = 8, 4
	// A capture is busy once it has had quietPerSecond hits a second, and as many more as would take quietBurst.
	quietPerSecond, quietBurst = 10, 10 * time.Second
	// A busy breakpoint is rationed once its hits are partBurst ahead of its part of the budget.
	partBurst = 2 * time.Second
	// overdraft is how far a debt may pass those, so that it stays overdrawn through a record's pause.
	overdraft = 2 * time.Second
	// hostMemory is how long a host counts as having a breakpoint's hits.
	hostMemory = 10 * time.Second
	// rationPeriod is how often the budget is shared out again.
	rationPeriod = 20 * time.Millisecond
)

// A ration shares out the fleet's budget. It is safe for concurrent use, and its zero value is ready.
type ration struct {
	mu        sync.Mutex
	demands   map[int]*demand // by breakpoint
	paces     hostapi.Paces   // never changed in place
	sharedAt  time.Time
	busyUsers int // who had parts then
}

// A demand is how one breakpoint has been hit lately.
type demand struct {
	owner string
	cost  time.Duration // of one read, where a capture's is a second
	hosts map[string]time.Time
	parts int // its part of the budget is one in so many
	// These are its debts to a quiet breakpoint's allowance, and to its part.
	quiet, part ratelimit.Debt
}

// note counts a host's new hits.
func (r *ration) note(host string, news []hostapi.Demand, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.demands == nil {
		r.demands = map[int]*demand{}
	}
	for _, more := range news {
		d := r.demands[more.Breakpoint]
		if d == nil {
			d = &demand{parts: 1 + r.busyUsers, hosts: map[string]time.Time{}}
			r.demands[more.Breakpoint] = d
		}
		d.owner, d.cost, d.hosts[host] = more.Owner, time.Second, now
		if more.Logs {
			d.cost /= logsPerCapture
		}
		cost := time.Duration(more.Hits) * d.cost
		d.quiet.Add(now, cost, quietPerSecond, quietBurst+overdraft)
		d.part.Add(now, cost*time.Duration(d.parts), readsPerSecond, partBurst+overdraft)
	}
}

// share gives each user with busy breakpoints an equal part, which those breakpoints and then their hosts share equally.
func (r *ration) share(now time.Time) hostapi.Paces {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.sharedAt) < rationPeriod {
		return r.paces
	}
	r.paces, r.sharedAt = nil, now
	busy, busyHosts, busyOfUser := map[int]*demand{}, map[string]bool{}, map[string]int{}
	for breakpoint, d := range r.demands {
		maps.DeleteFunc(d.hosts, func(_ string, at time.Time) bool { return now.Sub(at) > hostMemory })
		d.parts = 1 + r.busyUsers // what it would get
		if len(d.hosts) == 0 {
			delete(r.demands, breakpoint)
		} else if d.quiet.Owed(now) > quietBurst {
			busy[breakpoint] = d
			busyOfUser[d.owner]++
			for host := range d.hosts {
				busyHosts[host] = true
			}
		}
	}
	if len(busyHosts) <= fewHosts && len(busyOfUser) <= fewUsers {
		r.busyUsers = 0
		return nil
	}
	r.paces, r.busyUsers = hostapi.Paces{}, len(busyOfUser)
	for breakpoint, d := range busy {
		d.parts = len(busyOfUser) * busyOfUser[d.owner]
		if d.part.Owed(now) > partBurst {
			r.paces[breakpoint] = time.Duration(d.parts*len(d.hosts)) * d.cost / readsPerSecond
		}
	}
	return r.paces
}

// Ration counts a host's new hits, and says how often each host may read those of the fleet's busy breakpoints.
func (s *Store) Ration(host string, news []hostapi.Demand) hostapi.Paces {
	s.ration.note(host, news, time.Now())
	return s.ration.share(time.Now())
}
