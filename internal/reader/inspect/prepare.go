package inspect

import "sync"

// Prepare does now what the build's first breakpoint and first stack would have to. It calls rest
// after each piece of that work, and holds nothing meanwhile, so a reading that comes first does not wait.
func (b *Build) Prepare(rest func()) (err error) {
	defer recoverInto(&err)
	s, err := b.load()
	if err != nil {
		return err
	}
	scratch := sync.OnceValue(func() *tables { return b.cache.scratchOf(s) })
	for n, unit := range s.table.Units() {
		rest()
		unit.Funcs()
		s.rootsOf(n, scratch)
	}
	s.table.Funcs()
	rest()
	s.table.Files()
	rest()
	_, err = (&index{tables: s}).Code()
	return err
}

// HasRoomAhead reports whether the cache can take builds that nobody has asked for.
func (c *Cache) HasRoomAhead() bool {
	const mostAhead = 2 << 30
	return c.Bytes() < min(c.limit/4, mostAhead)
}
