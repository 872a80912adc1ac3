// Package gate has the horizon engaged while a request that some stopping breakpoint picks is on this host.
// Until one comes, such a breakpoint costs the fleet nothing. docs/protocol.md explains the gate.
package gate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

const (
	// quietTime is how long the host asks for stops after it last saw such a request, in fleet time.
	// It covers a job that waits in a service's memory, with no goroutine to show for it.
	quietTime = 10 * time.Second
	// searchPeriod is the time between searches of the members' goroutines, while the host asks.
	searchPeriod = quietTime / 5
	// earlyLife is how long a key is kept for a breakpoint that is about to be set. That may wait for the horizon.
	earlyLife = time.Minute
)

// Config is what a Keeper needs of the agent.
type Config struct {
	Orders         *orders.Copy
	Members        *members.Table
	FleetTime      func() time.Duration
	AskForStops    func(on bool)
	EnteredChanged func()
}

// A Keeper is safe for concurrent use.
type Keeper struct {
	config  Config
	changed notify.Signal

	mu    sync.Mutex                      // guards the rest; taken after a member's turn
	early map[token.GateKey]time.Time     // until when each is kept, unless its breakpoint comes
	seen  map[token.GateKey]time.Duration // the fleet time at which a request with each was last seen here

	orders   *hostapi.Orders
	standing token.Gated // the keys of their breakpoints
}

// New returns a Keeper that asks for nothing.
func New(config Config) *Keeper {
	return &Keeper{config: config, early: map[token.GateKey]time.Time{}, seen: map[token.GateKey]time.Duration{}}
}

func (k *Keeper) keys() token.Gated {
	k.mu.Lock()
	defer k.mu.Unlock()
	if latest := k.config.Orders.Get(); latest != k.orders {
		k.orders, k.standing = latest, token.Gated{}
		for _, intent := range latest.Intents.ByID {
			if key := intent.GateKey(); key != 0 {
				k.standing[key] = true
			}
		}
	}
	keys := maps.Clone(k.standing)
	maps.DeleteFunc(k.early, func(key token.GateKey, until time.Time) bool { return keys[key] || time.Now().After(until) })
	for key := range k.early {
		keys[key] = false
	}
	return keys
}

// Mark tells a member which requests must wait. The caller has the member's turn.
func (k *Keeper) Mark(m *members.Member) {
	if records := recordsOf(m); records != nil {
		_ = records.SetGated(m.Local, k.keys()) // it has ended, or is an older lull's
	}
}

func recordsOf(m *members.Member) *token.Process {
	if m.Local == nil {
		return nil
	}
	records, _ := m.Local.CallRecords(m.Local) // a plain build has none
	return records
}

// Expect answers hostapi.ExpectGated. A request with the key either comes to the gate from now on, or is found here.
func (k *Keeper) Expect(_ context.Context, key token.GateKey) (isHere bool, _ error) {
	k.mu.Lock()
	k.early[key] = time.Now().Add(earlyLife)
	k.mu.Unlock()
	k.markAll()
	time.AfterFunc(earlyLife, k.markAll)
	return k.search(token.Gated{key: false}), nil
}

func (k *Keeper) markAll() {
	for _, m := range k.config.Members.Living() {
		m.InTurn(func() { k.Mark(m) })
	}
}

// search looks for work on some requests, and reports whether there may be any. Requests that
// come from inside the fleet always count as here, since their senders must not wait at the gate.
func (k *Keeper) search(keys token.Gated) (found bool) {
	for _, m := range k.config.Members.Living() {
		records := recordsOf(m)
		if records == nil || len(keys) == 0 {
			continue
		}
		here, err := records.WorksFor(keys)
		fromInside, _ := records.SentFromInside(keys) // it fails only if the process is gone
		here = append(here, fromInside...)
		if err != nil && m.ID.Alive() {
			here = slices.Collect(maps.Keys(keys))
		}
		for _, key := range here {
			k.Saw(key)
			found = true
		}
	}
	return found
}

// Saw notes that a request with a key is here. It does nothing for the zero key.
func (k *Keeper) Saw(key token.GateKey) {
	if key != 0 {
		k.editSeen(func() { k.seen[key] = k.config.FleetTime() })
	}
}

func (k *Keeper) editSeen(edit func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	before := len(k.seen)
	edit()
	k.config.AskForStops(len(k.seen) > 0) // each time, since the host may not have had its clock before
	if len(k.seen) != before {
		k.config.EnteredChanged()
		k.changed.Broadcast()
	}
}

// Entered returns the keys for which the host asks for stops.
func (k *Keeper) Entered() []token.GateKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Sorted(maps.Keys(k.seen))
}

// Run ends each request for stops when it is no longer needed, until ctx ends.
func (k *Keeper) Run(ctx context.Context) error {
	k.search(k.keys()) // for those that the last agent let in
	searched := k.config.FleetTime()
	isAsking := func() bool { return len(k.Entered()) > 0 }
	for k.changed.Until(ctx, isAsking) == nil && ctx.Err() == nil {
		notify.Sleep(ctx, searchPeriod/10)
		now := k.config.FleetTime() // first, so that a key which is added and seen meanwhile stays
		keys := k.keys()
		if now-searched >= searchPeriod {
			k.search(keys)
			searched = now
		}
		k.editSeen(func() {
			maps.DeleteFunc(k.seen, func(key token.GateKey, seen time.Duration) bool {
				_, stands := keys[key]
				return now-seen >= quietTime+searchPeriod || !stands && seen < now
			})
		})
	}
	return nil
}
