package store

import (
	"io"
)

// Through returns a handle that reads this file, and gives its changes to commit, one batch at a time.
// When commit returns nil, the file must have the change. The handle needs no closing.
func (db *DB) Through(commit func(change func(*Tx)) error) *DB {
	return &DB{openFile: db.openFile, through: commit}
}

// Writes are what a change did, in order. They do the same to any file that had the same contents.
type Writes []Write

// A Write is one step of a change. Names and keys are bytes, since they need not be text.
type Write struct {
	_          struct{} `cbor:",toarray"`
	Kind       writeKind
	Table, Key []byte
	Value      []byte
}

type writeKind uint8

// These numbers are stored.
const (
	putKind writeKind = iota + 1
	removeKind
	dropKind
)

// Rehearse runs a change and returns its writes, but leaves the file as it was.
func (db *DB) Rehearse(change func(*Tx)) (Writes, error) {
	var recorded recorder
	err := db.run(true, func(file *fileTables) {
		recorded.tables = file
		change(&Tx{&recorded})
		file.changed = false // so it is rolled back
	})
	return recorded.writes, err
}

// Apply repeats the writes.
func (w Writes) Apply(tx *Tx) {
	for _, write := range w {
		switch table, key := string(write.Table), string(write.Key); write.Kind {
		case putKind:
			tx.put(table, key, write.Value)
		case removeKind:
			tx.remove(table, key)
		case dropKind:
			tx.drop(table)
		}
	}
}

type recorder struct {
	tables
	writes Writes
	bytes  int
}

// fullBytes ends a rehearsed batch of changes. However many wait, storing a batch must not take so long that its disk seems to have stalled.
const fullBytes = 2 << 20

func (tx *Tx) isFull() bool {
	recorded, isRehearsal := tx.tables.(*recorder)
	return isRehearsal && recorded.bytes > fullBytes
}

func (r *recorder) put(table, key string, value []byte) {
	r.tables.put(table, key, value)
	r.bytes += len(table) + len(key) + len(value)
	r.writes = append(r.writes, Write{Kind: putKind, Table: []byte(table), Key: []byte(key), Value: value})
}

func (r *recorder) remove(table, key string) {
	r.tables.remove(table, key)
	r.writes = append(r.writes, Write{Kind: removeKind, Table: []byte(table), Key: []byte(key)})
}

func (r *recorder) drop(table string) {
	r.tables.drop(table)
	r.writes = append(r.writes, Write{Kind: dropKind, Table: []byte(table)})
}

// Export gives use one version of the file: a transaction to read it in, its size, and its bytes, which Open accepts.
// Writes go on meanwhile.
func (db *DB) Export(use func(tx *Tx, size int64, bytes io.WriterTo)) error {
	return db.run(false, func(file *fileTables) { use(&Tx{file}, file.tx.Size(), file.tx) })
}

// Path returns the file's.
func (db *DB) Path() string { return db.path }
