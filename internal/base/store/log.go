package store

import (
	"iter"
	"math"
)

// A Log is a Table whose keys are rising numbers, from 1.
type Log[V any] string

// Get returns the entry with that index, and whether there is one.
func (l Log[V]) Get(tx *Tx, index uint64) (V, bool) { return Table[V](l).Get(tx, Key(index)) }

// Put sets an entry.
func (l Log[V]) Put(tx *Tx, index uint64, value V) { Table[V](l).Put(tx, Key(index), value) }

// Delete removes an entry, if it is there.
func (l Log[V]) Delete(tx *Tx, index uint64) { Table[V](l).Delete(tx, Key(index)) }

// Drop removes every entry.
func (l Log[V]) Drop(tx *Tx) { tx.drop(string(l)) }

// Append adds an entry after the last, and returns its index.
func (l Log[V]) Append(tx *Tx, value V) uint64 {
	index := l.Last(tx) + 1
	l.Put(tx, index, value)
	return index
}

// logBytes holds the size of each log that has a budget.
var logBytes = Table[int]("log-bytes")

// AppendWithin is Append for a log that keeps only as many of its newest entries
// as fit in a budget of bytes, and at least one. Nothing else may write to it.
func (l Log[V]) AppendWithin(tx *Tx, value V, budget int) {
	l.PutWithin(tx, l.Last(tx)+1, value, budget)
}

// PutWithin is AppendWithin at some index, unless that has an entry.
func (l Log[V]) PutWithin(tx *Tx, index uint64, value V, budget int) {
	if tx.get(string(l), Key(index)) != nil {
		return
	}
	l.Put(tx, index, value)
	last := l.Last(tx)
	size := logBytes.At(tx, string(l)) + len(tx.get(string(l), Key(index)))
	var dropped []string
	for key, data := range tx.scan(string(l), "", false) {
		if size <= budget || Number(key) == last {
			break
		}
		size, dropped = size-len(data), append(dropped, key)
	}
	for _, key := range dropped {
		tx.remove(string(l), key)
	}
	logBytes.Put(tx, string(l), size)
}

// Last returns the newest index, or 0.
func (l Log[V]) Last(tx *Tx) uint64 {
	for key := range tx.scan(string(l), Key(math.MaxUint64), true) {
		return Number(key)
	}
	return 0
}

// After returns the entries after an index, oldest first. The log must not change meanwhile.
func (l Log[V]) After(tx *Tx, index uint64) iter.Seq2[uint64, V] {
	return numbered(Table[V](l).scan(tx, "", Key(index+1), false))
}

// Before returns the entries before an index, newest first.
func (l Log[V]) Before(tx *Tx, index uint64) iter.Seq2[uint64, V] {
	return numbered(Table[V](l).scan(tx, "", Key(index), true))
}

func numbered[V any](entries iter.Seq2[string, V]) iter.Seq2[uint64, V] {
	return func(yield func(uint64, V) bool) {
		for key, value := range entries {
			if !yield(Number(key), value) {
				return
			}
		}
	}
}

// Logs is a Table of many logs, each with a name that has no zero byte.
type Logs[V any] string

func logKey(name string, index uint64) string { return name + "\x00" + Key(index) }

// At returns an entry, or the zero value.
func (l Logs[V]) At(tx *Tx, name string, index uint64) V {
	return Table[V](l).At(tx, logKey(name, index))
}

// Put sets an entry.
func (l Logs[V]) Put(tx *Tx, name string, index uint64, value V) {
	Table[V](l).Put(tx, logKey(name, index), value)
}

// Delete removes an entry, if it is there.
func (l Logs[V]) Delete(tx *Tx, name string, index uint64) { tx.remove(string(l), logKey(name, index)) }

// Drop removes every log.
func (l Logs[V]) Drop(tx *Tx) { tx.drop(string(l)) }

// After returns one log's entries after an index, oldest first. No log may change meanwhile.
func (l Logs[V]) After(tx *Tx, name string, index uint64) iter.Seq2[uint64, V] {
	return numbered(Table[V](l).scan(tx, name+"\x00", Key(index+1), false))
}

// Before returns one log's entries before an index, newest first.
func (l Logs[V]) Before(tx *Tx, name string, index uint64) iter.Seq2[uint64, V] {
	return numbered(Table[V](l).scan(tx, name+"\x00", Key(index), true))
}
