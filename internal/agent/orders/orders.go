// Package orders is an agent's copy of the coordinator's orders, and what it remembers of earlier ones.
package orders

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// keptIntents is how many cleared breakpoints are remembered though their passes are settled. A forked child keeps its traps.
const keptIntents = 500

var (
	ordersTable = store.Table[hostapi.Orders]("orders")
	// clearedLog has knownOrders.Cleared by id, for the passes that wait on the disk through a reboot.
	clearedLog = store.Log[hostapi.Intent]("cleared-intents")
)

// A Copy is the agent's copy of the coordinator's orders. It is kept on
// disk, and also beside the running processes, whose traps and hits must still
// make sense to an agent that comes back with an old or empty disk.
type Copy struct {
	db      *store.DB
	dir     members.RunDir
	current atomic.Pointer[knownOrders]
	settled atomic.Pointer[[]int] // see Forget
	// BeganBehind says that the last agent had later orders than Open could find. It does not change.
	BeganBehind bool

	filing    sync.Mutex  // held while the run folder's file is written
	isUnfiled atomic.Bool // the last such write has failed
	changed   notify.Signal
}

type knownOrders struct {
	hostapi.Orders
	Cleared map[int]hostapi.Intent `json:"cleared,omitempty"` // for hits that are read late
	// LastCleared has the ids of the last keptIntents of those, oldest first.
	LastCleared []int `json:"last_cleared,omitempty"`
	// Conditions has those of each breakpoint that has had several. A hit says which it was let through by.
	Conditions map[int]editions `json:"conditions,omitempty"`
}

// editions are a breakpoint's last conditions and messages, by trap.Hit.Edition.
type editions struct {
	Latest uint8                 `json:"latest"`
	Texts  [trap.Editions]string `json:"texts"`
	Logs   [trap.Editions]string `json:"logs,omitzero"`
}

// Open takes up the last agent's copy.
func Open(db *store.DB, dir members.RunDir) (*Copy, error) {
	var known knownOrders
	copied := &Copy{db: db, dir: dir}
	err := members.ReadJSON(dir.OrdersFile(), &known)
	if err != nil {
		if known = (knownOrders{}); !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("ignoring a damaged copy of the breakpoints", "error", err)
		}
		err = db.View(func(tx *store.Tx) {
			known.Orders, known.Cleared = ordersTable.At(tx, "orders"), map[int]hostapi.Intent{}
			for id, intent := range clearedLog.After(tx, 0) {
				known.Cleared[int(id)] = intent
			}
		})
		copied.BeganBehind = known.compareWithOutdated(dir)
	}
	copied.current.Store(&known)
	return copied, err
}

// Get returns the present orders, which never change, and takes no lock.
func (o *Copy) Get() *hostapi.Orders { return &o.current.Load().Orders }

// Set replaces the orders. Calls must take turns.
func (o *Copy) Set(orders hostapi.Orders) {
	old, next := o.current.Load(), knownOrders{Orders: orders, Cleared: map[int]hostapi.Intent{}, Conditions: map[int]editions{}}
	if settled := o.settled.Swap(nil); old.Fleet == orders.Fleet {
		next.followCleared(old, *cmp.Or(settled, new([]int)))
		next.followConditions(old)
	}
	o.filing.Lock()
	if err := o.file(&next); err != nil {
		slog.Warn("cannot keep a copy of the breakpoints beside the services", "error", err)
		markOutdated(o.dir, orders)
	}
	o.current.Store(&next)
	o.filing.Unlock()
	o.changed.Broadcast()
	o.db.UpdateBriefly(func(tx *store.Tx) { next.save(tx, old) }, func(error) {}) // the disk reports its own trouble, and the coordinator has them
}

// file needs the lock.
func (o *Copy) file(known *knownOrders) error {
	err := members.WriteJSON(o.dir.OrdersFile(), known)
	if err != nil && writeOverOutdated(o.dir, known) {
		err = nil
	}
	if o.isUnfiled.Store(err != nil); err == nil {
		_ = os.Remove(outdatedFile(o.dir)) // there is seldom one
	}
	return err
}

// refilePause is the time between attempts to write to a full run folder.
const refilePause = 250 * time.Millisecond

// KeepFiled writes the orders to the run folder once that has room again. It runs until ctx ends.
func (o *Copy) KeepFiled(ctx context.Context) error {
	for ctx.Err() == nil && o.changed.Until(ctx, o.isUnfiled.Load) == nil {
		notify.Sleep(ctx, refilePause)
		o.filing.Lock()
		_ = o.file(o.current.Load()) // Set has warned
		o.filing.Unlock()
	}
	return nil
}

func (k *knownOrders) save(tx *store.Tx, old *knownOrders) {
	ordersTable.Put(tx, "orders", k.Orders)
	for id := range old.Cleared {
		if _, stays := k.Cleared[id]; !stays {
			clearedLog.Delete(tx, uint64(id))
		}
	}
	for id, intent := range k.Cleared {
		if _, isSaved := old.Cleared[id]; !isSaved {
			clearedLog.Put(tx, uint64(id), intent)
		}
	}
}

// followCleared remembers the breakpoints that have just gone, and forgets some that are settled.
func (k *knownOrders) followCleared(old *knownOrders, settled []int) {
	maps.Copy(k.Cleared, old.Cleared)
	for _, id := range settled {
		delete(k.Cleared, id)
	}
	gone := old.Intents.Without(k.Intents.IDs()...)
	maps.Copy(k.Cleared, gone.ByID)
	last := slices.Concat(old.LastCleared, gone.IDs())
	k.LastCleared = last[max(0, len(last)-keptIntents):]
}

// LongCleared returns the cleared breakpoints that are remembered only until their passes are settled.
func (o *Copy) LongCleared() []int {
	known := o.current.Load()
	return slices.DeleteFunc(slices.Collect(maps.Keys(known.Cleared)), func(id int) bool { return slices.Contains(known.LastCleared, id) })
}

// Forget lets the next change of the orders drop some of those.
func (o *Copy) Forget(settled []int) { o.settled.Store(&settled) }

// followConditions gives each changed condition or message the next edition.
func (k *knownOrders) followConditions(old *knownOrders) {
	for id, known := range old.Conditions {
		if _, remembered := k.intent(id); remembered {
			k.Conditions[id] = known
		}
	}
	for id, was := range old.Intents.ByID {
		if now, stands := k.Intents.ByID[id]; stands && (now.Condition != was.Condition || now.Log != was.Log) {
			e := k.Conditions[id]
			e.Texts[e.Latest], e.Logs[e.Latest] = was.Condition, was.Log
			e.Latest = (e.Latest + 1) % trap.Editions
			e.Texts[e.Latest], e.Logs[e.Latest] = now.Condition, now.Log
			k.Conditions[id] = e
		}
	}
}

func (k *knownOrders) intent(id int) (hostapi.Intent, bool) {
	if intent, stands := k.Intents.ByID[id]; stands {
		return intent, true
	}
	intent, found := k.Cleared[id]
	return intent, found
}

// Intent returns a breakpoint, even one that has been cleared.
func (o *Copy) Intent(id int) (hostapi.Intent, bool) { return o.current.Load().intent(id) }

// KnownIDs returns the breakpoints that Intent finds.
func (o *Copy) KnownIDs() []int {
	known := o.current.Load()
	return slices.AppendSeq(known.Intents.IDs(), maps.Keys(known.Cleared))
}

// HasHadCondition reports whether a breakpoint that stands has a condition, or had one before.
func (o *Copy) HasHadCondition(id int) bool {
	known := o.current.Load()
	return known.Conditions[id].Texts != [trap.Editions]string{} || known.Intents.ByID[id].Condition != ""
}

// IntentAt is Intent with the condition and message of some edition. An earlier one has no Revision.
func (o *Copy) IntentAt(id int, edition uint8) (hostapi.Intent, bool) {
	known := o.current.Load()
	intent, found := known.intent(id)
	if e, changed := known.Conditions[id]; changed {
		if intent.Condition = e.Texts[edition]; edition != e.Latest {
			intent.Revision, intent.Log = 0, e.Logs[edition]
			intent.Snapshot = intent.Snapshot && intent.Log == ""
		}
	}
	return intent, found
}

// Edition returns the latest edition in which a breakpoint has had the condition and message of an intent.
func (o *Copy) Edition(id int, intent hostapi.Intent) uint8 {
	e := o.current.Load().Conditions[id]
	for age := range uint8(trap.Editions) {
		if edition := (e.Latest + trap.Editions - age) % trap.Editions; e.Texts[edition] == intent.Condition && e.Logs[edition] == intent.Log {
			return edition
		}
	}
	return e.Latest
}
