// Package hosts knows the coordinator's session with each agent, and the processes that each has reported.
package hosts

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// deliveryTimeout is the longest that a command waits for one slow host.
const deliveryTimeout = 20 * time.Second

// silentDeliveryTimeout is that for hosts which the clock does not hear. One that has only lost datagrams answers much sooner.
const silentDeliveryTimeout = time.Second

// EndPatience is how long after a failed call its session may take to end, if its agent has died.
const EndPatience = 500 * time.Millisecond

// restartGrace is how long after a session's end the host's agent may be only restarting.
const restartGrace = 2 * time.Second

// A Table knows each host's latest session and its processes. A host whose
// session has ended keeps its last inventory, since its processes may live on.
type Table struct {
	mu        sync.RWMutex // nothing is taken under it but a notify.Signal
	byID      map[int]*Link
	bySession map[string]*Link
	living    map[uint64]Resident
	exits     exits
	groups    map[string]bool // every group that has had a member
	changed   notify.Signal   // a session began or caught up, or a host went
}

// NewTable returns a table with no host.
func NewTable() *Table {
	return &Table{
		byID:      map[int]*Link{},
		bySession: map[string]*Link{},
		living:    map[uint64]Resident{},
		exits:     exits{byIncarnation: map[uint64]exit{}, latest: map[string]map[string]uint64{}},
		groups:    map[string]bool{},
	}
}

// Add begins a session, and ends the host's earlier one.
func (t *Table) Add(link *Link, inventory hostapi.Inventory) {
	t.mu.Lock()
	defer t.mu.Unlock()
	old := t.byID[link.ID]
	if old != nil {
		old.End()
		delete(t.bySession, old.session)
		link.inventory = old.inventory
	}
	t.byID[link.ID], t.bySession[link.session] = link, link
	t.replaceInventory(link, inventory, func(process api.Process) bool { return wouldList(old, link, inventory, process) })
	t.changed.Broadcast()
}

// wouldList reports whether a new session's first inventory would have a process of the old one's, if that still ran.
func wouldList(old, link *Link, inventory hostapi.Inventory, process api.Process) bool {
	if link.Site == old.Site { // an agent that has no record of a process lists it as a new one, which it cannot read
		return !slices.ContainsFunc(inventory.Processes, func(p api.Process) bool { return p.PID == process.PID && p.Build == "" })
	}
	// Only a reboot has ended it. Another machine or home has merely taken the host's name.
	return link.Site.Home == old.Site.Home && link.address.Addr() == old.address.Addr() && link.machineID == old.machineID
}

func always(api.Process) bool { return true }

// NoteIdle takes in proof that all of a session's processes have ended.
func (t *Table) NoteIdle(link *Link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if inventory := link.inventory; t.byID[link.ID] == link {
		inventory.Processes = nil
		t.replaceInventory(link, inventory, always)
	}
}

// Remove forgets a host that has left the roster.
func (t *Table) Remove(id int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if link := t.byID[id]; link != nil {
		link.End()
		t.replaceInventory(link, hostapi.Inventory{}, func(api.Process) bool { return false })
		delete(t.byID, id)
		delete(t.bySession, link.session)
	}
	t.changed.Broadcast()
}

// NoteFenced wakes those who wait for every host, since the fleet goes on without some.
func (t *Table) NoteFenced() { t.changed.Broadcast() }

// Report takes an inventory, unless a newer one came first.
func (t *Table) Report(link *Link, inventory hostapi.Inventory) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byID[link.ID] == link && inventory.Serial > link.inventory.Serial {
		t.replaceInventory(link, inventory, always)
	}
}

// InventoryOf returns a session's inventory, which must not be edited.
func (t *Table) InventoryOf(link *Link) hostapi.Inventory {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return link.inventory
}

// Applied notes that an agent has a version of the orders.
func (t *Table) Applied(link *Link, version uint64, intents hostapi.Registry[hostapi.Intent], inventory *hostapi.Inventory) {
	if inventory != nil {
		t.Report(link, *inventory)
	}
	link.intents.Store(&intents)
	link.version.Store(version)
	link.changed.Broadcast()
}

// replaceInventory asks hasEnded about each process that is no longer listed.
func (t *Table) replaceInventory(link *Link, inventory hostapi.Inventory, hasEnded func(api.Process) bool) {
	for _, process := range link.inventory.Processes {
		if other := t.living[process.Incarnation].Link; other != nil && other.ID == link.ID { // or else its agent has joined under another name
			delete(t.living, process.Incarnation)
		}
	}
	for i := range inventory.Processes {
		process := &inventory.Processes[i]
		process.Host = link.Name
		t.living[process.Incarnation] = Resident{Process: *process, Link: link}
		t.groups[process.Group] = true
	}
	for _, process := range link.inventory.Processes {
		if _, lives := t.living[process.Incarnation]; !lives {
			t.exits.remember(Resident{Process: process, Lost: !hasEnded(process)})
		}
	}
	link.inventory = inventory
	link.reported.Store(new(time.Now()))
}

// Link returns a host's latest session, or nil.
func (t *Table) Link(id int) *Link {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byID[id]
}

// IsConnected reports whether a host has a session.
func (t *Table) IsConnected(id int) bool {
	link := t.Link(id)
	return link != nil && link.Ctx.Err() == nil
}

// Latest returns each host's latest session, ended or not.
func (t *Table) Latest() []*Link {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Values(t.byID))
}

// Connected returns the sessions that have not ended.
func (t *Table) Connected() []*Link {
	return slices.DeleteFunc(t.Latest(), func(l *Link) bool { return l.Ctx.Err() != nil })
}

// Successor returns the session that follows one that has ended, or nil if none comes soon after.
func (t *Table) Successor(ctx context.Context, link *Link) *Link {
	if ended := link.ended.Load(); ended != nil {
		ctx, cancel := context.WithDeadline(ctx, ended.Add(restartGrace))
		defer cancel()
		_ = t.changed.Until(ctx, func() bool { return t.Link(link.ID) != link })
	}
	if next := t.Link(link.ID); next != link {
		return next
	}
	return nil
}

// Census says which hosts have each build.
func (t *Table) Census() readers.Census {
	census := readers.Census{Running: map[target.BuildID][]*rpc.Client{}, Kept: map[target.BuildID][]*rpc.Client{}}
	links := t.Connected()
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, link := range links {
		census.Agents = append(census.Agents, link.Contact)
		for _, process := range link.inventory.Processes {
			if build := target.BuildID(process.Build); build != "" {
				census.Running[build] = append(census.Running[build], link.Client)
			}
		}
		for _, build := range link.inventory.Kept {
			census.Kept[build] = append(census.Kept[build], link.Client)
		}
	}
	return census
}

// InSession returns the session with a secret.
func (t *Table) InSession(secret string) (*Link, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	link := t.bySession[secret]
	if link == nil || link.Ctx.Err() != nil {
		return nil, rpc.Errorf(rpc.Conflict, "the session is over; join again")
	}
	return link, nil
}

// CaughtUp notes that the coordinator has every hit that an agent kept for it.
func (t *Table) CaughtUp(link *Link) {
	if !link.caughtUp.Swap(true) {
		t.changed.Broadcast()
	}
}

// Behind names the hosts of a roster that may have hits which this coordinator has not.
func (t *Table) Behind(roster hostapi.Registry[hostapi.Member]) (names []string) {
	for id, member := range roster.ByID {
		if link := t.Link(id); link == nil || !link.caughtUp.Load() {
			names = append(names, member.Name)
		}
	}
	return names
}

// NotUpgraded names the hosts of a roster that cannot join until their agents are replaced, though their members may run.
func (t *Table) NotUpgraded(roster hostapi.Registry[hostapi.Member]) (names []string) {
	for id, member := range roster.ByID {
		if member.Protocol != hostapi.Protocol && t.Link(id) == nil {
			names = append(names, member.Name)
		}
	}
	return names
}

// Lacking names the hosts of a roster that are not known to have a breakpoint as it is now.
func (t *Table) Lacking(roster hostapi.Registry[hostapi.Member], id int, intent hostapi.Intent) (names []string) {
	for host, member := range roster.ByID {
		if link := t.Link(host); link == nil || !link.has(id, intent) && !t.hasFromPeer(link, id, intent) {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

// hasFromPeer reports whether a host speaks of a breakpoint that has yet to be delivered to it, and that has only one version.
func (t *Table) hasFromPeer(link *Link, id int, intent hostapi.Intent) bool {
	_, delivered := link.intents.Load().ByID[id]
	_, reported := t.InventoryOf(link).Arming[id]
	return reported && !delivered && intent.Revision == 0
}

// Next returns a channel that is closed once a session has begun or a host has gone, if not sooner.
func (t *Table) Next() <-chan struct{} { return t.changed.Next() }

// Until waits for something that depends on which sessions there are, and which have caught up.
func (t *Table) Until(ctx context.Context, done func() bool) error { return t.changed.Until(ctx, done) }

// AwaitAppliedByHeard is AwaitApplied, but waits for no host that is silent or between sessions.
func (t *Table) AwaitAppliedByHeard(ctx context.Context, version uint64) {
	for _, link := range t.Connected() {
		_ = link.changed.Until(ctx, func() bool { return link.Ctx.Err() != nil || link.version.Load() >= version || link.IsSilent() })
	}
}

// AwaitApplied waits until every host that is connected, or is about to be again,
// has applied a version of the orders, or has taken too long.
func (t *Table) AwaitApplied(ctx context.Context, version uint64) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	brief, cancelBrief := context.WithTimeout(ctx, silentDeliveryTimeout)
	defer cancelBrief()
	for _, link := range t.Latest() {
		for ; link != nil; link = t.Successor(ctx, link) {
			isSettled := func() bool { return link.Ctx.Err() != nil || link.version.Load() >= version }
			_ = link.changed.Until(ctx, func() bool { return isSettled() || link.IsSilent() })
			_ = link.changed.Until(brief, isSettled)
			if link.version.Load() >= version || ctx.Err() != nil || !isSettled() {
				break
			}
		}
	}
}
