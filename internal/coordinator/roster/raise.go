package roster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/inquest"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

const (
	// fenceWitnesses must all fail to reach a host. With several, one lost packet fences nobody.
	fenceWitnesses = 5
	// knockSlack is how long they wait beyond two of the host's round trips. unknownTrip stands for one that this leader has not measured.
	knockSlack, unknownTrip = 100 * time.Millisecond, 150 * time.Millisecond
	// risePatience is how long the hosts have to put a fence up, before the lost ones are looked for again.
	risePatience = time.Second
	// oneFault is how soon after another a host must be lost to count as lost with it.
	oneFault = 10 * time.Second
)

// footprints lets a new leader fence a host that was lost with the last one.
var footprints = store.Table[inquest.Host]("footprints") // by id

// A raiser fences the hosts that nobody can reach. Only keepFences uses it.
type raiser struct {
	*Roster
	stored   map[int]inquest.Host // as this leader has written them
	storedAt time.Time

	sought  []int // the hosts that were overdue at the last try
	pause   time.Duration
	nextTry time.Time
}

// describe uses the log for a host that this leader has not heard.
func (r *raiser) describe(id int) inquest.Host {
	member, link := r.config.Orders.Get().Roster.ByID[id], r.config.Hosts.Link(id)
	h := inquest.Host{Footprint: r.footprintOf(id)}
	if h.Footprint != nil {
		h.Network = link.Network
		for _, process := range r.config.Hosts.InventoryOf(link).Processes {
			h.Groups = append(h.Groups, process.Group)
		}
		slices.Sort(h.Groups)
		h.Groups = slices.Compact(h.Groups)
	} else if !r.isRestored(id) { // or else it may serve at another address by now
		h, _ = footprints.Load(r.config.DB, store.Key(uint64(id))) // with none, it is not fenced
	}
	h.Name, h.Address = member.Name, member.Address.Addr()
	return h
}

func (r *raiser) storeFootprints() {
	if time.Since(r.storedAt) < fenceReview/2 {
		return
	}
	r.storedAt = time.Now()
	maps.DeleteFunc(r.stored, func(id int, _ inquest.Host) bool { return r.config.Hosts.Link(id) == nil })
	for _, link := range r.config.Hosts.Connected() {
		if r.footprintOf(link.ID) == nil {
			continue
		}
		h, key := r.describe(link.ID), store.Key(uint64(link.ID))
		if h.Footprint == nil || h.Footprint.Problem != "" {
			h = inquest.Host{} // most fleets that cannot fence thus write nothing
		}
		last, isKnown := r.stored[link.ID]
		if !isKnown {
			last, _ = footprints.Load(r.config.DB, key) // or else it is written again
		}
		if r.stored[link.ID] = h; !reflect.DeepEqual(h, last) {
			r.post(func(tx *store.Tx) { footprints.Put(tx, key, h) })
		}
	}
}

// raise tries at once when other hosts are overdue than before, and then less and less often.
func (r *raiser) raise(ctx context.Context) {
	trips := r.overdue()
	switch overdue := slices.Sorted(maps.Keys(trips)); {
	case !slices.Equal(overdue, r.sought):
		r.sought, r.pause = overdue, 0
	case len(overdue) == 0 || time.Now().Before(r.nextTry):
		return
	}
	refusal := r.tryToFence(ctx, trips)
	r.nextTry, r.pause = time.Now().Add(r.pause), min(max(2*r.pause, fenceReview/2), inquestPause)
	f := &r.fences
	f.mu.Lock()
	defer f.mu.Unlock()
	f.refusal = refusal
}

// overdue returns the hosts that the clock misses, with their round trips.
func (r *raiser) overdue() map[int]time.Duration {
	trips, orders := map[int]time.Duration{}, r.config.Orders.Get()
	for _, o := range r.config.Clock.Status().Overdue {
		if id := orders.HostWith(o.Host); id != 0 {
			trips[id] = cmp.Or(o.Trip, unknownTrip)
		}
	}
	return trips
}

// tryToFence says why not, unless no overdue host is lost or none takes part in fences.
func (r *raiser) tryToFence(ctx context.Context, trips map[int]time.Duration) (refusal string) {
	lost, refusal := r.findLost(ctx, trips)
	if len(lost) == 0 {
		r.setRising(nil)
		return refusal
	}
	fenced, recent := map[int]bool{}, []fence(nil)
	for _, f := range r.fences.all() {
		if fenced[f.ID] = true; time.Since(f.Raised) < oneFault {
			recent = append(recent, f)
		}
	}
	otherIDs := slices.DeleteFunc(r.config.Orders.Get().Roster.IDs(), func(id int) bool { return fenced[id] || slices.Contains(lost, id) })
	var described, others []inquest.Host
	for _, id := range lost {
		described = append(described, r.describe(id))
	}
	for _, id := range otherIDs {
		others = append(others, r.describe(id))
	}
	if refusal := inquest.RefuseFence(described, others, len(recent)); refusal != "" {
		r.setRising(nil)
		return refusal
	}
	rising, taken, fault := map[int]fence{}, r.addressesOf(otherIDs), lost[0]
	if len(recent) > 0 {
		fault = recent[0].Fault
	}
	for i, id := range lost {
		h := described[i]
		rising[id] = fence{ID: id, Member: r.config.Orders.Get().Roster.ByID[id], Network: h.Network, Rules: inquest.Without(h.Footprint.Fence, taken), Fault: fault}
	}
	r.setRising(rising)
	if late := r.awaitFences(ctx, otherIDs, risePatience); late != "" {
		return "host " + late + " has yet to put the fence up"
	}
	if err := r.commitFences(rising); err != nil {
		return "the fence cannot be stored: " + err.Error()
	}
	r.config.Hosts.NoteFenced()
	r.config.HostsChanged()
	return ""
}

func (r *raiser) setRising(rising map[int]fence) {
	f := &r.fences
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(rising)+len(f.rising) > 0 && !reflect.DeepEqual(rising, f.rising) {
		f.rising = rising
		f.publish()
	}
}

// commitFences lets the clock go on without some hosts, unless one has come back meanwhile.
func (r *raiser) commitFences(rising map[int]fence) error {
	oldest := r.fences.all()
	f := &r.fences
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rising = nil
	defer f.publish()
	still, raised := r.overdue(), map[int]fence{}
	for id, one := range rising {
		if _, isOverdue := still[id]; !isOverdue {
			return nil
		}
		one.Raised = time.Now()
		raised[id] = one
	}
	err := r.config.DB.Update(func(tx *store.Tx) {
		for id, one := range raised {
			fenceTable.Put(tx, store.Key(uint64(id)), one)
		}
	})
	if err != nil {
		return err
	}
	maps.Copy(f.raised, raised)
	for id, one := range raised {
		r.config.Clock.SetAside(hostapi.ClockID(id), f.hasCompany(one))
		if link := r.config.Hosts.Link(id); link != nil {
			link.End() // so that no call waits for it
		}
		slog.Warn("no host can reach this one, so the others have fenced it and go on", "host", one.Member.Name)
		r.config.Audit("lull", "fence up", one.Member.Name)
	}
	for _, one := range oldest[:max(0, len(f.raised)-hostapi.MaxFences)] {
		r.lowerFence(one.ID, fmt.Sprintf("a fleet keeps at most %d fences", hostapi.MaxFences))
	}
	return nil
}

// findLost returns the overdue hosts that no witness can reach.
func (r *raiser) findLost(ctx context.Context, trips map[int]time.Duration) (lost []int, refusal string) {
	if len(trips) > 3*inquest.MostFenced {
		return nil, fmt.Sprintf("%d hosts fell silent together, and lull fences at most %d", len(trips), inquest.MostFenced)
	}
	answering := slices.DeleteFunc(r.answering(), func(link *hosts.Link) bool { return trips[link.ID] != 0 })
	rand.Shuffle(len(answering), func(i, j int) { answering[i], answering[j] = answering[j], answering[i] })
	type search struct {
		id      int
		witness *hosts.Link
		request hostapi.WitnessRequest
	}
	var searches []search
	for _, id := range slices.Sorted(maps.Keys(trips)) {
		h, member := r.describe(id), r.config.Orders.Get().Roster.ByID[id]
		if h.Footprint == nil || h.Footprint.Problem != "" || len(answering) == 0 {
			if !h.Address.IsLoopback() {
				refusal = inquest.RefuseHost(h)
			}
			continue
		}
		request := hostapi.WitnessRequest{Agent: member.Address, Pods: h.Footprint.Fence.Pods, Patience: knockSlack + 2*trips[id]}
		request.AddressReused = slices.ContainsFunc(answering, func(other *hosts.Link) bool { return r.hasAddressOf(other, member) })
		request.Ports = r.lastWordOf(id, r.config.Hosts.Link(id)).inventory.Ports()
		for _, witness := range answering[:min(len(answering), fenceWitnesses)] {
			searches = append(searches, search{id, witness, request})
		}
		lost = append(lost, id)
	}
	isUnreached := make([]bool, len(searches))
	var searching sync.WaitGroup
	for i, s := range searches {
		searching.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 2*s.request.Patience+risePatience)
			defer cancel()
			found, err := hostapi.Witness.Call(ctx, s.witness.Client, s.request)
			isUnreached[i] = err == nil && found == hostapi.NoneAnswers
		})
	}
	searching.Wait()
	for i, s := range searches {
		if !isUnreached[i] {
			lost = slices.DeleteFunc(lost, func(id int) bool { return id == s.id })
		}
	}
	return lost, refusal
}

// withFenceRefusal adds to the reason why a silent host stays.
func (r *Roster) withFenceRefusal(doubt string) string {
	r.fences.mu.Lock()
	defer r.fences.mu.Unlock()
	if r.fences.refusal == "" {
		return doubt
	}
	return doubt + "; it is not fenced, since " + r.fences.refusal
}

// silentHosts has the clock's silent hosts, and the fenced ones that do not answer.
func silentHosts(status pacer.Status) []pacer.HostID {
	return slices.Concat(status.Silent, status.Away)
}
