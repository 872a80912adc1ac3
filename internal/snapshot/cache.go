package snapshot

import (
	"errors"
	"reflect"
	"sync"

	"lull.example/lull/internal/image"
)

// A Cache keeps the blocks that were read last, up to twice cacheBytes. Its zero value is ready.
type Cache struct {
	mu           sync.Mutex
	young, old   map[cacheKey]any
	bytesOfYoung int
}

const cacheBytes, entryBytes = 96 << 20, 256

type cacheKey struct {
	file  string
	chunk image.Chunk
	kind  reflect.Type // a damaged file may name one block as two things
}

// Cached returns what load has made of a block, and keeps that with its size.
func Cached[Value any](f File, at image.Chunk, load func() (Value, int, error)) (Value, error) {
	c, key := f.Cache, cacheKey{f.Name, at, reflect.TypeFor[Value]()}
	if at.Segment != 0 { // snapshots share such a block
		key.file = ""
	}
	type sized struct {
		value Value
		size  int
		err   error // damage is kept too, since finding it again may cost as much
	}
	c.mu.Lock()
	entry, isYoung := c.young[key].(sized)
	found := isYoung
	if !found {
		entry, found = c.old[key].(sized)
	}
	c.mu.Unlock()
	if isYoung {
		return entry.value, entry.err
	}
	if !found {
		entry.value, entry.size, entry.err = load()
		if entry.err != nil && !errors.Is(entry.err, ErrDamaged) {
			return entry.value, entry.err
		}
		entry.size += entryBytes
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytesOfYoung += entry.size; c.young == nil || c.bytesOfYoung > cacheBytes {
		c.old, c.young, c.bytesOfYoung = c.young, map[cacheKey]any{}, entry.size
	}
	c.young[key] = entry
	return entry.value, entry.err
}
