package store

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"lull.example/fernhill/internal/message"
	"lull.example/fernhill/internal/record"
)

var bookings = []byte("bookings")

// Bolt is a Store on bbolt, with its locks in memory.
type Bolt struct {
	db     *bbolt.DB
	record *record.Recorder

	mu     sync.Mutex
	lastID uint64
	locked map[message.Slot]chan struct{} // closed when the lock is freed
	open   map[message.Transaction]*holder
}

type holder struct {
	slot  message.Slot
	since time.Time
	timer *time.Timer
}

// OpenBolt opens or creates the store in dir.
func OpenBolt(dir string, rec *record.Recorder) (*Bolt, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	db, err := bbolt.Open(filepath.Join(dir, "store.db"), 0o600, &bbolt.Options{Timeout: time.Second, InitialMmapSize: 1 << 30})
	if err != nil {
		return nil, err
	}
	db.MaxBatchDelay = 4 * time.Millisecond
	err = db.Update(func(tx *bbolt.Tx) error {
		_, err := tx.CreateBucketIfNotExists(bookings)
		return err
	})
	return &Bolt{
		db: db, record: rec,
		lastID: uint64(time.Now().UnixNano()), // never one from before a restart
		locked: map[message.Slot]chan struct{}{},
		open:   map[message.Transaction]*holder{},
	}, err
}

// Lock implements Store.
func (b *Bolt) Lock(ctx context.Context, slot message.Slot) (message.Transaction, error) {
	b.mu.Lock()
	for b.locked[slot] != nil {
		freed := b.locked[slot]
		b.mu.Unlock()
		select {
		case <-freed:
		case <-ctx.Done():
			return message.Transaction{}, ctx.Err()
		}
		b.mu.Lock()
	}
	defer b.mu.Unlock()
	b.lastID++
	tx := message.Transaction{ID: b.lastID}
	b.locked[slot] = make(chan struct{})
	b.open[tx] = &holder{slot: slot, since: time.Now(), timer: time.AfterFunc(LockLimit, func() { b.end(tx) })}
	return tx, nil
}

// Commit implements Store. Concurrent commits share one write to disk.
func (b *Bolt) Commit(_ context.Context, commit message.Commit) (message.Done, error) {
	h := b.end(commit.Transaction)
	if h == nil {
		return message.Done{}, ErrAborted
	}
	defer b.free(h.slot)
	return message.Done{}, b.db.Batch(func(tx *bbolt.Tx) error {
		return tx.Bucket(bookings).Put([]byte(commit.Write.Key()), []byte(strconv.Itoa(h.slot.Number)))
	})
}

// end closes a transaction and returns it with its lock still held. It returns
// nil if the transaction is aborted, now or earlier.
func (b *Bolt) end(tx message.Transaction) *holder {
	b.mu.Lock()
	h := b.open[tx]
	delete(b.open, tx)
	b.mu.Unlock()
	if h == nil {
		return nil
	}
	h.timer.Stop()
	if held := time.Since(h.since); held >= LockLimit {
		b.record.Incident(record.Abort, "slot %d was locked for %v", h.slot.Number, held)
		b.free(h.slot)
		return nil
	}
	return h
}

func (b *Bolt) free(slot message.Slot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	close(b.locked[slot])
	delete(b.locked, slot)
}

// List implements Store.
func (b *Bolt) List(_ context.Context, span message.Span) (orders []uint64, err error) {
	first, end := span.Keys()
	err = b.db.View(func(tx *bbolt.Tx) error {
		cursor := tx.Bucket(bookings).Cursor()
		for key, _ := cursor.Seek([]byte(first)); key != nil && string(key) < end; key, _ = cursor.Next() {
			order, err := message.OrderOf(string(key))
			if err != nil {
				return err
			}
			orders = append(orders, order)
		}
		return nil
	})
	return orders, err
}
