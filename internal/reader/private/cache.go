package private

import (
	"container/list"
	"sync"
)

// cacheBytes has room for several hundred positions of a usual request.
const cacheBytes = 256 << 20

// A cache keeps the positions that were used last. Its zero value is ready, and it is safe for concurrent use.
type cache struct {
	mu    sync.Mutex
	byKey map[cacheKey]*list.Element // of *cached
	order list.List                  // the last used first
	bytes int
}

type cacheKey struct{ snapshot, moves string }

type cached struct {
	key cacheKey
	*position
	size int
}

// get returns nil if the position is not kept.
func (c *cache) get(key cacheKey) *position {
	c.mu.Lock()
	defer c.mu.Unlock()
	found := c.byKey[key]
	if found == nil {
		return nil
	}
	c.order.MoveToFront(found)
	return found.Value.(*cached).position
}

func (c *cache) put(key cacheKey, p *position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byKey == nil {
		c.byKey = map[cacheKey]*list.Element{}
	}
	if c.byKey[key] != nil {
		return
	}
	entry := &cached{key, p, p.bytes() + len(key.moves)}
	c.byKey[key] = c.order.PushFront(entry)
	for c.bytes += entry.size; c.bytes > cacheBytes; {
		oldest := c.order.Remove(c.order.Back()).(*cached)
		delete(c.byKey, oldest.key)
		c.bytes -= oldest.size
	}
}
