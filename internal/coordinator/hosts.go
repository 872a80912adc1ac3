package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/ticket"
)

// rememberedExits is how many exited processes keep their names, for labelling gaps.
const rememberedExits = 100_000

// restartGrace is how long after a session's end the host's agent may be only restarting.
const restartGrace = 2 * time.Second

// A hostLink is one session with one agent.
type hostLink struct {
	id      int
	name    string
	pid     int
	site    hostapi.Site
	session string
	ticket  ticket.Claim
	client  *rpc.Client
	contact readerapi.Contact // for readers
	ctx     context.Context   // ends with the session
	cancel  context.CancelFunc
	version atomic.Uint64 // of the orders that the agent has applied
	changed notify.Signal
	// caughtUp says that the coordinator has every hit that the agent kept for it.
	caughtUp  atomic.Bool
	lingering atomic.Bool // the agent has made the call whose end ends the session
	ended     atomic.Pointer[time.Time]
	disk      atomic.Value // what is wrong with it, as a string

	inventory hostapi.Inventory // guarded by the hostTable; replaced, never edited
}

func (l *hostLink) end() {
	l.ended.CompareAndSwap(nil, new(time.Now()))
	l.cancel()
	l.changed.Broadcast()
}

// endUnlessLingering ends a session whose host was lost just after it joined, which nothing else would notice.
func (l *hostLink) endUnlessLingering() {
	if !l.lingering.Load() {
		l.end()
	}
}

// A hostTable knows each host's latest session and its processes. A host whose
// session has ended keeps its last inventory, since its processes may live on.
type hostTable struct {
	mu        sync.RWMutex
	byID      map[int]*hostLink
	bySession map[string]*hostLink
	living    map[uint64]resident
	exited    map[uint64]api.Process
	exitOrder []uint64
	groups    map[string]bool // every group that has had a member
	changed   notify.Signal   // a session began or caught up, or a host went
}

func newHostTable() *hostTable {
	return &hostTable{
		byID:      map[int]*hostLink{},
		bySession: map[string]*hostLink{},
		living:    map[uint64]resident{},
		exited:    map[uint64]api.Process{},
		groups:    map[string]bool{},
	}
}

// add begins a session, and ends the host's earlier one.
func (t *hostTable) add(link *hostLink, inventory hostapi.Inventory) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if old := t.byID[link.id]; old != nil {
		old.end()
		delete(t.bySession, old.session)
		link.inventory = old.inventory
	}
	t.byID[link.id], t.bySession[link.session] = link, link
	t.replaceInventory(link, inventory)
	t.changed.Broadcast()
}

func (t *hostTable) remove(id int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if link := t.byID[id]; link != nil {
		link.end()
		t.replaceInventory(link, hostapi.Inventory{})
		delete(t.byID, id)
		delete(t.bySession, link.session)
	}
	t.changed.Broadcast()
}

// report takes an inventory, unless a newer one came first.
func (t *hostTable) report(link *hostLink, inventory hostapi.Inventory) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byID[link.id] == link && inventory.Serial > link.inventory.Serial {
		t.replaceInventory(link, inventory)
	}
}

func (t *hostTable) serialOf(link *hostLink) uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return link.inventory.Serial
}

func (t *hostTable) applied(link *hostLink, version uint64, inventory *hostapi.Inventory) {
	if inventory != nil {
		t.report(link, *inventory)
	}
	link.version.Store(version)
	link.changed.Broadcast()
}

func (t *hostTable) replaceInventory(link *hostLink, inventory hostapi.Inventory) {
	for _, process := range link.inventory.Processes {
		delete(t.living, process.Incarnation)
	}
	for i := range inventory.Processes {
		process := &inventory.Processes[i]
		process.Host = link.name
		t.living[process.Incarnation] = resident{*process, link}
		t.groups[process.Group] = true
	}
	for _, process := range link.inventory.Processes {
		if _, lives := t.living[process.Incarnation]; !lives {
			t.rememberExit(process)
		}
	}
	link.inventory = inventory
}

func (t *hostTable) rememberExit(process api.Process) {
	t.exited[process.Incarnation] = process
	t.exitOrder = append(t.exitOrder, process.Incarnation)
	if len(t.exitOrder) > rememberedExits {
		delete(t.exited, t.exitOrder[0])
		t.exitOrder = t.exitOrder[1:]
	}
}

// link returns a host's latest session, or nil.
func (t *hostTable) link(id int) *hostLink {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byID[id]
}

func (t *hostTable) isConnected(id int) bool {
	link := t.link(id)
	return link != nil && link.ctx.Err() == nil
}

// calling returns the session in which an agent makes a call.
func (t *hostTable) calling(ctx context.Context) (*hostLink, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	link := t.bySession[callerOf(ctx).session]
	if link == nil || link.ctx.Err() != nil {
		return nil, rpc.Errorf(rpc.Conflict, "the session is over; join again")
	}
	return link, nil
}

// latest returns each host's latest session, ended or not.
func (t *hostTable) latest() []*hostLink {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Values(t.byID))
}

func (t *hostTable) connected() []*hostLink {
	return slices.DeleteFunc(t.latest(), func(l *hostLink) bool { return l.ctx.Err() != nil })
}

// successor returns the session that follows one that has ended, or nil if none comes soon after.
func (t *hostTable) successor(ctx context.Context, link *hostLink) *hostLink {
	if ended := link.ended.Load(); ended != nil {
		ctx, cancel := context.WithDeadline(ctx, ended.Add(restartGrace))
		defer cancel()
		_ = t.changed.Until(ctx, func() bool { return t.link(link.id) != link })
	}
	if next := t.link(link.id); next != link {
		return next
	}
	return nil
}
