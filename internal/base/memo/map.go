package memo

import (
	"sync"
	"sync/atomic"
)

// mapEntries is the most that a Map keeps, unless it has a limit of its own.
const mapEntries = 4096

// A Map keeps the results of a pure function. Unlike a Cache's, its Get never makes one caller
// wait for another: calls that overlap each do the work, and all get the first result.
// It is safe for concurrent use, and its zero value is ready.
type Map[Key comparable, Value any] struct {
	// Limit is about how many it keeps. A full Map starts again. Set it before the first use.
	Limit int

	entries sync.Map
	turns   sync.Map // see TakeTurn
	count   atomic.Int64
}

// Get returns the value under a key, or else keeps and returns what compute does.
func (m *Map[Key, Value]) Get(key Key, compute func() Value) Value {
	if value, ok := m.Load(key); ok {
		return value
	}
	return m.Store(key, compute())
}

// Load returns the value under a key, if there is one.
func (m *Map[Key, Value]) Load(key Key) (value Value, ok bool) {
	kept, ok := m.entries.Load(key)
	value, _ = kept.(Value)
	return value, ok
}

// Store keeps a value unless its key has one already, and returns the one that is kept.
func (m *Map[Key, Value]) Store(key Key, value Value) Value {
	limit := int64(m.Limit)
	if limit == 0 {
		limit = mapEntries
	}
	if m.count.Load() >= limit {
		m.count.Store(0)
		m.entries.Clear()
	}
	kept, existed := m.entries.LoadOrStore(key, value)
	if !existed {
		m.count.Add(1)
	}
	value, _ = kept.(Value)
	return value
}
