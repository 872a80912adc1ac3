package roster

import (
	"context"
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
	// inquestPause comes before each inquest, and between questions to the platform. The first gives a watchdog time to restart its agent.
	inquestPause   = 2 * time.Second
	witnessTimeout = 6 * time.Second
	rejoinPatience = time.Second
	// watchPeriod is how often the clock is asked which hosts are silent, and the platform is asked about one that is about to end a pause.
	watchPeriod = 100 * time.Millisecond
)

// A silence is one host's, since its latest session or the coordinator's start.
type silence struct {
	id     int
	member hostapi.Member
	link   *hosts.Link // nil if it has had no session with this coordinator
}

func (r *Roster) silences() map[silence]bool {
	all, orders := map[silence]bool{}, r.config.Orders.Get()
	for _, clockID := range silentHosts(r.config.Clock.Status()) {
		id := orders.HostWith(clockID)
		if member, found := orders.Roster.ByID[id]; found {
			all[silence{id, member, r.config.Hosts.Link(id)}] = true
		}
	}
	return all
}

// dropGoneHosts asks the platform and the other hosts about each host, for as long as it is silent.
func (r *Roster) dropGoneHosts(ctx context.Context) {
	var inquiries sync.WaitGroup
	defer inquiries.Wait()
	open := map[silence]context.CancelFunc{}
	for ; ctx.Err() == nil; notify.SleepToBeat(ctx, watchPeriod) {
		silences := r.silences()
		for s, end := range open {
			if !silences[s] {
				end()
				delete(open, s)
				s.link.SetSilent(false)
			}
		}
		for s := range silences {
			if open[s] == nil {
				lasting, end := context.WithCancel(ctx)
				open[s] = end
				s.link.SetSilent(true)
				inquiries.Go(func() { r.askPlatform(lasting, s) })
				inquiries.Go(func() { r.askWitnesses(lasting, s) })
				inquiries.Go(func() { r.dropWhenFenced(lasting, s) })
			}
		}
	}
}

// askPlatform takes the platform's word, even in a pause, which then goes on.
func (r *Roster) askPlatform(ctx context.Context, s silence) {
	if r.config.GoneCheck == nil || s.member.Boot.ID == "" { // an earlier release enrolled it
		return
	}
	if s.link == nil && r.isRestored(s.id) { // it may serve in a later boot than the roster names
		return
	}
	var lastAnswer string
	for ctx.Err() == nil {
		err := r.checkEnded(ctx, s)
		if err == nil && r.drop(s, "--gone-check says that its boot has ended", hasEnded) {
			return
		}
		if err != nil && ctx.Err() == nil && err.Error() != lastAnswer {
			lastAnswer = err.Error()
			slog.Info("a host is silent, and --gone-check does not say that it has ended", "host", s.member.Name, "answer", err)
		}
		if r.config.Clock.Status().Paused {
			notify.Sleep(ctx, watchPeriod)
		} else {
			notify.Sleep(ctx, inquestPause)
		}
	}
}

func (r *Roster) askWitnesses(ctx context.Context, s silence) {
	q := inquest.Inquest{Address: s.member.Address}
	switch {
	case s.link != nil:
		q.Machine = s.link.Site.Machine
		defer s.link.SetDoubt("")
	case r.lastWordOf(s.id, nil).at.IsZero():
		return
	}
	for notify.Sleep(ctx, inquestPause); ctx.Err() == nil; notify.Sleep(ctx, inquestPause) {
		if _, isRaised := r.fences.find(s.id); isRaised {
			continue
		}
		word := r.lastWordOf(s.id, s.link)
		q.Inventory, q.Peers = word.inventory, word.peers
		answering := r.answering()
		q.AddressReused = slices.ContainsFunc(answering, func(other *hosts.Link) bool { return r.hasAddressOf(other, s.member) })
		gone, why := q.Hold(ctx, r.witnesses(answering, word.at), len(r.config.Orders.Get().Roster.ByID))
		switch {
		case s.link == nil:
			if gone && r.drop(s, why, wasIdle) {
				return
			}
		case !gone:
			s.link.SetDoubt(r.withFenceRefusal(why))
		case r.failsToRejoin(ctx, s.link, q.Inventory.Serial) && r.drop(s, why, wasIdle):
			return
		}
	}
}

// hasAddressOf reports whether a host that answers has been given a silent one's address. Hosts that
// share a kernel, or that advertise a gateway's ports, may have one IP address at the same time.
func (r *Roster) hasAddressOf(link *hosts.Link, silent hostapi.Member) bool {
	other, ip := r.config.Orders.Get().Roster.ByID[link.ID], silent.Address.Addr()
	if other.Address.Addr() != ip || ip.IsLoopback() {
		return false
	}
	return other.Address == silent.Address || !link.Advertised && silent.Boot.ID != "" && other.Boot.ID != silent.Boot.ID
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

// answering returns the sessions of the hosts that are not silent.
func (r *Roster) answering() []*hosts.Link {
	silent := silentHosts(r.config.Clock.Status())
	return slices.DeleteFunc(r.config.Hosts.Connected(), func(link *hosts.Link) bool { return slices.Contains(silent, hostapi.ClockID(link.ID)) })
}

// witnesses returns some hosts as witnesses, in a random order.
func (r *Roster) witnesses(links []*hosts.Link, lastHeard time.Time) (witnesses []inquest.Witness) {
	for _, link := range links {
		ask := func(ctx context.Context, request hostapi.WitnessRequest) (hostapi.Testimony, error) {
			ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
			defer cancel()
			if !lastHeard.IsZero() {
				request.Unheard = time.Since(lastHeard)
			}
			return hostapi.Witness.Call(ctx, link.Client, request)
		}
		witnesses = append(witnesses, inquest.Witness{ID: link.ID, Name: link.Name, Machine: link.Site.Machine, Ask: ask})
	}
	rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	return witnesses
}

// The grounds on which a silent host is dropped.
type grounds int

const (
	hasEnded grounds = iota
	wasIdle          // or its processes have ended; a pause that it missed must end first
	isFenced         // its services may still run
)

// drop removes a host, unless it has come back meanwhile.
func (r *Roster) drop(s silence, why string, on grounds) bool {
	r.naming.Lock()
	defer r.naming.Unlock()
	if !r.silences()[s] || on == wasIdle && r.config.Clock.Status().Paused {
		return false
	}
	slog.Info("a host is gone, and leaves the fleet", "host", s.member.Name, "evidence", why)
	r.noteLoss(s.member.Name)
	if s.link != nil && on != isFenced {
		r.config.Hosts.NoteIdle(s.link)
	}
	if r.removeHost(s.id); on != isFenced {
		r.dropFence(s.id, why)
	}
	r.config.Audit("lull", "host gone", s.member.Name+": "+why)
	return true
}
