package store

import "encoding/binary"

// A Log is a Table whose keys are rising numbers, from 1.
type Log[V any] string

// Get returns the entry with that index, and whether there is one.
func (l Log[V]) Get(tx *Tx, index uint64) (V, bool, error) { return Table[V](l).Get(tx, Key(index)) }

// Append adds an entry and returns its index. No index is used twice.
func (l Log[V]) Append(tx *Tx, value V) (uint64, error) {
	bucket, err := tx.CreateBucketIfNotExists([]byte(l))
	if err != nil {
		return 0, err
	}
	bucket.FillPercent = 1
	index, err := bucket.NextSequence()
	if err != nil {
		return 0, err
	}
	return index, l.Replace(tx, index, value)
}

// AppendKeeping is Append for a log that keeps only its newest entries.
func (l Log[V]) AppendKeeping(tx *Tx, value V, keep uint64) (uint64, error) {
	index, err := l.Append(tx, value)
	if err != nil || index <= keep {
		return index, err
	}
	return index, l.Trim(tx, index-keep)
}

// logBytes holds the size of each log that has a budget.
var logBytes = Table[int]("log-bytes")

// AppendWithin is Append for a log that keeps only as many of its newest entries
// as fit in a budget of bytes, and at least one. Nothing else may write to it but Trim.
func (l Log[V]) AppendWithin(tx *Tx, value V, budget int) (uint64, error) {
	index, err := l.Append(tx, value)
	if err != nil {
		return 0, err
	}
	size, _, err := logBytes.Get(tx, string(l))
	if err != nil {
		return 0, err
	}
	bucket := tx.Bucket([]byte(l))
	size += len(bucket.Get([]byte(Key(index))))
	if err := logBytes.Put(tx, string(l), size); err != nil {
		return 0, err
	}
	return index, l.trim(tx, func(oldest uint64, freed int) bool { return oldest < index && size-freed > budget })
}

// Replace rewrites an entry.
func (l Log[V]) Replace(tx *Tx, index uint64, value V) error {
	return Table[V](l).Put(tx, Key(index), value)
}

// Last returns the newest index that was used, or 0.
func (l Log[V]) Last(tx *Tx) uint64 {
	if bucket := tx.Bucket([]byte(l)); bucket != nil {
		return bucket.Sequence()
	}
	return 0
}

// Scan visits the entries after an index, in order, until visit returns false.
func (l Log[V]) Scan(tx *Tx, after uint64, visit func(index uint64, value V) bool) error {
	bucket := tx.Bucket([]byte(l))
	if bucket == nil {
		return nil
	}
	cursor := bucket.Cursor()
	for key, data := cursor.Seek([]byte(Key(after + 1))); key != nil; key, data = cursor.Next() {
		var value V
		if err := decode(data, &value); err != nil {
			return err
		}
		if !visit(binary.BigEndian.Uint64(key), value) {
			break
		}
	}
	return nil
}

// Trim removes the entries up to an index, that one included.
func (l Log[V]) Trim(tx *Tx, through uint64) error {
	return l.trim(tx, func(oldest uint64, _ int) bool { return oldest <= through })
}

// trim removes the oldest entry for as long as more says so.
func (l Log[V]) trim(tx *Tx, more func(oldest uint64, freedBytes int) bool) error {
	bucket := tx.Bucket([]byte(l))
	if bucket == nil {
		return nil
	}
	freed, cursor := 0, bucket.Cursor()
	for key, data := cursor.First(); key != nil && more(binary.BigEndian.Uint64(key), freed); key, data = cursor.First() {
		freed += len(data)
		if err := cursor.Delete(); err != nil {
			return err
		}
	}
	size, budgeted, err := logBytes.Get(tx, string(l))
	if !budgeted || freed == 0 || err != nil {
		return err
	}
	return logBytes.Put(tx, string(l), max(0, size-freed))
}
