package roster

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/inquest"
	"lull.example/lull/internal/hostapi"
)

const (
	// inquestPause comes before each inquest. The first gives a watchdog time to restart its agent.
	inquestPause   = 2 * time.Second
	witnessTimeout = 6 * time.Second
	rejoinPatience = time.Second
	// watchPeriod is how often the clock is asked which hosts are silent.
	watchPeriod = 250 * time.Millisecond
)

// dropGoneHosts holds inquests on each host for as long as it is silent.
func (r *Roster) dropGoneHosts(ctx context.Context) {
	var inquests sync.WaitGroup
	defer inquests.Wait()
	open := map[*hosts.Link]context.CancelFunc{}
	for ; ctx.Err() == nil; notify.Sleep(ctx, watchPeriod) {
		silent := map[*hosts.Link]bool{}
		for _, clockID := range r.config.Clock.Status().Silent {
			link := r.config.Hosts.Link(r.config.Orders.Get().HostWith(clockID))
			if link == nil {
				continue
			}
			if silent[link] = true; open[link] == nil {
				lasting, end := context.WithCancel(ctx)
				open[link] = end
				inquests.Go(func() { r.inquire(lasting, link) })
			}
		}
		for link, end := range open {
			if !silent[link] {
				end()
				delete(open, link)
			}
		}
	}
}

func (r *Roster) inquire(ctx context.Context, link *hosts.Link) {
	q := inquest.Inquest{Machine: link.Site.Machine, TrustSilence: r.config.UnreachableIsGone}
	defer link.SetDoubt("")
	for notify.Sleep(ctx, inquestPause); ctx.Err() == nil; notify.Sleep(ctx, inquestPause) {
		roster := r.config.Orders.Get().Roster.ByID
		q.Address, q.Inventory = roster[link.ID].Address, r.config.Hosts.InventoryOf(link)
		gone, why := q.Hold(ctx, r.witnesses(link), len(roster))
		if !gone {
			link.SetDoubt(why)
		} else if id := r.countThatNeeds(link.Name); id != 0 {
			link.SetDoubt(fmt.Sprintf("it seems gone, but holds part of the hit count of breakpoint %d, and will leave once that is cleared", id))
		} else if r.config.Owes(link.Name) {
			link.SetDoubt("it seems gone, but " + owing)
		} else if r.failsToRejoin(ctx, link, q.Inventory.Serial) && r.dropIfSilent(link, why) {
			return
		}
	}
}

// failsToRejoin ends a session, and reports whether its agent has said nothing since an inventory.
// One behind a firewall cannot be called, but joins again at once.
func (r *Roster) failsToRejoin(ctx context.Context, link *hosts.Link, serial uint64) bool {
	if ctx.Err() == nil && link.Ctx.Err() == nil {
		link.End()
		notify.Sleep(ctx, rejoinPatience)
	}
	return ctx.Err() == nil && r.config.Hosts.Link(link.ID) == link && r.config.Hosts.InventoryOf(link).Serial == serial
}

// witnesses returns the hosts that answer, in a random order.
func (r *Roster) witnesses(sought *hosts.Link) (witnesses []inquest.Witness) {
	silent := r.config.Clock.Status().Silent
	for _, link := range r.config.Hosts.Connected() {
		if slices.Contains(silent, hostapi.ClockID(link.ID)) {
			continue
		}
		ask := func(ctx context.Context, request hostapi.WitnessRequest) (hostapi.Testimony, error) {
			ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
			defer cancel()
			request.Unheard = sought.Unheard()
			return hostapi.Witness.Call(ctx, link.Client, request)
		}
		witnesses = append(witnesses, inquest.Witness{Name: link.Name, Machine: link.Site.Machine, Ask: ask})
	}
	rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	return witnesses
}

// countThatNeeds returns a breakpoint whose count would be wrong without the passes that a host has yet to report, or 0.
func (r *Roster) countThatNeeds(host string) int {
	intents := r.config.Orders.Get().Intents
	for _, id := range intents.IDs() {
		if intent := intents.ByID[id]; (intent.HitCondition != "" || intent.Times > 0) && r.config.Counts.Needs(id, host) {
			return id
		}
	}
	return 0
}

// dropIfSilent removes a host, unless it has come back meanwhile. A pause that it missed must end first.
func (r *Roster) dropIfSilent(link *hosts.Link, why string) bool {
	r.naming.Lock()
	defer r.naming.Unlock()
	if clock := r.config.Clock.Status(); r.config.Hosts.Link(link.ID) != link || clock.Paused || !slices.Contains(clock.Silent, hostapi.ClockID(link.ID)) {
		return false
	}
	slog.Info("a host is gone, and leaves the fleet", "host", link.Name, "evidence", why)
	if !r.config.UnreachableIsGone { // which takes silence for proof
		r.config.Hosts.NoteIdle(link)
	}
	r.removeHost(link.ID)
	r.config.Audit("lull", "host gone", link.Name+": "+why)
	return true
}
