// Package memo remembers what was learnt from a program or library, since many
// members run the same few, and often start together.
package memo

import "sync"

// maxEntries is far more files than a host runs at once, so a full Cache just starts again.
const maxEntries = 1024

// A Cache is safe for concurrent use. Its zero value is ready.
type Cache[Value any] struct {
	mu      sync.Mutex
	entries map[any]func() (Value, error)
}

// Get returns the value under a comparable key, or else calls load and keeps its
// result. Calls that overlap share one load. A failure may pass, so it is not kept.
func (c *Cache[Value]) Get(key any, load func() (Value, error)) (Value, error) {
	c.mu.Lock()
	get := c.entries[key]
	if get == nil {
		if c.entries == nil || len(c.entries) == maxEntries {
			c.entries = map[any]func() (Value, error){}
		}
		get = sync.OnceValues(load)
		c.entries[key] = get
	}
	c.mu.Unlock()
	value, err := get()
	if err != nil {
		c.Forget(key)
	}
	return value, err
}

// Forget drops a key's value.
func (c *Cache[Value]) Forget(key any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.entries, key)
}
