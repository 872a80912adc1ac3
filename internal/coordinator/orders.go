package coordinator

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

var ordersTable = store.Table[hostapi.Orders]("orders")

// An orderBook holds the orders. Readers get a snapshot that never changes.
type orderBook struct {
	db      *store.DB
	writing sync.Mutex
	unsaved bool // the disk refused the last change
	current atomic.Pointer[versionedOrders]
	changed notify.Signal
}

type versionedOrders struct {
	hostapi.Orders
	version uint64
	// The versions in which the parts last changed.
	intentsAt, rosterAt, revocationsAt uint64
}

// openOrderBook reads the orders, or starts blank ones for a fleet of that name.
func openOrderBook(db *store.DB, fleet string) (*orderBook, error) {
	book := &orderBook{db: db}
	stored, err := ordersTable.Load(db, "orders")
	book.current.Store(&versionedOrders{Orders: hostapi.Orders{Fleet: cmp.Or(stored.Fleet, fleet)}.Merge(stored), version: 1})
	return book, err
}

func (b *orderBook) get() *versionedOrders { return b.current.Load() }

// change edits a copy of the orders, stores it, and returns its version. The edit must
// replace any map that it changes. If the disk is full, the agents' copies have to do.
func (b *orderBook) change(edit func(*hostapi.Orders)) uint64 {
	b.writing.Lock()
	defer b.writing.Unlock()
	old := b.get()
	next := new(*old)
	edit(&next.Orders)
	next.follow(old)
	if difference(old, next) == (changes{}) && old.Fleet == next.Fleet {
		return old.version
	}
	b.unsaved = ordersTable.Save(b.db, "orders", next.Orders) != nil
	b.current.Store(next)
	b.changed.Broadcast()
	return next.version
}

// retry stores the orders if the disk has refused them.
func (b *orderBook) retry() {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.unsaved = b.unsaved && ordersTable.Save(b.db, "orders", b.get().Orders) != nil
}

// follow makes these orders the version after old.
func (o *versionedOrders) follow(old *versionedOrders) {
	o.version = old.version + 1
	if !o.Intents.Equal(old.Intents) {
		o.intentsAt = o.version
	}
	if !o.Roster.Equal(old.Roster) {
		o.rosterAt = o.version
	}
	if !maps.Equal(o.Revocations, old.Revocations) {
		o.revocationsAt = o.version
	}
}

type changes struct{ intents, roster, revocations bool }

func difference(old, next *versionedOrders) changes {
	return changes{intents: next.intentsAt > old.version, roster: next.rosterAt > old.version, revocations: next.revocationsAt > old.version}
}
