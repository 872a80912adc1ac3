package roster

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/inquest"
	"lull.example/lull/internal/hostapi"
)

// A fence rises in this order: every other host's kernel has it, the log has it, and the clock goes on without its host.
// That host soon leaves the roster, but its fence stays. It falls once the host is back and its clock has met the fleet's,
// or its platform or an administrator says that it has ended, or other hosts have all its addresses. See journal/fence.md.
const (
	// fencedStay is how long a fenced host that does not answer stays on the roster. One that is back by then has lost nothing.
	fencedStay = 8 * time.Second
	// fenceReview is how often the hosts' footprints are looked at.
	fenceReview = 500 * time.Millisecond
	// platformReview is how often the platform is asked about the fenced hosts that have left the roster.
	platformReview = 30 * time.Second
	// fallPatience is how long `lull forget` waits for the hosts to take a fence down.
	fallPatience = 2 * time.Second
)

var fenceTable = store.Table[fence]("fences") // by id

// A fence is one lost host's.
type fence struct {
	ID      int            `json:"id"` // that the host last had on the roster
	Member  hostapi.Member `json:"member"`
	Network string         `json:"network"` // as in inquest.Host
	Rules   hostapi.Fence  `json:"rules"`
	Raised  time.Time      `json:"raised"`
	// Fault is the same for hosts that were lost together, and whose services may therefore still talk to each other.
	Fault int `json:"fault"`
}

// fences is the leader's part in them.
type fences struct {
	changed notify.Signal           // the version or some host's acknowledgement
	listed  atomic.Pointer[[]fence] // see all

	mu      sync.Mutex // taken after the roster's naming and before its enrolling, and held across writes to the log
	raised  map[int]fence
	rising  map[int]fence // these are only in the hosts' kernels so far
	version uint64
	acked   map[*hosts.Link]uint64
	refusal string // why the hosts that are lost now are not fenced
}

// RecallFences takes up the last leader's. Call it before any host can join.
func (r *Roster) RecallFences() error {
	f := &r.fences
	f.raised, f.acked = map[int]fence{}, map[*hosts.Link]uint64{}
	err := r.config.DB.View(func(tx *store.Tx) {
		for _, stored := range fenceTable.From(tx, "") {
			f.raised[stored.ID] = stored
		}
	})
	f.publish()
	roster := r.config.Orders.Get().Roster
	for id, stored := range f.raised {
		if _, isListed := roster.ByID[id]; isListed {
			r.config.Clock.SetAside(hostapi.ClockID(id), f.hasCompany(stored))
		}
	}
	return err
}

func (f *fences) hasCompany(one fence) bool {
	for _, other := range f.raised {
		if other.Fault == one.Fault && other.ID != one.ID {
			return true
		}
	}
	return false
}

func (f *fences) publish() {
	f.version++
	f.listed.Store(new(slices.SortedFunc(maps.Values(f.raised), func(a, b fence) int { return a.Raised.Compare(b.Raised) })))
	f.changed.Broadcast()
}

// all returns those that are raised, the oldest first. It waits for no write to the log.
func (f *fences) all() []fence { return *f.listed.Load() }

func (f *fences) find(id int) (found fence, isRaised bool) {
	all := f.all()
	if i := slices.IndexFunc(all, func(one fence) bool { return one.ID == id }); i >= 0 {
		return all[i], true
	}
	return fence{}, false
}

// listFor returns the fences that a host must keep. One that is fenced itself stays in touch with those that were lost with it.
func (f *fences) listFor(host int) (list []hostapi.Fence, version uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	own := f.raised[host]
	for _, all := range []map[int]fence{f.raised, f.rising} {
		for _, id := range slices.Sorted(maps.Keys(all)) {
			if id != host && all[id].Fault != own.Fault {
				list = append(list, all[id].Rules)
			}
		}
	}
	return list, f.version
}

// Fences describes them, the oldest first.
func (r *Roster) Fences() (list []api.Fence) {
	for _, f := range r.fences.all() {
		link := r.config.Hosts.Link(f.ID)
		isBack := link != nil && link.Absence() == 0 && !slices.Contains(r.config.Clock.Status().Away, hostapi.ClockID(f.ID))
		list = append(list, api.Fence{Host: f.Member.Name, Address: f.Member.Address.Addr().String(), Since: f.Raised, IsBack: isBack})
	}
	return list
}

// deliverFences keeps a host's fences up to date until its session ends. Its welcome has had some.
func (r *Roster) deliverFences(link *hosts.Link, welcomed []hostapi.Fence) {
	f := &r.fences
	note := func(edit func()) {
		f.mu.Lock()
		defer f.mu.Unlock()
		edit()
		f.changed.Broadcast()
	}
	defer note(func() { delete(f.acked, link) })
	for isClear := len(welcomed) == 0; link.Ctx.Err() == nil; {
		list, version := f.listFor(link.ID)
		if len(list) > 0 || !isClear {
			if _, err := hostapi.SetFences.Call(link.Ctx, link.Client, list); err != nil {
				slog.Debug("cannot deliver fences", "host", link.Name, "error", err)
				isClear = false
				notify.Sleep(link.Ctx, fenceReview)
				continue
			}
		}
		isClear = len(list) == 0
		note(func() { f.acked[link] = version })
		_ = f.changed.Until(link.Ctx, func() bool {
			f.mu.Lock()
			defer f.mu.Unlock()
			return f.version != version
		})
	}
}

// awaitFences waits until some hosts have the fences as they are now. It returns the name of one that does not, if any.
func (r *Roster) awaitFences(ctx context.Context, ids []int, patience time.Duration) (late string) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	f := &r.fences
	_, version := f.listFor(0)
	_ = f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		late = ""
		for _, id := range ids {
			acked, hasAcked := f.acked[r.config.Hosts.Link(id)]
			if member, isListed := r.config.Orders.Get().Roster.ByID[id]; isListed && (!hasAcked || acked < version) {
				late = member.Name
				break
			}
		}
		return late == ""
	})
	return late
}

// takeBack keeps a fenced host aside as it joins, perhaps under a new id. The caller has the fences' lock.
func (r *Roster) takeBack(link *hosts.Link) error {
	f := &r.fences
	for id, old := range f.raised {
		if id == link.ID || old.Network != link.Network {
			continue
		}
		moved := old
		moved.ID, moved.Member = link.ID, r.config.Orders.Get().Roster.ByID[link.ID]
		r.config.Clock.SetAside(hostapi.ClockID(link.ID), f.hasCompany(old))
		delete(f.raised, id)
		f.raised[link.ID] = moved
		f.publish()
		return r.config.DB.Update(func(tx *store.Tx) {
			fenceTable.Delete(tx, store.Key(uint64(id)))
			fenceTable.Put(tx, store.Key(uint64(link.ID)), moved)
		})
	}
	return nil
}

// keepFences raises and lowers them until ctx ends.
func (r *Roster) keepFences(ctx context.Context) {
	raiser := raiser{Roster: r, stored: map[int]inquest.Host{}}
	for ctx.Err() == nil {
		changed, joined := r.config.Clock.Changed(), r.config.Hosts.Next()
		r.reviewFences()
		raiser.raise(ctx)
		raiser.storeFootprints()
		select {
		case <-changed:
		case <-joined:
		case <-time.After(notify.UntilBeat(fenceReview)):
		case <-ctx.Done():
		}
	}
}

// reviewFences lowers those whose hosts are back in step, and keeps the others to addresses that no host of the fleet has.
func (r *Roster) reviewFences() {
	f := &r.fences
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.raised) == 0 {
		return
	}
	fenced := r.config.Clock.Status().Fenced // first, since a host leaves the roster before the clock forgets it
	roster := r.config.Orders.Get().Roster
	// A host that this leader has not heard may be a fenced one, which the last leader was taking back.
	taken := r.addressesOf(slices.DeleteFunc(roster.IDs(), func(id int) bool { return f.raised[id].ID != 0 || r.config.Hosts.Link(id) == nil }))
	for id, old := range f.raised {
		_, isListed := roster.ByID[id]
		now := old
		if footprint := r.footprintOf(id); footprint != nil && footprint.Problem == "" {
			now.Rules = footprint.Fence
		}
		switch now.Rules = inquest.Without(now.Rules, taken); {
		case isListed && !slices.Contains(fenced, hostapi.ClockID(id)):
			r.lowerFence(id, "its clock has met the fleet's")
		case !isListed && len(now.Rules.Addresses)+len(now.Rules.Pods) == 0:
			r.lowerFence(id, "other hosts have its addresses")
		case !reflect.DeepEqual(now.Rules, old.Rules):
			f.raised[id] = now
			r.post(func(tx *store.Tx) { fenceTable.Put(tx, store.Key(uint64(id)), now) })
			f.publish()
		}
	}
	for _, id := range roster.IDs() {
		if one, isRaised := f.raised[id]; isRaised {
			r.config.Clock.SetCompany(hostapi.ClockID(id), f.hasCompany(one))
		}
	}
}

// footprintOf is nil for a host that has reported none to this leader.
func (r *Roster) footprintOf(id int) *hostapi.Footprint {
	if link := r.config.Hosts.Link(id); link != nil {
		if vitals := r.config.Hosts.InventoryOf(link).Vitals; vitals != nil {
			return vitals.Footprint
		}
	}
	return nil
}

func (r *Roster) addressesOf(ids []int) map[netip.Addr]bool {
	all, roster := map[netip.Addr]bool{}, r.config.Orders.Get().Roster
	for _, id := range ids {
		all[roster.ByID[id].Address.Addr()] = true
		if footprint := r.footprintOf(id); footprint != nil {
			for _, address := range slices.Concat(footprint.Fence.Addresses, footprint.Fence.Pods) {
				all[address] = true
			}
		}
	}
	return all
}

// lowerFence does nothing if the host has none. The caller has the fences' lock.
func (r *Roster) lowerFence(id int, why string) {
	f := &r.fences
	if old, isRaised := f.raised[id]; isRaised {
		delete(f.raised, id)
		// If this is lost, the next leader raises the fence again, and lowers it for the same reason.
		r.post(func(tx *store.Tx) { fenceTable.Delete(tx, store.Key(uint64(id))) })
		f.publish()
		slog.Info("a fence falls", "host", old.Member.Name, "why", why)
		r.config.Audit("lull", "fence down", old.Member.Name+": "+why)
	}
}

// dropFence is lowerFence for a host that has ended, and has left the roster.
func (r *Roster) dropFence(id int, why string) {
	r.fences.mu.Lock()
	defer r.fences.mu.Unlock()
	if _, isListed := r.config.Orders.Get().Roster.ByID[id]; !isListed {
		r.lowerFence(id, why)
	}
}

// forgetFences lowers those of the hosts that had a name and have left the roster. It reports whether there were any.
func (r *Roster) forgetFences(ctx context.Context, name string) (found bool) {
	for _, f := range r.fences.all() {
		if _, isListed := r.config.Orders.Get().Roster.ByID[f.ID]; !isListed && f.Member.Name == name {
			r.dropFence(f.ID, "it was forgotten")
			found = true
		}
	}
	if found {
		var ids []int
		for _, link := range r.answering() {
			ids = append(ids, link.ID)
		}
		r.awaitFences(ctx, ids, fallPatience) // a host that is late does so when it is next heard
	}
	return found
}

// dropWhenFenced takes a silent host off the roster once it has been behind its fence for a while.
func (r *Roster) dropWhenFenced(ctx context.Context, s silence) {
	for notify.Sleep(ctx, fencedStay); ctx.Err() == nil; notify.SleepToBeat(ctx, fenceReview) { // its fence is old if it has just joined again
		if f, isRaised := r.fences.find(s.id); isRaised && time.Since(f.Raised) > fencedStay && r.drop(s, "no other host can reach it, and its fence stays", isFenced) {
			return
		}
	}
}

// askPlatformOfFences lowers the fences of hosts that have left the roster, once their platform says that they have ended.
func (r *Roster) askPlatformOfFences(ctx context.Context) {
	for ; r.config.GoneCheck != nil && ctx.Err() == nil; notify.Sleep(ctx, platformReview) {
		for _, f := range r.fences.all() {
			if _, isListed := r.config.Orders.Get().Roster.ByID[f.ID]; !isListed && r.checkEnded(ctx, silence{id: f.ID, member: f.Member}) == nil {
				r.dropFence(f.ID, "--gone-check says that its boot has ended")
			}
		}
	}
}
