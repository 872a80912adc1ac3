package windows

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hostapi"
)

const (
	// localHosts is the most agents on one machine that are taken for one person's fleet.
	localHosts = 8
	// mostLeases bounds the windows of one user's clients. Further ones share a window, which closes when none renews it.
	mostLeases, sharedLease = 256, "shared"
	// leaseTail is how long a window outlasts its client's request, for work that the request has left in a queue.
	leaseTail = 500 * time.Millisecond
)

// costly outlives a leader, so that the next one need not slow the fleet to find out again.
var costly = store.Table[bool]("costly-readiness")

// A Service runs a Machine. It is safe for concurrent use.
type Service struct {
	db     *store.DB
	orders *intents.Book
	clock  *clock.Clock
	floor  *floor.Floor

	mu       sync.Mutex // taken before the floor's and the clock's
	machine  *Machine
	version  uint64 // of the orders that the machine has
	isLocal  bool
	isCostly bool // as it is stored
}

// Open returns the windows of a new leader, of which none is open.
func Open(db *store.DB, orders *intents.Book, c *clock.Clock, f *floor.Floor, tolerance, maxLag time.Duration) (*Service, error) {
	isCostly, err := costly.Load(db, "is")
	return &Service{db: db, orders: orders, clock: c, floor: f, machine: NewMachine(tolerance, maxLag, isCostly), isCostly: isCostly}, err
}

// with brings the machine up to date, lets a function use it, and tells the clock what has come of that.
func (s *Service) with(use func(*Machine)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.machine
	if orders := s.orders.Get(); orders.Version != s.version {
		s.version, s.isLocal = orders.Version, isLocal(orders.Roster)
		m.SetStops(stopsOf(orders.Intents))
	}
	status := s.clock.Status()
	m.Observe(time.Now(), Sample{Status: status, IsHeld: s.floor.IsInUse(), IsBlocked: len(status.Silent) > 0 || s.clock.AwaitsHosts(), IsLocal: s.isLocal})
	use(m)
	s.clock.WantForBreakpoints(m.IsWanted())
	if isCostly := m.gauge.isCostly; isCostly != s.isCostly {
		s.isCostly = isCostly
		s.db.Post(func(tx *store.Tx) { costly.Put(tx, "is", isCostly) }, func(error) {}) // the disk reports its own trouble
	}
}

func isLocal(roster hostapi.Registry[hostapi.Member]) bool {
	boots := map[string]bool{}
	for _, member := range roster.ByID {
		boots[member.Boot.ID] = true
	}
	return len(roster.ByID) <= localHosts && len(boots) <= 1
}

func stopsOf(all hostapi.Registry[hostapi.Intent]) (stops []Stop) {
	for id, intent := range all.ByID {
		if intent.CanStop() {
			stops = append(stops, stopOf(id, intent))
		}
	}
	return stops
}

func stopOf(id int, intent hostapi.Intent) Stop {
	return Stop{Breakpoint: id, User: intent.Owner, IsAlways: intent.AlwaysReady, IsBudgeted: intent.IsBudgeted()}
}

// Update follows a change of the breakpoints, the clock or the floor. It must also come a few times a second.
func (s *Service) Update() { s.with(func(*Machine) {}) }

// Served is the machine's.
func (s *Service) Served() (served []Stop) {
	s.with(func(m *Machine) { served = m.Served() })
	return served
}

// Readiness is the machine's.
func (s *Service) Readiness() (r api.Readiness) {
	s.with(func(m *Machine) { r = m.Readiness() })
	return r
}

// AdmitPause is the machine's.
func (s *Service) AdmitPause(user string) (rest time.Duration) {
	s.with(func(m *Machine) { rest = m.AdmitPause(user) })
	return rest
}

// Prepare begins to make the fleet ready for a breakpoint that is being changed, or set if its id is 0. Done gives it its window.
func (s *Service) Prepare(id int, intent hostapi.Intent) (done func()) {
	if !intent.CanStop() {
		return func() {}
	}
	key := Key{intent.Owner, rand.Text()}
	s.with(func(m *Machine) { m.Prepare(key, stopOf(id, intent)) })
	return func() { s.with(func(m *Machine) { m.Prepared(key) }) }
}

// AwaitReady waits until a prepared breakpoint's first hit could stop the fleet. If that cannot be, Warning says why.
func (s *Service) AwaitReady(ctx context.Context, intent hostapi.Intent) {
	if intent.CanStop() && s.clock.IsWanted() {
		_ = s.clock.AwaitEngaged(ctx)
	}
}

// Missed opens a window for the owner of a hit that could not stop the fleet, and says why the fleet was not ready.
func (s *Service) Missed(breakpoint int) (why string) {
	intent, stands := s.orders.Get().Intents.ByID[breakpoint]
	if !stands || !intent.CanStop() {
		return hostapi.NotReadyNote
	}
	s.with(func(m *Machine) {
		switch hadNone := m.Missed(stopOf(breakpoint, intent)); {
		case m.refusal(stopOf(breakpoint, intent)) != "":
			why = m.refusal(stopOf(breakpoint, intent))
		case m.last.IsBlocked, !m.gauge.isCostly || intent.AlwaysReady:
		case hadNone:
			why = fmt.Sprintf("no window was open; one now is, for %v, and `lull send` opens one for a request", api.WindowLength)
		default:
			why = "its window had only just been opened; `lull send` waits until one is ready"
		}
	})
	if status := s.clock.Status(); why == "" && !status.Engaged {
		return "stops were off: " + s.clock.StopsOff(status)
	}
	return cmp.Or(why, "its host had yet to hear that the fleet was ready")
}

// refusal says why the fleet will not be made ready for a stop, or is empty.
func (m *Machine) refusal(stop Stop) string {
	switch wait, pauseWait := m.Wait(stop.User), m.PauseWait(stop.User); {
	case m.isCapped:
		return CappedNote(m.maxLag)
	case stop.IsBudgeted && pauseWait > 0:
		return fmt.Sprintf("%s, for about %v more", hostapi.BudgetNote, roundUp(pauseWait))
	case wait > 0 && m.Left(stop.User) == 0 && !stop.IsAlways:
		return fmt.Sprintf("windows have used up %s's share of the fleet's time, for about %v more; a breakpoint with --always-ready needs none", stop.User, roundUp(wait))
	}
	return ""
}

func roundUp(d time.Duration) time.Duration { return d.Truncate(time.Second) + time.Second }

// CappedNote says why nothing stops a fleet whose lag has reached its limit.
func CappedNote(maxLag time.Duration) string {
	return fmt.Sprintf("the fleet's lag has reached the coordinator's --max-lag of %v, and a tenth of that must be repaid first", maxLag)
}

// Warning says when a breakpoint's hits will not stop the fleet, or is empty if all will.
func (s *Service) Warning(id int, intent hostapi.Intent) string {
	if !intent.CanStop() {
		return ""
	}
	instead := "its hits are snapshots, unless the fleet becomes ready for stops"
	if intent.Snapshot && intent.Record == 0 {
		instead = "its snapshots are taken with no pause"
	}
	why, status := "", s.clock.Status()
	s.with(func(m *Machine) {
		isAwaited := !m.gauge.isCostly || intent.AlwaysReady || m.last.IsBlocked || m.Left(intent.Owner) > 0
		if why = m.refusal(stopOf(id, intent)); why == "" && isAwaited && !status.Engaged && s.clock.AreStopsOff(status) {
			why = s.clock.StopsOff(status)
		}
	})
	if why == "" {
		return ""
	}
	return instead + ": " + why
}

// Promise returns for how long the fleet stays ready for a breakpoint that has just been prepared, or 0 if that is for good or not at all.
func (s *Service) Promise(id int, intent hostapi.Intent) (left time.Duration) {
	if !intent.CanStop() || intent.AlwaysReady || s.Warning(id, intent) != "" {
		return 0
	}
	s.with(func(m *Machine) {
		if r := m.Readiness(); r.OnlyInWindows || r.Untried {
			left = max(time.Second, m.Left(intent.Owner).Round(time.Second))
		}
	})
	return left
}

// Ready answers api.Ready.
func (s *Service) Ready(ctx context.Context, request api.ReadyRequest) (reply api.ReadyReply, err error) {
	const longestLease = 64
	if request.Lease == "" || len(request.Lease) > longestLease {
		return reply, rpc.Errorf(rpc.Invalid, "a window's lease has from 1 to %d bytes", longestLease)
	}
	key := Key{access.CallerOf(ctx).Name, request.Lease}
	if request.End {
		s.with(func(m *Machine) { m.Close(key, leaseTail) })
		return reply, nil
	}
	ctx, cancel := context.WithTimeout(ctx, api.WatchPeriod)
	defer cancel()
	for {
		changed := s.clock.Changed()
		if reply = s.lease(key); reply.Awaits == "" || request.Renew {
			return reply, nil
		}
		poll := api.LeasePeriod / 4
		if status := s.clock.Status(); status.Engaged && !status.Paused {
			poll = max(status.Round/4, time.Millisecond)
		}
		select {
		case <-ctx.Done():
			return reply, nil
		case <-changed:
		case <-time.After(poll): // a hold may end, or the last host hear, with no change of the clock
		}
	}
}

// lease opens or renews a client's window, and says how far the fleet is from being ready.
func (s *Service) lease(key Key) (reply api.ReadyReply) {
	s.with(func(m *Machine) {
		i := slices.IndexFunc(m.stops, func(s Stop) bool { return s.User == key.User })
		if reply.NoStops = i < 0; reply.NoStops {
			return
		}
		if m.windows[key] == nil && m.windowsOf(key.User) >= mostLeases {
			key.Lease = sharedLease
		}
		m.Open(key, api.LeaseLength)
		stop, other := m.stops[i], s.floor.OtherUser(key.User)
		stop.IsBudgeted = stop.IsBudgeted && !m.HasStops(key.User) // or else another of their stops has a use for the window
		switch reply.Refusal = m.refusal(stop); {
		case reply.Refusal != "":
		case other != "":
			reply.Awaits = other + " has the fleet"
		case m.IsHopeless(key):
			reply.Refusal = "stops are off: " + s.clock.StopsOff(m.last.Status)
		case !m.last.IsKnown:
			reply.Awaits = cmp.Or(s.clock.StopsOff(m.last.Status), "some host has yet to hear that the fleet is ready")
		}
	})
	return reply
}
