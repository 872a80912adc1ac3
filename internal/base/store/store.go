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
	"slices"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"

	"lull.example/lull/internal/base/notify"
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
	stall notify.Stall // see UpdateBriefly
	*openFile
	through func(change func(*Tx)) error // see Through

	mu         sync.Mutex // nothing is taken under it
	waiting    []*write   // in order; the first are being committed
	lastPosted *write
	began      time.Time // the commit that is under way, if one is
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
	done   chan struct{} // closed once err is set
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
	mine := &write{change: change, done: make(chan struct{})}
	if db.enqueue(mine, false) {
		db.commitFirst()
	}
	<-mine.done
	return mine.err
}

// Post is Update for a caller that must not wait. Changes stay in order, and done gets the result.
func (db *DB) Post(change func(*Tx), done func(error)) {
	mine := &write{change: change, done: make(chan struct{})}
	isFirst := db.enqueue(mine, true)
	go func() {
		if isFirst {
			db.commitFirst()
		}
		<-mine.done
		done(mine.err)
	}()
}

// Settle waits for the changes that have been posted so far.
func (db *DB) Settle() {
	db.mu.Lock()
	last := db.lastPosted
	db.mu.Unlock()
	if last != nil {
		<-last.done
	}
}

// enqueue reports whether the queue was empty. The caller must then call commitFirst.
func (db *DB) enqueue(w *write, isPosted bool) (isFirst bool) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.waiting = append(db.waiting, w)
	if isPosted {
		db.lastPosted = w
	}
	return len(db.waiting) == 1
}

// commitFirst stores as many of the waiting writes as one transaction takes, and leaves the rest to another
// goroutine. So no caller waits for a write that came after its own, however fast those come.
func (db *DB) commitFirst() {
	db.mu.Lock()
	batch := db.waiting
	db.began = time.Now()
	db.mu.Unlock()
	err := errPanicked
	defer func() { db.finish(batch, err) }()
	err = db.store(func(tx *Tx) { // if the transaction does not even begin, all fail
		for i, w := range batch {
			w.change(tx)
			if tx.isFull() {
				batch = batch[:i+1]
				return
			}
		}
	})
}

var errPanicked = errors.New("another change in the same transaction panicked")

// finish takes the first writes out of the queue.
func (db *DB) finish(batch []*write, err error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	for _, w := range batch {
		w.change, w.err = nil, err
		close(w.done)
	}
	db.waiting, db.began = slices.Delete(db.waiting, 0, len(batch)), time.Time{}
	if len(db.waiting) > 0 {
		go db.commitFirst()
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
