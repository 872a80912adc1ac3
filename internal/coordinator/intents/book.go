// Package intents keeps the orders: the breakpoints that every member must arm, and with
// them the roster and the revocations, since agents keep a copy of all three.
package intents

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

var ordersTable = store.Table[hostapi.Orders]("orders")

// Stored returns the orders in a state, which are zero if it has none.
func Stored(tx *store.Tx) hostapi.Orders { return ordersTable.At(tx, "orders") }

// Store replaces the orders in a state that no Book will change.
func Store(tx *store.Tx, orders hostapi.Orders) { ordersTable.Put(tx, "orders", orders) }

// savePatience is how long a change waits for the disk. A hold may not end until its breakpoint has been removed.
const savePatience = time.Second

// A Book holds the orders. Readers get a snapshot that never changes.
type Book struct {
	db      *store.DB
	writing sync.Mutex    // taken before the disk's
	saving  chan struct{} // closed once the disk has answered the last write
	stalled bool          // it has kept a change waiting, and has not caught up since
	saved   atomic.Uint64 // the newest version on the disk
	current atomic.Pointer[Orders]
	Changed notify.Signal
	// InGroup says that other coordinators may take over, so no change counts before it is committed. Set it before the first.
	InGroup bool
}

// Orders are one version of them.
type Orders struct {
	hostapi.Orders
	Version uint64
	// The versions in which the parts last changed.
	intentsAt, rosterAt, revocationsAt uint64
}

// Open reads the orders, or starts blank ones for a fleet of that name.
func Open(db *store.DB, fleet string, key token.TagKey) (*Book, error) {
	book := &Book{db: db, saving: make(chan struct{})}
	close(book.saving)
	stored, err := ordersTable.Load(db, "orders")
	if stored.Fleet != fleet && len(stored.Roster.ByID) == 0 && stored.Roster.IsBlank() && stored.Intents.IsBlank() {
		// A start with no key has made up a fleet that nobody joined. The hosts would drop all that they have of the real one.
		stored.Fleet, stored.TagKey = "", token.TagKey{}
	}
	if stored.Fleet != "" {
		book.saved.Store(1)
	}
	stored.Fleet, stored.TagKey = cmp.Or(stored.Fleet, fleet), cmp.Or(stored.TagKey, key)
	book.current.Store(&Orders{Orders: stored.WithRevocations(nil), Version: 1})
	return book, err
}

// Get returns the present orders, and takes no lock.
func (b *Book) Get() *Orders { return b.current.Load() }

// Change edits a copy of the orders, stores it, and returns its version. The edit must
// replace any map that it changes. If a lone coordinator's disk is full or stalls, the agents' copies have to do.
// Any writes in also share the transaction.
func (b *Book) Change(edit func(*hostapi.Orders), also ...func(*store.Tx)) uint64 {
	b.writing.Lock()
	defer b.writing.Unlock()
	old := b.Get()
	next := new(*old)
	edit(&next.Orders)
	next.follow(old)
	if Difference(old, next) == (Changes{}) && old.Fleet == next.Fleet {
		return old.Version
	}
	next.Changed = max(next.Changed+1, time.Now().UnixMilli())
	b.stalled = b.stalled && b.isSaving()
	b.save(next, also...)
	if b.InGroup {
		<-b.saving
		if b.saved.Load() != next.Version { // the term is over, and its replies say so
			return old.Version
		}
	} else if !b.stalled {
		select {
		case <-b.saving:
		case <-time.After(savePatience):
			b.stalled = true
		}
	}
	b.current.Store(next)
	b.Changed.Broadcast()
	return next.Version
}

// Retry stores the orders if the disk has refused them.
func (b *Book) Retry() {
	b.writing.Lock()
	defer b.writing.Unlock()
	if orders := b.Get(); !b.isSaving() && b.saved.Load() != orders.Version {
		b.save(orders)
	}
}

// save begins a write. The caller holds b.writing.
func (b *Book) save(orders *Orders, also ...func(*store.Tx)) {
	earlier, done := b.saving, make(chan struct{})
	b.saving = done
	b.db.Post(func(tx *store.Tx) {
		Store(tx, orders.Orders)
		for _, write := range also {
			write(tx)
		}
	}, func(err error) {
		defer close(done)
		if <-earlier; err == nil {
			b.saved.Store(orders.Version)
		}
	})
}

func (b *Book) isSaving() bool {
	select {
	case <-b.saving:
		return false
	default:
		return true
	}
}

// follow makes these orders the version after old.
func (o *Orders) follow(old *Orders) {
	o.Version = old.Version + 1
	if !o.Intents.Equal(old.Intents) {
		o.intentsAt = o.Version
	}
	if !o.Roster.Equal(old.Roster) {
		o.rosterAt = o.Version
	}
	if !maps.Equal(o.Revocations, old.Revocations) {
		o.revocationsAt = o.Version
	}
}

// Changes says which parts differ.
type Changes struct{ Intents, Roster, Revocations bool }

// Difference compares two versions.
func Difference(old, next *Orders) Changes {
	return Changes{Intents: next.intentsAt > old.Version, Roster: next.rosterAt > old.Version, Revocations: next.revocationsAt > old.Version}
}

// Stands reports whether a breakpoint is set.
func (b *Book) Stands(breakpoint int) bool {
	_, found := b.Get().Intents.ByID[breakpoint]
	return found
}

// Remove takes out the breakpoints that match, and returns them with the new version.
func (b *Book) Remove(match func(int, hostapi.Intent) bool) (removed hostapi.Registry[hostapi.Intent], version uint64) {
	removed.ByID = map[int]hostapi.Intent{}
	version = b.Change(func(orders *hostapi.Orders) {
		for id, intent := range orders.Intents.ByID {
			if match(id, intent) {
				removed.ByID[id] = intent
			}
		}
		orders.Intents = orders.Intents.Without(removed.IDs()...)
	})
	return removed, version
}
