// Package store is the daemons' disk: a bbolt file in which writes that arrive
// together share one sync. Every value has a checksum, and a file that turns out
// to be damaged is set aside.
package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
)

// troubleLasts is how long a failed write is reported. Small writes may succeed on a full disk, so they prove nothing.
const troubleLasts = 5 * time.Second

// Errors that callers tell apart.
var (
	ErrInUse   = errors.New("another process is using it")
	ErrDamaged = errors.New("the file is damaged")
)

// A DB is an open file. It is safe for concurrent use.
type DB struct {
	*openFile
	through func(change func(*Tx)) error // see Through
	posted  atomic.Int64                 // writes that nobody waits for, until they are done

	// Lock order: commit, then mu.
	commit  sync.Mutex // held by the writer that commits for all who wait
	mu      sync.Mutex
	waiting []*write
}

// An openFile is what all handles on a file share.
type openFile struct {
	path       string
	bolt       *bolt.DB
	file       *os.File
	asides     []string // damaged files that were beside it when it was opened
	failed     atomic.Pointer[failure]
	version    atomic.Int64 // the last that was written
	shedAt     atomic.Int64
	scrubbing  sync.WaitGroup
	closing    atomic.Bool
	damaged    chan struct{}
	condemning sync.Once
}

type write struct {
	change func(*Tx)
	err    error
}

type failure struct {
	error
	at time.Time
}

// Close closes the file, once posted writes are done.
func (db *DB) Close() error {
	db.Settle()
	db.closing.Store(true)
	db.scrubbing.Wait()
	if db.IsDamaged() { // bbolt may have been left with a lock held
		go func() { _ = db.bolt.Close() }()
		return nil
	}
	return db.bolt.Close()
}

// View reads.
func (db *DB) View(read func(*Tx)) error { return db.transact(false, read) }

// Read is View for one value.
func Read[V any](db *DB, read func(*Tx) V) (value V, err error) {
	err = db.View(func(tx *Tx) { value = read(tx) })
	return value, err
}

// Update writes, and returns once the change is on disk. Changes may share a transaction, and then fail together.
func (db *DB) Update(change func(*Tx)) error {
	mine := db.enqueue(change)
	db.commitWaiting()
	return mine.err
}

// Post is Update for a caller that must not wait. Changes stay in order, and done gets the result.
func (db *DB) Post(change func(*Tx), done func(error)) {
	db.posted.Add(1)
	mine := db.enqueue(change)
	go func() {
		db.commitWaiting()
		db.posted.Add(-1)
		done(mine.err)
	}()
}

// Settle waits for the changes that have been posted so far.
func (db *DB) Settle() {
	if db.posted.Load() > 0 {
		db.commitWaiting()
	}
}

func (db *DB) enqueue(change func(*Tx)) *write {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.waiting = append(db.waiting, &write{change: change})
	return db.waiting[len(db.waiting)-1]
}

func (db *DB) commitWaiting() {
	db.commit.Lock()
	defer db.commit.Unlock()
	db.mu.Lock()
	batch := db.waiting
	db.waiting = nil
	db.mu.Unlock()
	for len(batch) > 0 {
		taken := len(batch) // if the transaction does not even begin, all fail
		err := db.store(func(tx *Tx) {
			for i, w := range batch {
				w.change(tx)
				if tx.isFull() {
					taken = i + 1
					return
				}
			}
		})
		for _, w := range batch[:taken] {
			w.err = err
		}
		batch = batch[taken:]
	}
}

func (db *DB) store(change func(*Tx)) error {
	if db.through != nil {
		return db.through(change)
	}
	err := db.transact(true, change)
	if err != nil && !db.IsDamaged() {
		if err = fmt.Errorf("cannot write %s: %w", db.path, withoutPath(err)); db.Trouble() == nil {
			slog.Error("the disk fails; going on without it", "error", err)
		}
		db.failed.Store(&failure{err, time.Now()})
	}
	return err
}

func withoutPath(err error) error {
	if path, ok := errors.AsType[*os.PathError](err); ok {
		return path.Err
	}
	return err
}

// Trouble returns the error of a write that failed in the last few seconds, or nil.
func (db *DB) Trouble() error {
	if last := db.failed.Load(); last != nil && time.Since(last.at) < troubleLasts {
		return last.error
	}
	return nil
}

// Problem says what a person should know of this disk, if anything.
func (db *DB) Problem() string {
	if err := db.Trouble(); err != nil {
		return err.Error()
	}
	for _, aside := range db.asides {
		if _, err := os.Stat(aside); err == nil {
			return fmt.Sprintf("%s was damaged; it is kept as it was in %s, until you remove it", filepath.Base(db.path), aside)
		}
	}
	return ""
}

// Damaged is closed once the file has been set aside. Every call then fails, and the daemon must open it anew.
func (db *DB) Damaged() <-chan struct{} { return db.damaged }

// IsDamaged reports whether Damaged is closed.
func (db *DB) IsDamaged() bool {
	select {
	case <-db.damaged:
		return true
	default:
		return false
	}
}

func (db *DB) asidePath() string {
	return db.path + asideSuffix + time.Now().UTC().Format("20060102T150405.000000")
}

// condemn sets the file aside, if an error says that it is damaged.
func (db *DB) condemn(err error) {
	if !errors.Is(err, ErrDamaged) {
		return
	}
	db.condemning.Do(func() {
		defer close(db.damaged)
		if errors.Is(err, errFellBack) {
			slog.Error("opening a damaged file again", "file", db.path, "error", err)
			return
		}
		aside := db.asidePath()
		slog.Error("setting a damaged file aside, and going on as with an empty disk", "file", db.path, "kept", aside, "error", err)
		if err := os.Rename(db.path, aside); err != nil {
			slog.Error("cannot set it aside", "error", err)
		}
	})
}
