package costs

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/windows"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

// A Meter watches the clock's lag grow, and charges each growth to whatever stood at the time. It is safe for concurrent use.
type Meter struct {
	Orders  *intents.Book
	Hosts   *hosts.Table
	Clock   *clock.Clock
	Floor   *floor.Floor
	Windows *windows.Service

	mu     sync.Mutex // taken before the windows', the floor's, the clock's and the hosts'
	ledger Ledger
	tested []int     // the breakpoints whose conditions are being tested in a pause
	at     time.Time // of the last sample
	lag    time.Duration
	// These are the last causes that stood. They also pay for the clock's return to its full rate.
	last   Shares
	braker pacer.HostID // the host that named them, if they are a brake's
}

// Follow takes a sample at each change of the floor, so that a short pause is charged to its own user.
func (m *Meter) Follow(ctx context.Context) {
	m.Floor.AwaitState(ctx, func(api.FleetState) bool {
		m.Sample(ctx)
		return false
	})
}

// Sample charges what was lost since the last sample, here and to the budget. Call it a few times a second, and at each change of the clock's state.
func (m *Meter) Sample(context.Context) {
	m.Windows.Update()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sample()
}

// ChargeTests charges a pause to the breakpoint whose pass the fleet waits for, until done is called.
func (m *Meter) ChargeTests(passes []hostapi.Pass) (done func()) {
	if len(passes) != 1 || !passes[0].Holds { // such a pass is sent alone
		return func() {}
	}
	id := passes[0].Breakpoint
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tested = append(m.tested, id)
	m.sample()
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		i := slices.Index(m.tested, id)
		m.tested = slices.Delete(m.tested, i, i+1)
	}
}

// Costs is for a status.
func (m *Meter) Costs() []api.Cost {
	m.mu.Lock()
	defer m.mu.Unlock()
	standing := m.sample()
	return m.ledger.Costs(time.Now(), standing)
}

// sample returns the causes that stand now.
func (m *Meter) sample() (standing Shares) {
	now, status := time.Now(), m.Clock.Status()
	if status.Phase == pacer.Recovering {
		return nil
	}
	if m.braker != 0 { // a host's causes may come after its request for the brake
		m.last = m.brakeOf(m.braker)
	}
	if !m.at.IsZero() {
		m.ledger.Charge(now, min(status.Lag-m.lag, now.Sub(m.at)), m.last)
	}
	m.at, m.lag = now, status.Lag
	var braker pacer.HostID
	switch standing = m.onFloor(); {
	case len(standing) > 0:
	case status.Braker != 0:
		standing, braker = m.brakeOf(status.Braker), status.Braker
	case status.Phase != horizon.Free:
		standing = m.waiting()
	}
	if len(standing) > 0 || status.Phase == horizon.Free {
		m.last, m.braker = standing, braker
	}
	return standing
}

// onFloor returns the holds, and the jobs that keep the fleet paused or slow.
func (m *Meter) onFloor() Shares {
	shares, state := Shares{}, m.Floor.State()
	for i, hold := range state.Holds {
		cause := api.Cause{Kind: api.CauseHold, User: hold.Owner, Reason: hold.Reason}
		if i == 0 && state.Hit != nil {
			cause.Breakpoint, cause.Reason = state.Hit.Breakpoint, ""
		}
		shares[cause]++
	}
	for _, id := range m.tested {
		shares[api.Cause{Kind: api.CauseHold, User: m.Orders.Get().Intents.ByID[id].Owner, Breakpoint: id, Reason: "while a reader tests its condition"}]++
	}
	for _, job := range m.Floor.Jobs() {
		switch {
		case job.Stage == api.Storing, len(state.Holds) > 0:
		case job.Kind == api.JobStep:
			shares[api.Cause{Kind: api.CauseHold, User: job.Owner, Reason: "stepping"}]++
		default:
			shares[api.Cause{Kind: api.CauseCopying, User: job.Owner, Reason: string(job.Kind)}]++
		}
	}
	return shares
}

func (m *Meter) brakeOf(id pacer.HostID) Shares {
	shares, name := Shares{}, m.Clock.HostName(id)
	if link := m.Hosts.Link(m.Orders.Get().HostWith(id)); link != nil {
		for _, c := range m.Hosts.InventoryOf(link).Brake {
			shares[api.Cause{Kind: api.CauseBrake, User: c.User, Breakpoint: c.Breakpoint, Host: name, Reason: c.Work}] += c.Weight
		}
	}
	if len(shares) == 0 {
		shares[api.Cause{Kind: api.CauseBrake, Host: name}] = 1
	}
	return shares
}

// waiting returns the breakpoints that keep the horizon engaged. Any one of them would, so they share its cost equally.
func (m *Meter) waiting() Shares {
	shares := Shares{}
	for _, stop := range m.Windows.Served() {
		shares[api.Cause{Kind: api.CauseWaiting, User: stop.User, Breakpoint: stop.Breakpoint}] = 1
	}
	return shares
}
