package store

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"strings"
)

// A Tx is a transaction, on a file or in Memory. If the disk fails, the function
// that was given it is cut short, and View or Update returns the error.
type Tx struct{ tables }

type tables interface {
	get(table, key string) []byte
	put(table, key string, value []byte)
	remove(table, key string)
	drop(table string)
	// scan goes up from a key, or down from the last one below it.
	scan(table, from string, backward bool) iter.Seq2[string, []byte]
}

// A Table is a named set of values of one type, ordered by key. They are stored as JSON, but for []byte.
type Table[V any] string

// Key returns the key for a number. Such keys sort as their numbers do.
func Key(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

// Number returns the number that a key ends with.
func Number(key string) uint64 { return binary.BigEndian.Uint64([]byte(key[len(key)-8:])) }

// Get returns the value at key, and whether there is one.
func (t Table[V]) Get(tx *Tx, key string) (value V, ok bool) {
	data := tx.get(string(t), key)
	if data == nil {
		return value, false
	}
	return t.decode(data), true
}

// At is Get for a table in which a missing value is the zero one.
func (t Table[V]) At(tx *Tx, key string) V {
	value, _ := t.Get(tx, key)
	return value
}

func (t Table[V]) decode(data []byte) (value V) {
	if raw, ok := any(&value).(*[]byte); ok {
		*raw = data
	} else if err := json.Unmarshal(data, &value); err != nil {
		check(damage("an entry of the table %.40q: %v", string(t), err))
	}
	return value
}

// Put sets the value at key.
func (t Table[V]) Put(tx *Tx, key string, value V) {
	data, raw := any(value).([]byte)
	if !raw {
		var err error
		data, err = json.Marshal(value)
		check(err)
	}
	tx.put(string(t), key, data)
}

// Delete removes the value at key, if there is one.
func (t Table[V]) Delete(tx *Tx, key string) { tx.remove(string(t), key) }

// Drop removes every value.
func (t Table[V]) Drop(tx *Tx) { tx.drop(string(t)) }

// From returns the entries from a key on. The table must not change meanwhile.
func (t Table[V]) From(tx *Tx, key string) iter.Seq2[string, V] { return t.scan(tx, "", key, false) }

func (t Table[V]) scan(tx *Tx, prefix, from string, backward bool) iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		for key, data := range tx.scan(string(t), prefix+from, backward) {
			if !strings.HasPrefix(key, prefix) || !yield(key, t.decode(data)) {
				return
			}
		}
	}
}

// Load is At in a transaction of its own.
func (t Table[V]) Load(db *DB, key string) (V, error) {
	return Read(db, func(tx *Tx) V { return t.At(tx, key) })
}

// Save is Put in a transaction of its own.
func (t Table[V]) Save(db *DB, key string, value V) error {
	return db.Update(func(tx *Tx) { t.Put(tx, key, value) })
}

// InBatches writes many items, in transactions that fit in memory. Size says how many bytes one has beyond the usual few.
func InBatches[V any](db *DB, items iter.Seq[V], size func(V) int, write func(*Tx, []V)) error {
	const batchBytes, usualBytes = 4 << 20, 400
	var batch []V
	bytes, flush := 0, func(tx *Tx) { write(tx, batch) }
	for item := range items {
		batch = append(batch, item)
		if bytes += usualBytes + size(item); bytes > batchBytes {
			if err := db.Update(flush); err != nil {
				return err
			}
			batch, bytes = nil, 0
		}
	}
	return db.Update(flush)
}
