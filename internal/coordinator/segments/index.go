// Package segments is the leader's index of the fleet's segments: their keys, their lengths, and the places that hold them.
// It makes the calls that package placement asks for, and commits that table's records to the log. No segment's bytes pass through it, but for Read.
package segments

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/segment/placement"
)

const (
	// lookPeriod is how often the index looks at the places, and at what is due.
	lookPeriod = 250 * time.Millisecond
	// A sweep removes the segments that their kind's owner does not need, once nothing has been added to them for newTime.
	sweepPeriod, newTime = 10 * time.Second, time.Minute
)

type stored struct {
	placement.Record
	Key []byte `json:"key"`
}

var records = store.Table[stored]("segments")

// A Site is a place, and the ways to its store. Those are not set while it is away.
type Site struct {
	placement.Place
	Client  *rpc.Client // the leader's
	Contact segment.Contact
}

// HostPlace returns the name of a host's place.
func HostPlace(host string) string { return "host " + host }

// An Index lasts for one term. It is safe for concurrent use.
type Index struct {
	ctx     context.Context
	db      *store.DB
	sites   func() []Site
	fetcher segment.Fetcher
	wake    chan struct{}
	changed notify.Signal
	looking sync.Mutex // keeps looks at the places in order, and is taken before mu

	mu           sync.Mutex // nothing is taken under it but the disk's queue
	table        *placement.Table
	peers        map[string]*peer
	leaving      map[string]bool      // until the place's session ends
	safe         map[segment.ID]int64 // as the log has committed it
	addedAt      map[segment.ID]time.Time
	keepers      map[segment.Kind]Keeper
	isCommitting bool
	commitErr    error // of the last commit
	commitAt     time.Time
	trouble      string
	troubleTill  time.Time
}

// A Keeper says which segments of its kind the committed state needs. It is asked anew for each sweep.
type Keeper = func() (isNeeded func(segment.ID) bool, _ error)

// Open reads the index. Sites returns the fleet's places.
func Open(ctx context.Context, db *store.DB, sites func() []Site) (*Index, error) {
	x := &Index{
		ctx: ctx, db: db, sites: sites, wake: make(chan struct{}, 1), peers: map[string]*peer{}, leaving: map[string]bool{},
		safe: map[segment.ID]int64{}, addedAt: map[segment.ID]time.Time{}, keepers: map[segment.Kind]Keeper{},
	}
	all := map[segment.ID]placement.Record{}
	err := db.View(func(tx *store.Tx) {
		for key, s := range records.From(tx, "") {
			id := segment.ID(store.Number(key))
			copy(s.Record.Key[:], s.Key)
			all[id], x.safe[id], x.addedAt[id] = s.Record, s.Safe, time.Now()
		}
	})
	x.table = placement.New(rand.Text(), all)
	x.lookAtPlaces()
	return x, err
}

// change edits the table, and has Run look at it.
func (x *Index) change(edit func(now time.Time)) {
	x.locked(func() { edit(time.Now()) })
	select {
	case x.wake <- struct{}{}:
	default:
	}
}

func (x *Index) locked(do func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	do()
}

// Run makes the calls that are due, until ctx ends.
func (x *Index) Run(ctx context.Context) {
	var lookAt time.Time
	for ctx.Err() == nil {
		if now := time.Now(); !now.Before(lookAt) {
			x.lookAtPlaces()
			lookAt = now.Add(notify.UntilBeat(lookPeriod))
		}
		x.locked(func() {
			x.begin(x.table.Next(time.Now()))
			x.commit()
		})
		x.changed.Broadcast()
		select {
		case <-x.wake:
		case <-time.After(time.Until(lookAt)):
		case <-ctx.Done():
		}
	}
}

// commit posts the table's changes, unless the last ones are still on their way. It needs x.mu.
func (x *Index) commit() {
	if x.isCommitting || time.Now().Before(x.commitAt) {
		return
	}
	changes := x.table.TakeChanges()
	if len(changes) == 0 {
		return
	}
	x.isCommitting = true
	go func() {
		err := store.InBatches(x.db, maps.Keys(changes), func(segment.ID) int { return 0 }, func(tx *store.Tx, ids []segment.ID) {
			for _, id := range ids {
				if record := changes[id]; record.Length == 0 {
					records.Delete(tx, store.Key(uint64(id)))
				} else {
					records.Put(tx, store.Key(uint64(id)), stored{record, record.Key[:]})
				}
			}
		})
		x.change(func(now time.Time) {
			x.isCommitting, x.commitErr = false, err
			for id, record := range changes {
				if _, isHere := x.table.Record(id); err != nil {
					x.table.Uncommitted(id)
					x.commitAt = now.Add(lookPeriod)
				} else if isHere && record.Length > 0 {
					x.safe[id] = record.Safe
				}
			}
		})
	}()
}

// Add takes in the receipts of a host's writers, and begins to give each segment its second copy.
func (x *Index) Add(host string, receipts ...segment.Receipt) {
	name, isKnown := HostPlace(host), false
	if x.locked(func() { isKnown = x.peers[name] != nil }); !isKnown {
		x.lookAtPlaces()
	}
	x.add(name, receipts...)
}

// AddOwn is Add for a segment that the leader has written to its own store.
func (x *Index) AddOwn(receipt segment.Receipt) {
	var name string
	x.locked(func() {
		for _, p := range x.peers {
			if p.Role == placement.Leader {
				name = p.Name
			}
		}
	})
	x.add(name, receipt)
}

func (x *Index) add(name string, receipts ...segment.Receipt) {
	x.change(func(now time.Time) {
		for _, receipt := range receipts {
			if receipt.Length > 0 {
				x.table.Add(name, receipt)
				x.addedAt[receipt.ID] = now
			}
		}
	})
}

// ErrOneCopy says that no second place takes a segment for now. The index goes on trying.
var ErrOneCopy = errors.New("no second machine takes it")

// Await waits until the log says that the bytes of some receipts, which have been added, are on two places.
// It fails if they can no longer be read, as Problem does, and with ErrOneCopy if nothing has come of it for a while.
func (x *Index) Await(ctx context.Context, receipts ...segment.Receipt) (err error) {
	const patience = 10 * time.Second
	began := time.Now()
	waitErr := x.changed.Until(ctx, func() bool {
		x.mu.Lock()
		defer x.mu.Unlock()
		isSafe := true
		for _, receipt := range receipts {
			if x.safe[receipt.ID] >= receipt.Length {
				continue
			}
			isSafe, err = false, cmp.Or(err, x.table.Problem(receipt.ID, receipt.Length))
			if time.Since(began) > patience && (x.commitErr != nil || x.table.IsStalled(receipt.ID)) {
				err = cmp.Or(err, ErrOneCopy)
			}
		}
		return isSafe || err != nil
	})
	return cmp.Or(err, waitErr)
}

// AwaitListed waits until the log has the keys of some segments that have been added, though they may have only one copy.
func (x *Index) AwaitListed(ctx context.Context, ids ...segment.ID) (err error) {
	waitErr := x.changed.Until(ctx, func() bool {
		x.mu.Lock()
		defer x.mu.Unlock()
		for _, id := range ids {
			if _, isListed := x.safe[id]; !isListed {
				err = x.commitErr
				return err != nil
			}
		}
		return true
	})
	return cmp.Or(err, waitErr)
}

// IsSafe reports whether the log says that the first bytes of a segment have been on two places.
func (x *Index) IsSafe(id segment.ID, length int64) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.safe[id] >= length
}

// Problem is placement.Table.Problem.
func (x *Index) Problem(id segment.ID, length int64) (err error) {
	x.locked(func() { err = x.table.Problem(id, length) })
	return err
}

// Trouble says what a person should know of the segments, if anything. It looks at all of them, so its answer lasts a while.
func (x *Index) Trouble() string {
	x.mu.Lock()
	defer x.mu.Unlock()
	if began := time.Now(); began.After(x.troubleTill) {
		var parts []string
		single, unreadable := x.table.Health()
		if single > 0 {
			parts = append(parts, fmt.Sprintf("one machine has the only copy of %d segments, which are copied as soon as another has room", single))
		}
		if unreadable > 0 {
			parts = append(parts, fmt.Sprintf("no machine that answers has a sound copy of %d segments, and their hits say so", unreadable))
		}
		x.trouble, x.troubleTill = strings.Join(parts, "; "), began.Add(100*time.Since(began))
	}
	return x.trouble
}

// Room is placement.Table.Room.
func (x *Index) Room() (capacity, used int64) {
	x.locked(func() { capacity, used = x.table.Room() })
	return capacity, used
}

// Remove deletes segments, and their keys. Nothing that the log has, or is about to have, may need them.
func (x *Index) Remove(ids ...segment.ID) {
	x.change(func(time.Time) {
		for _, id := range ids {
			x.remove(id)
		}
	})
}

func (x *Index) remove(id segment.ID) {
	x.table.Remove(id)
	delete(x.safe, id)
	delete(x.addedAt, id)
}

// Keep names the owner of a kind of segment. With none, all of that kind stay.
func (x *Index) Keep(kind segment.Kind, keeper Keeper) { x.locked(func() { x.keepers[kind] = keeper }) }

// Sweep removes what the owners no longer need, until ctx ends.
func (x *Index) Sweep(ctx context.Context) {
	for notify.SleepToBeat(ctx, sweepPeriod); ctx.Err() == nil; notify.SleepToBeat(ctx, sweepPeriod) {
		var keepers map[segment.Kind]Keeper
		byKind := map[segment.Kind][]segment.ID{}
		x.locked(func() {
			keepers = maps.Clone(x.keepers)
			maps.DeleteFunc(x.addedAt, func(_ segment.ID, at time.Time) bool { return time.Since(at) > newTime })
			for id := range x.table.Records() {
				if x.addedAt[id].IsZero() {
					byKind[id.Kind()] = append(byKind[id.Kind()], id)
				}
			}
		})
		for kind, keeper := range keepers {
			x.sweep(byKind[kind], keeper)
		}
	}
}

func (x *Index) sweep(ids []segment.ID, keeper Keeper) {
	if len(ids) == 0 {
		return
	}
	isNeeded, err := keeper()
	if err != nil {
		slog.Warn("cannot tell which segments are needed, so all stay", "error", err)
		return
	}
	for _, id := range ids {
		if !isNeeded(id) {
			x.change(func(time.Time) {
				if x.addedAt[id].IsZero() {
					x.remove(id)
				}
			})
		}
	}
}

// HandOver says that a host is about to leave, and waits until other places have all that it has.
func (x *Index) HandOver(ctx context.Context, host string) (err error) {
	name := HostPlace(host)
	x.lookAtPlaces()
	x.locked(func() { x.leaving[name] = true })
	x.lookAtPlaces()
	const period = 20 * time.Millisecond // since each look is at every segment
	for hopefulAt := time.Now(); ctx.Err() == nil; notify.Sleep(ctx, period) {
		var owed, stuck int
		x.change(func(time.Time) { owed, stuck = x.table.Owed(name) })
		if owed == 0 {
			return nil
		}
		if owed > stuck {
			hopefulAt = time.Now()
		} else if time.Since(hopefulAt) > placement.AbsentAfter {
			return errors.New("no other machine takes some of its segments, for want of room or because they are damaged")
		}
	}
	return ctx.Err()
}
