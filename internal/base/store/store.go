// Package store is the daemons' disk: a bbolt file in which writes that arrive
// together share one sync. Values are JSON, but for those of type []byte.
package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// format is the version of everything that lull stores. A change to a stored
// type that old files do not decode into needs a new number and a migration.
// Format 2 added a new form of stacks, so files of format 1 are read as they are.
const format = 2

// lockPatience outlasts a daemon that is on its way out, such as the agent of a killed watchdog.
const lockPatience = 4 * time.Second

var formatTable = Table[int]("format")

// ErrInUse means that another process has the file open.
var ErrInUse = errors.New("another process is using it")

// A Tx is a transaction.
type Tx = bolt.Tx

// A DB is an open file. It is safe for concurrent use.
type DB struct {
	bolt    *bolt.DB
	commit  sync.Mutex // held by the writer that commits for all who wait
	mu      sync.Mutex
	waiting []*write
}

type write struct {
	change func(*Tx) error
	err    error
}

// Open opens or creates the file at path.
func Open(path string) (*DB, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: lockPatience, FreelistType: bolt.FreelistMapType})
	if errors.Is(err, bolterrors.ErrTimeout) {
		err = ErrInUse
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	db := &DB{bolt: file}
	if err := db.Update(checkFormat); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return db, nil
}

func checkFormat(tx *Tx) error {
	found, ok, err := formatTable.Get(tx, "version")
	if err == nil && ok && found > format {
		err = fmt.Errorf("it has format %d, and this lull reads format %d; upgrade lull", found, format)
	}
	if err != nil {
		return err
	}
	return formatTable.Put(tx, "version", format)
}

// Close closes the file.
func (db *DB) Close() error { return db.bolt.Close() }

// View reads.
func (db *DB) View(read func(*Tx) error) error { return db.bolt.View(read) }

// Update writes, and returns once the change is on disk. Changes may share a
// transaction and then fail together, so change must fail only if the disk does.
func (db *DB) Update(change func(*Tx) error) error {
	mine := &write{change: change}
	db.mu.Lock()
	db.waiting = append(db.waiting, mine)
	db.mu.Unlock()

	db.commit.Lock()
	defer db.commit.Unlock()
	db.mu.Lock()
	batch := db.waiting
	db.waiting = nil
	db.mu.Unlock()
	if len(batch) == 0 {
		return mine.err
	}
	err := db.bolt.Update(func(tx *Tx) error {
		for _, w := range batch {
			if err := w.change(tx); err != nil {
				return err
			}
		}
		return nil
	})
	for _, w := range batch {
		w.err = err
	}
	return mine.err
}

// A Table is a named set of values of one type, ordered by key.
type Table[V any] string

// Key returns the key for a number. Such keys sort as their numbers do.
func Key(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

// Get returns the value at key, and whether there is one.
func (t Table[V]) Get(tx *Tx, key string) (value V, ok bool, err error) {
	bucket := tx.Bucket([]byte(t))
	if bucket == nil {
		return value, false, nil
	}
	data := bucket.Get([]byte(key))
	if data == nil {
		return value, false, nil
	}
	return value, true, decode(data, &value)
}

func decode(data []byte, value any) error {
	if raw, ok := value.(*[]byte); ok {
		*raw = bytes.Clone(data) // data lasts only as long as the transaction
		return nil
	}
	return json.Unmarshal(data, value)
}

func encode(value any) ([]byte, error) {
	if raw, ok := value.([]byte); ok {
		return raw, nil
	}
	return json.Marshal(value)
}

// Load is Get in a transaction of its own. A missing value is the zero one.
func (t Table[V]) Load(db *DB, key string) (value V, err error) {
	err = db.View(func(tx *Tx) (err error) {
		value, _, err = t.Get(tx, key)
		return err
	})
	return value, err
}

// Save is Put in a transaction of its own.
func (t Table[V]) Save(db *DB, key string, value V) error {
	return db.Update(func(tx *Tx) error { return t.Put(tx, key, value) })
}

// Put sets the value at key.
func (t Table[V]) Put(tx *Tx, key string, value V) error {
	bucket, err := tx.CreateBucketIfNotExists([]byte(t))
	if err != nil {
		return err
	}
	data, err := encode(value)
	if err != nil {
		return err
	}
	return bucket.Put([]byte(key), data)
}

// Delete removes the value at key, if there is one.
func (t Table[V]) Delete(tx *Tx, key string) error {
	if bucket := tx.Bucket([]byte(t)); bucket != nil {
		return bucket.Delete([]byte(key))
	}
	return nil
}
