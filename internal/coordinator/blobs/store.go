package blobs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/target"
)

const (
	// copiesAtOnce leaves the disks and the network to the log, when a new coordinator is given everything.
	copiesAtOnce = 4
	// removalLife is how long the catalog remembers a removal. A disk that is older has only expired snapshots, and spare binaries.
	removalLife = 30 * 24 * time.Hour
)

// A Store is the leader's use of the blobs, for one term. With no other coordinator, a file is stored once it is on the disk.
type Store struct {
	// IsArchived reports whether the hosts have a binary in place of the coordinators. Set it before the first call.
	IsArchived func(target.BuildID) bool

	ctx    context.Context
	mirror *Mirror
	db     *store.DB
	slots  *semaphore.Weighted
	// isWhole says that at some time in this term the catalog lacked none of the files that Keep was given.
	isWhole   atomic.Bool
	isCramped atomic.Bool // its disk has refused a blob that it lacks
	changed   notify.Signal
	checking  sync.Map // the names that NoteReading has just had checked

	mu      sync.Mutex // may be taken in a transaction; nothing is taken under it
	entries map[string]Blob
	copying map[string]*copying
	lacking map[string]Blob // stored, and not yet on this disk
}

// A copying is a file on its way to a second disk.
type copying struct {
	cancel  context.CancelFunc
	problem error // of the last attempt
}

// Lead returns the store for a term, which ends with ctx. It begins to fetch the blobs that this disk lacks, and tells lost of those that no coordinator has.
func (m *Mirror) Lead(ctx context.Context, db *store.DB, lost func(name string)) (*Store, error) {
	entries, err := store.Read(db, readCatalog)
	if err != nil {
		return nil, err
	}
	s := &Store{IsArchived: func(target.BuildID) bool { return false }, ctx: ctx, mirror: m, db: db, slots: semaphore.NewWeighted(copiesAtOnce), entries: entries, copying: map[string]*copying{}, lacking: map[string]Blob{}}
	m.deleteRemoved(entries, Snapshots) // a binary may be needed again by now, and a leader prunes its own
	m.term.Store(&ctx)
	for name, blob := range entries {
		if blob.exists() && !m.has(name, blob) {
			s.lacking[name] = blob
		}
	}
	go s.fetchLacking(lost)
	s.forgetOldRemovals()
	return s, nil
}

func (s *Store) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *Store) forgetOldRemovals() {
	var old []string
	s.locked(func() {
		maps.DeleteFunc(s.entries, func(name string, blob Blob) bool {
			isOld := !blob.exists() && time.Since(blob.Removed) > removalLife
			if isOld {
				old = append(old, name)
			}
			return isOld
		})
	})
	if len(old) > 0 {
		s.db.Post(func(tx *store.Tx) {
			for _, name := range old {
				catalog.Delete(tx, name)
			}
		}, func(error) {}) // the disk reports its own trouble
	}
}

func (s *Store) fetchLacking(lost func(name string)) {
	for ; s.ctx.Err() == nil && s.Lacks(""); notify.Sleep(s.ctx, retryPeriod) {
		for _, name := range s.fetch(s.ctx, "") {
			slog.Error("no coordinator has a file that was stored", "file", name)
			lost(name)
		}
	}
}

// fetch tries once for each lacking blob whose name has a prefix, and returns those that it finds to be lost.
func (s *Store) fetch(ctx context.Context, prefix string) (lost []string) {
	var lacking map[string]Blob
	s.locked(func() { lacking = maps.Clone(s.lacking) })
	for name, blob := range lacking {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		err := s.mirror.fetch(ctx, name, blob)
		if errors.As(err, new(diskError)) {
			s.isCramped.Store(true)
		}
		if isLost := errors.Is(err, errNowhere); err == nil || isLost && prefix == "" {
			if isLost {
				lost = append(lost, name)
			}
			s.locked(func() { delete(s.lacking, name) })
		}
	}
	return lost
}

// Fetch gets the blobs whose names have a prefix, if this disk lacks any, ahead of the rest.
func (s *Store) Fetch(ctx context.Context, prefix string) { s.fetch(ctx, prefix) }

// Lacks reports whether this disk has yet to get some blob whose name has a prefix.
func (s *Store) Lacks(prefix string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name := range s.lacking {
		if strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}

// IsCramped reports whether this disk has refused some blob that it lacks, since the last call.
func (s *Store) IsCramped() bool { return s.isCramped.Swap(false) && s.Lacks("") }

// Arrivals changes whenever a blob has come to this disk from another.
func (s *Store) Arrivals() uint64 { return s.mirror.arrivals.Load() }

func (s *Store) isAlone() bool { return len(s.mirror.Member.Peers()) == 0 }

// IsStored reports whether a file that is on this disk would outlive the loss of any one coordinator, as far as there are others.
func (s *Store) IsStored(name string) (stored bool) {
	s.locked(func() { stored = s.entries[name].isStored() })
	return stored || s.isAlone()
}

// WasRemoved reports whether the catalog says so.
func (s *Store) WasRemoved(name string) (removed bool) {
	s.locked(func() { removed = !s.entries[name].Removed.IsZero() })
	return removed
}

// isGoneForGood needs s.mu. A build may be needed again, but a snapshot's name is never used twice.
func (s *Store) isGoneForGood(name string) bool {
	return !s.entries[name].Removed.IsZero() && strings.HasPrefix(name, Snapshots)
}

// Add begins to store a file that is on this disk, unless that has been done or begun.
func (s *Store) Add(name string) {
	if s.isAlone() {
		s.list(name)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries[name].isStored() || s.copying[name] != nil || s.isGoneForGood(name) {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	mine := &copying{cancel: cancel}
	s.copying[name] = mine
	go func() {
		defer s.changed.Broadcast()
		defer s.locked(func() { delete(s.copying, name) })
		defer cancel()
		for ; ctx.Err() == nil && !s.isAlone(); notify.Sleep(ctx, retryPeriod) {
			err := s.copy(ctx, name)
			if err == nil || errors.Is(err, fs.ErrNotExist) {
				return
			}
			s.locked(func() { mine.problem = err })
		}
	}()
}

// copy has the other coordinators fetch a file, and commits its name once the first has.
func (s *Store) copy(ctx context.Context, name string) error {
	err := s.slots.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer s.slots.Release(1)
	blob, err := describe(s.mirror.path(name))
	if err != nil {
		return err
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	peers := s.mirror.Member.Peers()
	answers := make(chan error, len(peers))
	for _, peer := range peers {
		go func() {
			_, err := pull.Call(asking, peer, pullRequest{name, blob})
			if err != nil {
				err = fmt.Errorf("coordinator %s: %s", peer.Address(), err.Error())
			}
			answers <- err
		}()
	}
	err = errNowhere
	for i := 0; i < len(peers) && err != nil; i++ {
		err = <-answers
	}
	if err != nil {
		return err
	}
	err = s.db.Update(func(tx *store.Tx) {
		if ctx.Err() == nil { // or else it has been removed meanwhile
			put(tx, name, blob)
		}
	})
	s.locked(func() {
		if err == nil && ctx.Err() == nil {
			s.entries[name] = blob
		}
	})
	return err
}

// Await stores some files that are on this disk.
func (s *Store) Await(ctx context.Context, names ...string) error {
	for _, name := range names {
		s.Add(name)
	}
	for _, name := range names {
		var isCopying bool
		err := s.changed.Until(ctx, func() bool {
			s.locked(func() { isCopying = s.copying[name] != nil })
			return !isCopying
		})
		if err != nil {
			return err
		}
		if !s.IsStored(name) {
			return rpc.Errorf(rpc.Unavailable, "%s did not reach a second coordinator", name)
		}
	}
	return nil
}

// Remove commits the removal of a blob, whose file its owner then deletes.
func (s *Store) Remove(name string) error {
	removal := Blob{Removed: time.Now()}
	s.locked(func() {
		if c := s.copying[name]; c != nil {
			c.cancel()
		}
		s.entries[name] = removal
		delete(s.lacking, name)
	})
	err := s.db.Update(func(tx *store.Tx) { put(tx, name, removal) })
	if s.isAlone() { // its disk may be full, and deleting the file is then all that it takes
		return nil
	}
	return err
}

// Keep stores the files on this disk that are wanted. If it is sure of that, it removes the other binaries and source
// from the other coordinators.
func (s *Store) Keep(isWanted func(name string) bool, isSure bool) {
	s.forgetOldRemovals()
	if s.isAlone() {
		s.listDisk(isWanted)
		return
	}
	for _, name := range s.mirror.list(Snapshots, Builds, Sources) {
		if isWanted(name) {
			s.Add(name)
		}
	}
	var stored []string
	s.locked(func() {
		if len(s.copying) == 0 {
			s.isWhole.Store(true)
		}
		for name, blob := range s.entries {
			if blob.exists() && !strings.HasPrefix(name, Snapshots) {
				stored = append(stored, name)
			}
		}
	})
	for _, name := range slices.DeleteFunc(stored, isWanted) {
		if isSure {
			_ = s.Remove(name) // a failure ends the term
		}
	}
}

// Storing counts the files that have only one copy, and says why if a copy has failed.
func (s *Store) Storing() (files int, problem error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.copying {
		if c.problem != nil {
			problem = c.problem
		}
	}
	return len(s.copying), problem
}

// HasCaughtUp reports whether the coordinator at an address has had every blob, and has failed to fetch none since.
func (s *Store) HasCaughtUp(ctx context.Context, address string) bool {
	peers := s.mirror.Member.Peers()
	i := slices.IndexFunc(peers, func(peer *rpc.Client) bool { return peer.Address() == address })
	if i < 0 {
		return !s.Lacks("")
	}
	isWhole := s.isWhole.Load() // first, so that it holds for the version
	version, err := store.Read(s.db, versionOf)
	if !isWhole {
		version = math.MaxUint64
	}
	caughtUp, _ := askCaughtUp.Call(ctx, peers[i], version) // one that does not answer is not ready
	return err == nil && caughtUp
}
